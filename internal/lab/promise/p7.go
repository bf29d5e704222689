package promise

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// noDivergence checks P7: every keeper shows the same settled epoch, the
// stream is one sequence of facts whichever keeper serves it, and all receipts
// describe one log.
func noDivergence(r *run, result *Result) {
	for rec := range r.settled(result) {
		checkReadbacks(r, rec, result)
		for _, o := range rec.Observers {
			checkStream(rec, o, result)
		}
		checkOneLog(rec, result)
	}
}

func checkReadbacks(r *run, rec *record, result *Result) {
	var first *history.Event
	for _, o := range rec.Observers {
		for _, e := range o.Readbacks {
			if !e.OK() {
				continue
			}
			result.Checked++
			first = cmp.Or(first, e)
			a, b := first.GetReadback(), e.GetReadback()
			if !slices.EqualFunc(a.GetDigests(), b.GetDigests(), bytes.Equal) || !proto.Equal(a.GetSummary(), b.GetSummary()) {
				result.broken(rec.Number, "keepers %d and %d show different results", first.GetKeeper(), e.GetKeeper())
			}
		}
	}
	if read, all := rec.KeepersReadBack(), len(r.Network.GetKeepers()); read < protocol.Majority(all) {
		result.unproven("epoch %d was read back from %d of %d keepers", rec.Number, read, all)
	}
}

// checkStream requires the epoch's facts in order, none missing and none twice, up to its settlement.
func checkStream(rec *record, o *history.Observed, result *Result) {
	next, settled := rec.summary.GetFirstFact(), false
	for fact := range o.Facts() {
		result.Checked++
		if fact.GetSeq() != next {
			result.broken(rec.Number, "the stream gave fact %d where fact %d was due", fact.GetSeq(), next)
		}
		next, settled = fact.GetSeq()+1, fact.GetOutcome() == pb.Outcome_OUTCOME_SETTLED
	}
	if !settled {
		result.unproven("the stream of epoch %d does not end with its settlement", rec.Number)
		return
	}
	recorded := uint64(1)
	for _, h := range rec.claims {
		for _, k := range kinds {
			if k.of(h.GetClaim()) != nil {
				recorded++
			}
		}
	}
	if streamed := next - rec.summary.GetFirstFact(); streamed != recorded {
		result.broken(rec.Number, "the stream has %d facts, and the final record %d", streamed, recorded)
	}
}

// checkOneLog requires that a log index has one stamp, and that stamps rise with it.
func checkOneLog(rec *record, result *Result) {
	var receipts []*history.Answer
	for _, b := range rec.Ballots {
		if b.Receipt.GetIndex() != 0 {
			receipts = append(receipts, b.Receipt)
		}
	}
	slices.SortFunc(receipts, func(a, b *history.Answer) int { return cmp.Compare(a.GetIndex(), b.GetIndex()) })
	result.Checked += len(receipts)
	for i := 1; i < len(receipts); i++ {
		a, b := receipts[i-1], receipts[i]
		if a.GetStamp() > b.GetStamp() || a.GetIndex() == b.GetIndex() && a.GetStamp() != b.GetStamp() {
			result.broken(rec.Number, "receipts put stamp %d at log index %d, and stamp %d at index %d",
				a.GetStamp(), a.GetIndex(), b.GetStamp(), b.GetIndex())
		}
	}
}
