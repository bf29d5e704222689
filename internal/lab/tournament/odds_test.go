package tournament_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func TestPaddedClaimsAreAcceptedAtTheStatedOdds(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const epochsAWorker = 25
	type trial struct {
		share   float64
		padding uint64
		epochs  int
	}
	// The quick form needs a stronger attacker, for its slots to show in a few claims.
	claims := sized(1500, 4000)
	trials := sized([]trial{{half, 1, 1}, {0.71, 5, 1}}, []trial{{half, 1, 25}, {half, 5, 100}, {half, 10, 250}, {0.55, 5, 25}, {0.71, 10, 25}})
	powers := []tournament.Adversary{{}, {PassesValid: true}, {Second: true}, {Second: true, PassesValid: true}, {OnModule: true}, {Second: true, OnModule: true}}
	header := "| share | padding % | module | second committee | valid votes let through | claims | accepted | the odds give | with no attacker |"
	rows := table(t, header, len(trials)*len(powers))
	for i := range rows {
		trial, a := trials[i/len(powers)], powers[i%len(powers)]
		a.Share, a.PadPercent = trial.share, trial.padding
		t.Run(fmt.Sprintf("%+v", a), func(t *testing.T) {
			t.Parallel()
			var paid atomic.Int64
			for first := 0; first < trial.epochs; first += epochsAWorker {
				t.Run("", func(t *testing.T) {
					t.Parallel()
					l := tournament.NewLottery(t, a, claims)
					for epoch := first; epoch < min(first+epochsAWorker, trial.epochs); epoch++ {
						paid.Add(int64(l.Play(fmt.Sprint(a, epoch))))
					}
				})
			}
			t.Cleanup(func() { rows[i] = checkOdds(t, a, claims*trial.epochs, int(paid.Load())) })
		})
	}
}

func TestOneFaultyKeeperPassesPaddingAtTheStatedOdds(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const claims, keepers, padding = 1500, 5, 2
	a := tournament.Adversary{Share: half, PadPercent: padding, Liar: true}
	paid := tournament.NewLottery(t, a, claims).Play("a liar")
	chance, _ := odds.AcceptedWithLiar(100.0/(100+padding), half, keepers)
	wantCount(t, "claims accepted", paid, claims*chance)
}

func TestHonestVotesHelpNoPaddedClaim(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const claims = 1000
	for _, second := range []bool{false, true} {
		a := tournament.Adversary{Share: 0.6, PadPercent: 2, Second: second}
		without := tournament.NewLottery(t, a, claims).Play("one seed")
		a.PassesValid = true
		if with := tournament.NewLottery(t, a, claims).Play("one seed"); with != without || with == 0 {
			t.Errorf("%+v had %d claims accepted, and %d with no honest vote", a, with, without)
		}
	}
}

// checkOdds compares a count of accepted claims with package odds, and returns its row.
func checkOdds(t *testing.T, a tournament.Adversary, claims, paid int) string {
	done, n := 100/float64(100+a.PadPercent), float64(claims)
	expected := n * odds.Accepted(done, a.Share)
	if a.Second {
		expected = n * odds.EstimateWithSecond(done, a.Share).Chance
		if bound := n * odds.AcceptedWithSecond(done, a.Share); float64(paid) > bound+4*math.Sqrt(bound) {
			t.Errorf("%d claims were accepted, and the bound is %.1f", paid, bound)
		}
	}
	wantCount(t, "claims accepted", paid, expected)
	return fmt.Sprintf("| %v | %d | %v | %v | %v | %d | %d | %.1f | %.1f |",
		a.Share, a.PadPercent, a.OnModule, a.Second, a.PassesValid, claims, paid, expected, n*odds.Accepted(done, 0))
}

// captured is an epoch with one opened claim, on which each of 128 validators has one slot, and four in a second committee.
type captured struct {
	*ledgertest.Net
	claimant *ledgertest.Host
	// cartel has slots that lie side by side, which cover the most.
	cartel, rest []*ledgertest.Host
}

func capture(t *testing.T, slots int, done uint64) *captured {
	n := ledgertest.New(t, ledgertest.Config{Weights: append(slices.Repeat([]uint64{1024}, committee.Slots), 0)})
	claimant := n.Hosts[committee.Slots]
	claimant.Claim(capturedScore, done)
	n.Seal()
	claimant.Open()
	position := func(h *ledgertest.Host) int {
		return n.Round(protocol.FirstRound).Position(h.Places(protocol.FirstRound)[0].Slot)
	}
	validators := slices.SortedFunc(slices.Values(n.Hosts[:committee.Slots]), func(a, b *ledgertest.Host) int {
		return cmp.Compare(position(a), position(b))
	})
	return &captured{Net: n, claimant: claimant, cartel: validators[:slots], rest: validators[slots:]}
}

const capturedScore = 1000

// cast has hosts vote on all their slots of a round, before any keeper has run a sample.
func (c *captured) cast(t *testing.T, hosts []*ledgertest.Host, round uint32, outputs *vote.Outputs) {
	for _, h := range hosts {
		var votes []vote.Vote
		for _, place := range h.Places(round) {
			votes = append(votes, h.VoteOn(round, place, outputs))
		}
		if r := h.Cast(h.BallotOf(round, votes...)); r.Err != nil {
			t.Fatal(r.Err)
		}
	}
}

// finish has the cartel vote from some outputs, and with `second` every slot of a second committee too.
func (c *captured) finish(t *testing.T, outputs *vote.Outputs, second bool) (*pb.HostRecord, []*pb.Fact) {
	c.cast(t, c.cartel, protocol.FirstRound, outputs)
	if second {
		c.Call(0)
		c.cast(t, slices.Concat(c.cartel, c.rest), protocol.SecondRound, outputs)
	}
	e := c.Settle()
	return c.claimant.In(e), e.Facts()
}

func forEachCapture(t *testing.T, test func(t *testing.T, slots int, second bool)) {
	for _, slots := range []int{86, 110, 128} {
		for _, second := range []bool{false, true} {
			t.Run(fmt.Sprint(slots, " slots, second committee ", second), func(t *testing.T) { test(t, slots, second) })
		}
	}
}

func TestCapturedCommitteesPassNoClaimWithoutWork(t *testing.T) {
	t.Parallel()
	forEachCapture(t, func(t *testing.T, slots int, second bool) {
		c := capture(t, slots, 0)
		_, opened := c.Open().Opened(0)
		record, facts := c.finish(t, opened, second)
		if valid := facts[0].GetValidSlots(); int(valid) != slots {
			t.Fatalf("the cartel cast %d valid votes", valid)
		}
		rejected := record.GetClaim().GetResolution().GetOutcome() == pb.Outcome_OUTCOME_REJECTED
		if !rejected || record.GetClaim().GetAcceptance() != nil || record.GetPayout().GetReward() > 0 || record.GetPayout().GetBurnt() == 0 {
			t.Errorf("the fake came to {%v}", record)
		}
	})
}

// This shows that the test above could fail: only the keepers' samples stop the fake.
func TestACapturedCommitteePassesAFakeIfKeepersSkipTheirSamples(t *testing.T) {
	t.Parallel()
	c := capture(t, committee.Slots, 0)
	c.OnRuling = func(r *pb.Ruling) {
		*r = pb.Ruling{Epoch: r.GetEpoch(), Claim: r.GetClaim(), Keeper: r.GetKeeper(), Clean: vote.Spot().Append(nil)}
	}
	_, opened := c.Open().Opened(0)
	if record, _ := c.finish(t, opened, false); record.GetClaim().GetVerdict().GetOutcome() != pb.Outcome_OUTCOME_PASSED {
		t.Errorf("the fake came to {%v}", record)
	}
}

func TestCapturedCommitteesFailNoHonestClaim(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	forEachCapture(t, func(t *testing.T, slots int, second bool) {
		for name, outputs := range map[string]*vote.Outputs{"the zero tag": nil, "wrong tags": {1}} {
			record, _ := capture(t, slots, capturedScore).finish(t, outputs, second)
			upheld := record.GetClaim().GetResolution().GetOutcome() == pb.Outcome_OUTCOME_UPHELD
			if !upheld || record.GetPayout().GetPace() != capturedScore || record.GetPayout().GetBurnt() > 0 {
				t.Errorf("against %s, the claim came to {%v}", name, record)
			}
		}
	})
}
