package sim

import (
	"bytes"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// checkBallot checks each vote that the rules counted against P2.
func (a *auditor) checkBallot(e ledger.Record, b *pb.Ballot, receipt *pb.Receipt, stamp int64) {
	summary, sealed := e.Summary(), a.w.sealedEpoch(e)
	deadline := summary.GetDeadline()
	if b.GetRound() == protocol.SecondRound {
		deadline = summary.GetSecondDeadline() // zero until the first has passed
	}
	for i, fate := range receipt.GetFates() {
		a.w.counts[fate.String()]++
		if fate != pb.Fate_FATE_COUNTED {
			continue
		}
		v := sealed.round(b.GetRound()).At(b.GetVotes(), i)
		name := voteName{b.GetEpoch(), b.GetRound(), v.Place}
		_, repeated := a.counted[name]
		a.counted[name] = v.Tag
		switch {
		case repeated:
			a.w.fail("P2", "the vote %v counted twice", name)
		case deadline != 0 && stamp > deadline:
			a.w.fail("P2", "the vote %v counted %d ms after the deadline", name, stamp-deadline)
		case v.Claim >= summary.GetSeal().GetClaims() || !bytes.Equal(sealed.committee(name.round, v.Claim)[v.Slot], b.GetValidator()):
			a.w.fail("P2", "the vote %v counted from outside the committee", name)
		}
	}
}

// checkSettlement checks what an epoch did to each host.
func (a *auditor) checkSettlement(e ledger.Record) {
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
			if len(claim.GetSecondVotes()) > 0 {
				a.w.counts["second committee"]++
			}
			a.checkVotes(e, record, protocol.FirstRound, vote.All(), claim.GetFirstVotes())
			a.checkVotes(e, record, protocol.SecondRound, vote.ParseSamples(claim.GetListed()), claim.GetSecondVotes())
		}
	}
}

// checkVotes checks that a committee's slots hold exactly the counted votes, each marked as its tag deserves.
func (a *auditor) checkVotes(e ledger.Record, host *pb.HostRecord, round uint32, listed vote.Samples, votes []byte) {
	claim, sealed := host.GetClaim(), a.w.sealedEpoch(e)
	if round == protocol.SecondRound && claim.GetCalledAt() == 0 {
		return
	}
	for slot, validator := range sealed.committee(round, claim.GetIndex()) {
		place := committee.Place{Claim: claim.GetIndex(), Slot: uint16(slot)}
		tag, voted := a.counted[voteName{e.Number(), round, place}]
		var got, want byte
		switch {
		case !voted:
			want = protocol.SlotSilent
		case claim.GetOpenedAt() == 0 || round == protocol.FirstRound && claim.GetOpenedAt() > e.Summary().GetMidpoint():
			want = protocol.SlotEarly
		case tag == sealed.tag(round, validator, place, listed, a.opened[claimName{e.Number(), protocol.Key(host.GetKey())}]):
			want = protocol.SlotValid
		default:
			want = protocol.SlotInvalid
		}
		if len(votes) > 0 {
			got = votes[slot]
		}
		if got != want {
			a.w.fail("P5", "slot %d of claim %d in round %d of epoch %d holds %d, not %d", slot, place.Claim, round, e.Number(), got, want)
		}
	}
}
