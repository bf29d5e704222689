package tournament_test

import (
	"fmt"
	"math"
	"runtime"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/keeper/checks"
	"kestrelgrid.example/assay/internal/lab/tournament"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/odds"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// quiet is a network in which all hosts claim honestly, and some never vote.
type quiet struct {
	*ledgertest.Net
	t      *testing.T
	voters []*ledgertest.Host
	// calls has every claim put before its second committee.
	calls bool
}

// newQuiet makes hosts of equal weight, and silences a share of them.
func newQuiet(t *testing.T, hosts int, silent float64, calls bool) *quiet {
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{ledgertest.Params().GetMinScore()}, hosts)})
	return &quiet{Net: n, t: t, voters: n.Hosts[int(silent*float64(hosts)):], calls: calls}
}

// playEpoch fails the test unless every claim is accepted, and the epoch settles at its last deadline.
func (q *quiet) playEpoch() ledger.Record {
	score := ledgertest.Params().GetMinScore()
	var claims []uint32
	for i, h := range q.Hosts {
		h.Claim(score, score)
		claims = append(claims, uint32(i))
	}
	q.Seal()
	for _, h := range q.Hosts {
		h.Open()
		h.Tree = nil
	}
	q.RuleOn(vote.Spot())
	q.Vote(q.voters, protocol.FirstRound, q.Honest)
	if q.calls {
		q.Call(claims...)
		q.Vote(q.voters, protocol.SecondRound, q.Honest)
	}
	e := q.Settle()
	s := e.Summary()
	deadline := s.GetDeadline()
	if c := s.GetCounts(); c.GetSlotsVoted() < c.GetSlots() {
		deadline = s.GetSecondDeadline()
	}
	if c := s.GetCounts(); int(c.GetPassed()+c.GetUpheld()) != len(q.Hosts) || s.GetSettledAt() != deadline+1 {
		q.t.Fatalf("of %d honest claims: {%v}", len(q.Hosts), s)
	}
	return e
}

func TestAt30PercentSilentKeepersRunWhatTheOddsSay(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	const silent, tolerance = 0.3, 0.1
	hosts := sized(2000, 20_000)
	alone, withSecond := odds.KeeperSamples(silent)
	for calls, expected := range map[bool]float64{false: alone, true: withSecond} {
		t.Run(fmt.Sprint("second committees ", calls), func(t *testing.T) {
			t.Parallel()
			counts := newQuiet(t, hosts, silent, calls).playEpoch().Summary().GetCounts()
			samples := float64(counts.GetKeeperSamples()) / float64(hosts)
			undecided := odds.Undecided(committee.Slots, silent) * float64(hosts)
			t.Logf("keepers ran %.1f samples a claim, and the odds give %.1f; %d undecided, and they give %.0f",
				samples, expected, counts.GetUndecided(), undecided)
			wantCount(t, "undecided claims", int(counts.GetUndecided()), undecided)
			if math.Abs(samples-expected) > tolerance*expected {
				t.Fail()
			}
		})
	}
}

func TestAnEpochSettlesOnTimeHoweverManyAreSilent(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for _, silent := range []float64{0.3, 0.4, 0.6, 1} {
		if counts := newQuiet(t, 200, silent, true).playEpoch().Summary().GetCounts(); counts.GetUndecided() == 0 {
			t.Errorf("with %v silent: {%v}", silent, counts)
		}
	}
}

// lateWithHalfSilent returns how long after its period an epoch is settled. A few hosts stand for many, with keepers that are as much slower.
func lateWithHalfSilent(t *testing.T, claims, keeperCores int) (ms int64) {
	hosts := sized(100, 4000)
	setting := tournament.Setting{Hosts: hosts, Share: half, Epochs: 1, KeeperCores: keeperCores}
	setting.SampleTime = tournament.DefaultSampleTime * time.Duration(claims/hosts)
	r := tournament.Play(t, strategy(t, "abstaining"), setting)
	t.Logf("%d claims: %d s, and %d samples each", claims, seconds(r.LongestMs), r.KeeperSamples/uint64(hosts))
	return r.LongestMs - protocol.PeriodMs(protocol.DefaultParams())
}

func TestWithHalfSilentKeepersFinishWithinThePeriodAt200000Claims(t *testing.T) {
	t.Parallel()
	if late := lateWithHalfSilent(t, 200_000, 8); late > 0 {
		t.Errorf("the epoch is %d ms late", late)
	}
}

func TestKnownIssueHalfSilentMakesAnEpochLateOnTooFewCores(t *testing.T) {
	t.Parallel()
	late := lateWithHalfSilent(t, 300_000, 8)
	knownbug.Want(t, late <= 0, "the epoch is %d ms late, in virtual time", late)
}

// No rule can spare keepers these samples. So they must ask for more cores before they are late, and be in time with those.
func TestWithHalfSilentKeepersAskForTheCoresWithWhichTheyAreInTime(t *testing.T) {
	t.Parallel()
	const keepers, usualCores = 5, 8
	for _, claims := range []int{300_000, 1_000_000} {
		needed := int(math.Ceil(checks.CoresNeeded(protocol.DefaultParams(), keepers, float64(claims), tournament.DefaultSampleTime)))
		if late := lateWithHalfSilent(t, claims, usualCores); late <= 0 || needed < usualCores {
			t.Errorf("with %d cores %d claims are %d ms late, and keepers ask for %d for samples", usualCores, claims, late, needed)
		}
		if late := lateWithHalfSilent(t, claims, needed+1); late > 0 {
			t.Errorf("with the %d cores that keepers ask for, %d claims are %d ms late", needed, claims, late)
		}
	}
}

// It is not parallel, because it measures the whole heap.
func TestMemoryAndOpenClaimsStayFlatOver200SilentEpochs(t *testing.T) {
	testmode.Full(t)
	q := newQuiet(t, 20, 0.3, true)
	heapAfter := func(epochs int) int64 {
		for range epochs {
			q.playEpoch()
			if carried := q.Open().Summary().GetCounts().GetClaims(); carried > 0 {
				t.Fatalf("%d claims outlived their epoch", carried)
			}
		}
		var stats runtime.MemStats
		// Pools are emptied only by the second collection.
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	early, late := heapAfter(20), heapAfter(180)
	runtime.KeepAlive(q)
	t.Logf("heap: %d bytes after 20 epochs, %d after 200", early, late)
	// One epoch's outputs are 10 KB, so keeping a seventh of each would show.
	if late-early > 256<<10 {
		t.Fail()
	}
}
