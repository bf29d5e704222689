package court

import (
	"cmp"

	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ClaimRecord returns all that has happened to a claim since the seal.
func (s *View) ClaimRecord(index uint32, past *undo.Past) *pb.ClaimRecord {
	// The status comes first, so that the votes are no older than the facts that rest on them.
	known := cmp.Or(undo.Load(past, &s.statuses[index]), &untouched)
	record := &pb.ClaimRecord{
		Index: index, Score: s.dockets[index].Score,
		OpenedAt: undo.Load(past, &s.claims[index].openedAt), Rulings: known.rulingMessages(s.Epoch.GetNumber(), index), RuledFalse: known.ruledFalse,
		Acceptance: s.published(known.acceptance), Verdict: s.published(known.verdict), Resolution: s.published(known.resolution),
		Finding: s.finding(index, known), // guard: claim-record
	}
	if lacking := known.lacksSecond(); !lacking.Empty() {
		record.Unseconded = lacking.Append(nil)
	}
	if first := s.firstPanel(index).asIn(past); record.GetOpenedAt() != 0 && s.hasCommittee(index) || first.cast.len() > 0 {
		record.FirstVotes = first.recorded(s.rounds[0])
	}
	if second := known.second; second != nil {
		record.CalledAt, record.Listed = second.calledAt, second.listed.Append(nil)
		record.SecondVotes = second.panel().asIn(past).recorded(s.rounds[1])
	}
	return record
}

// published returns a fact if it is one of this moment's, so that whoever is shown one can also be given its proof.
func (s *View) published(f *pb.Fact) *pb.Fact {
	if f == nil || f.GetSeq() >= s.NextFact {
		return nil
	}
	return f
}

// finding returns the wrong sample of a false claim, which is the only opened output that is public before settlement.
func (s *View) finding(index uint32, known *status) *pb.Finding {
	if !known.ruledFalse {
		return nil
	}
	return &pb.Finding{Claim: index, Sample: uint32(known.wrongSample), OpenedOutput: s.outputs.of(index).At(int(known.wrongSample))}
}
