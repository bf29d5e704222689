package ledger_test

import (
	"bytes"
	"flag"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var seeds = flag.Uint64("seeds", 150, "how many seeds of random orders, outages and faults to play")

func TestTheRulesHoldInAnyOrderThroughOutagesAndKeepersMistakes(t *testing.T) {
	seen, tables := map[pb.Outcome]int{}, map[pb.TableRule]int{}
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newChaos(t, seed)
			for epoch := range 3 {
				e := c.playEpoch()
				for i := range c.Hosts {
					c.checkHost(e, i)
				}
				checkFacts(t, e)
				// The first epoch's entries begin before the test sees them.
				if epoch > 0 {
					c.checkReplay(e)
				}
				tables[e.Summary().GetTableRule()]++
				for _, f := range e.Facts() {
					seen[f.GetOutcome()]++
				}
			}
		})
	}
	for _, outcome := range []pb.Outcome{passed, failed, undecided, upheld, rejected, abandoned} {
		if seen[outcome] == 0 {
			t.Errorf("no seed led to %v", outcome)
		}
	}
	equal(t, "table rules seen", len(tables), 4)
	t.Log(seen, tables)
}

func (c *chaos) checkHost(e *ledger.Epoch, i int) {
	record := c.Hosts[i].In(e)
	claim, payout := record.GetClaim(), record.GetPayout()
	accepted := protocol.Accepted(claim.GetVerdict().GetOutcome()) || protocol.Accepted(claim.GetResolution().GetOutcome())
	unopened := claim != nil && claim.GetOpenedAt() == 0
	missing := c.cheated[string(claim.GetRoot())]
	accused := slices.ContainsFunc(c.honestVotes(e, claim), func(vote byte) bool { return vote != protocol.SlotValid })
	for broken, is := range map[string]bool{
		"a claim with no work is accepted":           accepted && missing == score,
		"an unopened claim is accepted":              accepted && unopened,
		"a true claim is ruled false":                missing == 0 && claim.GetRuledFalse(),
		"a true, opened claim is not accepted":       claim != nil && missing == 0 && !unopened && !accepted,
		"an honest accusation is not upheld":         accused && !claim.GetRuledFalse(),
		"a false claim is paid":                      claim.GetRuledFalse() && payout.GetReward() > 0,
		"an honest host is punished":                 honest(i) && (payout.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED || payout.GetBurnt() > 0),
		"an honest, accepted claim is not earned":    honest(i) && accepted && payout.GetEarned() != full,
		"an honest host's weight is not the rule's":  honest(i) && record != nil && !weighedRightly(e, record, accepted),
		"a leaver's bond is locked":                  payout.GetLeft() && payout.GetBond() > 0,
		"a claim has no final outcome at settlement": claim != nil && (claim.GetVerdict() == nil || (claim.GetVerdict().GetOutcome() == undecided) != (claim.GetResolution() != nil)),
	} {
		if is {
			c.t.Fatalf("%s: {%v}", broken, record)
		}
	}
}

// weighedRightly restates the rules for the next weight of a host without an offence.
func weighedRightly(e *ledger.Epoch, record *pb.HostRecord, accepted bool) bool {
	weight, next, s := record.GetSeat().GetWeight(), record.GetPayout().GetNextWeight(), e.Summary()
	var earned uint64
	if accepted {
		earned = record.GetClaim().GetScore() * uint64(s.GetParams().GetWorkMs()) / uint64(s.GetSealAt()-s.GetWorkAt())
	}
	switch rule := s.GetTableRule(); {
	case record.GetPayout().GetLeft():
		return next == 0 || s.GetStayingWeight() == 0 && next == weight
	case rule == byScores:
		return next == earned
	case rule == byBlend:
		return next == (4*weight+earned)/5 && record.GetPayout().GetBond() >= protocol.Bond(s.GetParams(), next)*min(next, 1)
	case rule == byShares:
		return next >= 4*weight/5 && (next > 0 || !accepted)
	}
	return next == weight
}

// honestVotes returns the votes that honest hosts cast on a claim's first committee.
func (c *chaos) honestVotes(e *ledger.Epoch, claim *pb.ClaimRecord) (votes []byte) {
	if len(claim.GetFirstVotes()) == 0 {
		return nil
	}
	s := e.Summary()
	for slot, row := range protocol.NewDraw(s.GetSeal(), s.GetParams(), first).Committee(e.Table(), int(claim.GetIndex())) {
		for i, h := range c.Hosts {
			if vote := claim.GetFirstVotes()[slot]; honest(i) && vote != protocol.SlotSilent && bytes.Equal(h.Public(), e.Table().Row(int(row)).ID) {
				votes = append(votes, vote)
			}
		}
	}
	return votes
}

func checkFacts(t *testing.T, e *ledger.Epoch) {
	s := e.Summary()
	equal(t, "facts", len(e.Facts()), int(s.GetCounts().GetClaims()+s.GetCounts().GetUndecided()+1))
	quorum := uint32(committee.Quorum(committee.Slots))
	for _, f := range e.Facts() {
		if f.GetOutcome() == passed && f.GetValidSlots() < quorum || f.GetOutcome() == failed && f.GetInvalidSlots() < quorum ||
			f.GetBasis() == pb.Basis_BASIS_SECOND_COMMITTEE && 3*f.GetValidSlots() <= 2*s.GetParams().GetEscalationSlots() {
			t.Fatalf("decided without a quorum: {%v}", f)
		}
	}
}

func (c *chaos) checkReplay(e *ledger.Epoch) {
	again, err := replay(c.Net, proto.CloneOf(e.Before()), c.entries)
	if err != nil || !proto.Equal(again.After(), e.After()) || !proto.Equal(again.Summary(), e.Summary()) {
		c.t.Fatalf("the replay of epoch %d differs: %v", e.Number(), err)
	}
}
