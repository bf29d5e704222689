package ledger_test

import (
	"bytes"
	"flag"
	"fmt"
	"runtime"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var seeds = flag.Uint64("seeds", testmode.Pick[uint64](3, 150), "how many seeds of random orders, outages and faults to play")

func TestTheRulesHoldInAnyOrderThroughOutagesAndKeepersMistakes(t *testing.T) {
	testmode.Full(t)
	underEachRules(t, playAnyOrder)
}

func playAnyOrder(t *testing.T, rules uint32) {
	seen := map[fmt.Stringer]int{}
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			c := newChaos(t, rules, seed)
			for range 3 {
				e := c.playEpoch()
				for i := range c.Hosts {
					c.checkHost(e, i)
					seen[c.Hosts[i].In(e).GetPayout().GetOffence()]++
				}
				if e.Number() > 1 {
					start := slices.IndexFunc(c.entries, func(entry *pb.Entry) bool { return entry.GetIndex() > e.Before().GetIndex() })
					c.checkReplay(e, c.entries[start:])
				}
				seen[e.Summary().GetTableRule()]++
				for _, f := range e.Facts() {
					seen[f.GetOutcome()]++
					seen[f.GetBasis()]++
				}
			}
			c.checkAgainstTwin(seen)
		})
	}
	for _, want := range []fmt.Stringer{
		accepted, passed, failed, undecided, upheld, rejected, abandoned, byBlend, byShares, stands,
		pb.Basis_BASIS_DEADLOCK, pb.Basis_BASIS_SECOND_COMMITTEE, pb.Offence_OFFENCE_BAD_CLAIM, pb.Offence_OFFENCE_BACKED_FALSE_CLAIM,
		pb.Fate_FATE_NO_SUCH_CLAIM, pb.Fate_FATE_NOT_IN_COMMITTEE, pb.Fate_FATE_NOT_CALLED, pb.Fate_FATE_DUPLICATE, pb.Fate_FATE_DAMAGED_BRIEF, pb.Fate_FATE_LATE,
	} {
		if seen[want] == 0 {
			t.Errorf("no seed led to %v", want)
		}
	}
	t.Log(seen)
}

func (c *chaos) checkHost(e ledger.Record, i int) {
	record, s := c.Hosts[i].In(e), e.Summary()
	claim, p := record.GetClaim(), record.GetPayout()
	isAccepted := protocol.Accepted(protocol.FinalFact(claim).GetOutcome())
	unopened := claim != nil && claim.GetOpenedAt() == 0
	missing := c.cheated[string(claim.GetRoot())]
	var claimedPace, pace, fee uint64
	if claim != nil {
		claimedPace = score * uint64(s.GetParams().GetWorkMs()) / uint64(max(c.loggedAt(s, record)-s.GetWorkAt(), s.GetParams().GetWorkMs()))
		fee = s.GetParams().GetFee()
	}
	if isAccepted && p.GetOffence() == noOffence {
		pace = claimedPace
	}
	if unopened {
		fee = max(fee, s.GetParams().GetRewardPerUnit()*claimedPace/10)
	}
	forChecks := 10 * min(p.GetWeight(), pace)
	if p.GetSlotsOwed() > 0 {
		forChecks = forChecks * p.GetSlotsDone() / p.GetSlotsOwed()
	}
	for broken, is := range map[string]bool{
		"a claim with no work is accepted":           isAccepted && missing == score,
		"an unopened claim is accepted":              isAccepted && unopened,
		"a false claim is accepted":                  isAccepted && claim.GetRuledFalse(),
		"a true claim is ruled false":                missing == 0 && claim.GetRuledFalse(),
		"a true, opened claim is not accepted":       claim != nil && missing == 0 && !unopened && !isAccepted,
		"an honest host is punished":                 honest(i) && (p.GetOffence() != noOffence || p.GetBurnt() > 0),
		"the fee or the reward is not the rule's":    p.GetFee() != fee || p.GetReward() != (4*10*pace+forChecks)/5,
		"the next weight is not the rule's":          record != nil && !weighedRightly(s, p, pace),
		"a leaver's bond is locked":                  p.GetLeft() && p.GetBond() > 0,
		"a bond is more than its weight needs":       p.GetBond() > protocol.Bond(s.GetParams(), p.GetNextWeight())*min(p.GetNextWeight(), 1),
		"a claim has no final outcome at settlement": claim != nil && (claim.GetVerdict() == nil || (claim.GetVerdict().GetOutcome() == undecided) != (claim.GetResolution() != nil)),
	} {
		if is {
			c.t.Fatalf("%s: {%v}", broken, record)
		}
	}
}

// loggedAt returns the stamp of the entry that first took a host's sealed claim.
func (c *chaos) loggedAt(s *pb.Epoch, host *pb.HostRecord) int64 {
	for _, entry := range c.entries {
		for _, cmd := range entry.GetBatch().GetCommands() {
			claim := cmd.GetClaim()
			if bytes.Equal(claim.GetChallenge(), s.GetChallenge()) && bytes.Equal(claim.GetHost(), host.GetKey()) && bytes.Equal(claim.GetRoot(), host.GetClaim().GetRoot()) {
				return entry.GetStamp()
			}
		}
	}
	return 0
}

// weighedRightly restates the rules for the next weight.
func weighedRightly(s *pb.Epoch, p *pb.Payout, pace uint64) bool {
	carried, next := p.GetWeight(), p.GetNextWeight()
	if s.GetCarriedEpochs() > 0 {
		carried = 0
	}
	counted := pace
	if s.GetPacesCapped() {
		counted = min(pace, 11*carried/10)
	}
	switch blend := (4*carried + counted) / 5; {
	case p.GetLeft() || p.GetOffence() != noOffence:
		return next == 0 || s.GetTableRule() == stands && next == p.GetWeight()
	case s.GetTableRule() == stands:
		return next == p.GetWeight()
	case pace == 0 && blend < score/16 && s.GetTableRule() == byBlend:
		return next == 0
	default:
		return next == max(blend, min(pace, 1))
	}
}

func (c *chaos) checkReplay(e ledger.Record, entries []*pb.Entry) {
	again, err := replay(c.Net, proto.CloneOf(e.Before()), entries)
	if err != nil || !proto.Equal(again.After(), e.After()) || !proto.Equal(again.Summary(), e.Summary()) {
		c.t.Fatalf("the replay of epoch %d differs: %v", e.Number(), err)
	}
}

// checkAgainstTwin replays the whole log beside the twin, on a number of cores that the seed decides.
// Each entry is read by the latest View or by an earlier one, which may be of another epoch.
func (c *chaos) checkAgainstTwin(seen map[fmt.Stringer]int) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(oneOf(c, 1, 2, 3, 16)))
	l, err := ledger.New(c.Network, c.Genesis, ledgertest.Combine)
	accept(c.t, ledger.Result{Err: err})
	var w *twin
	var views []*ledger.View
	for _, entry := range c.entries {
		before := l.View()
		views = append(views, before)
		age := min(oneOf(c, 0, 0, 1, 16, 100), len(views)-1)
		applied, err := l.ApplyRead(c.ReadBy(views[len(views)-1-age], entry))
		accept(c.t, ledger.Result{Err: err})
		for _, r := range applied.Results {
			for _, fate := range r.Receipt.GetFates() {
				seen[fate]++
			}
		}
		switch {
		case applied.Settled != nil:
			w.follow(entry, applied.Results, applied.Settled)
			w.checkSettlement(applied.Settled)
			w = nil
		case w != nil:
			w.follow(entry, applied.Results, l.View())
		case l.View().Phase() == pb.Phase_PHASE_VALIDATION:
			w = newTwin(c.t, l.View())
		}
	}
	if !proto.Equal(l.View().Before(), c.Open().Before()) {
		c.t.Fatal("the replay ends in another checkpoint")
	}
}
