package sim

import (
	"slices"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// seated returns the key in each slot of a claim's committee.
func seated(e *ledger.Epoch, summary *pb.Epoch, round uint32, claim uint64) (keys []protocol.Key) {
	for _, row := range protocol.NewDraw(summary.GetSeal(), summary.GetParams(), round).Committee(e.Table(), int(claim)) {
		keys = append(keys, protocol.Key(e.Table().Row(int(row)).ID))
	}
	return keys
}

// checkBallot checks each vote that the rules counted against P2.
func (a *auditor) checkBallot(e *ledger.Epoch, b *pb.Ballot, receipt *pb.Receipt, stamp int64) {
	summary := e.Summary()
	deadline := summary.GetDeadline()
	if b.GetRound() == protocol.SecondRound {
		deadline = summary.GetSecondDeadline() // zero until the first has passed
	}
	for i, fate := range receipt.GetFates() {
		if a.w.counts[fate.String()]++; fate != pb.Fate_FATE_COUNTED {
			continue
		}
		name := nameVote(b, i)
		_, repeated := a.counted[name]
		a.counted[name] = b.GetChoices()[i]
		switch {
		case repeated:
			a.w.fail("P2", "the vote %v counted twice", name)
		case deadline != 0 && stamp > deadline:
			a.w.fail("P2", "the vote %v counted %d ms after the deadline", name, stamp-deadline)
		case name.claim >= uint64(summary.GetSeal().GetClaims()) || !slices.Contains(seated(e, summary, name.round, name.claim), name.validator):
			a.w.fail("P2", "the vote %v counted from outside the committee", name)
		}
	}
}

// checkSettlement checks what an epoch did to each host.
func (a *auditor) checkSettlement(e *ledger.Epoch) {
	summary := e.Summary()
	for _, h := range a.w.hosts {
		var record *pb.HostRecord
		if position, found := e.Find(h.name); found {
			record = e.Host(position)
		}
		claim, payout := record.GetClaim(), record.GetPayout()
		accepted := protocol.Accepted(claim.GetVerdict().GetOutcome()) || protocol.Accepted(claim.GetResolution().GetOutcome())
		switch {
		case h.manner == fake:
			if accepted {
				a.w.fail("P8", "epoch %d accepted the fake claim", e.Number())
			}
		case payout.GetBurnt() > 0:
			a.w.fail("P10", "in epoch %d honest %s lost a bond: %v, %v", e.Number(), h.name, claim.GetResolution(), payout)
		case !accepted || payout.GetNextWeight() == 0:
			a.w.fail("fairness", "in epoch %d honest %s lost its claim or weight: %v, %v", e.Number(), h.name, claim.GetResolution(), payout)
		case h.manner == prompt && payout.GetSlotsDone() < payout.GetSlotsOwed():
			a.w.fail("fairness", "in epoch %d prompt %s lost reward: %v", e.Number(), h.name, payout)
		}
		if claim != nil {
			a.w.counts[claim.GetVerdict().GetOutcome().String()]++
			a.checkVotes(e, summary, protocol.FirstRound, claim.GetIndex(), claim.GetFirstVotes())
			a.checkVotes(e, summary, protocol.SecondRound, claim.GetIndex(), claim.GetSecondVotes())
		}
	}
}

// checkVotes checks that a committee's slots hold exactly the counted votes.
func (a *auditor) checkVotes(e *ledger.Epoch, summary *pb.Epoch, round, claim uint32, votes []byte) {
	if len(votes) == 0 {
		return
	}
	for slot, key := range seated(e, summary, round, uint64(claim)) {
		want, voted := a.counted[voteName{e.Number(), uint64(claim), round, key}]
		if voted && want == protocol.ChoiceValid {
			want = protocol.SlotValid
		}
		if uint64(votes[slot]) != want {
			a.w.fail("P5", "slot %d of claim %d in epoch %d holds %d, not %d", slot, claim, e.Number(), votes[slot], want)
		}
	}
}
