package tournament_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/odds"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// quiet is a network in which all hosts claim honestly, and some never vote.
type quiet struct {
	*ledgertest.Net
	t      *testing.T
	voters []*ledgertest.Host
	// checks counts, by round, the claims that validators had not checked before.
	checks [2]int
}

// newQuiet makes hosts with log-normal first weights, and silences
// as near a share of those as it can without passing it.
func newQuiet(t *testing.T, hosts int, sigma, silent float64, slots uint32) *quiet {
	rng, weights, total := rand.New(rand.NewPCG(1, 2)), make([]uint64, hosts), uint64(0)
	for i := range weights {
		weights[i] = uint64(10_000*math.Exp(sigma*rng.NormFloat64())) + 1
		total += weights[i]
	}
	config := ledgertest.Config{Weights: weights, Tune: func(p *pb.Params) { p.EscalationSlots = slots }}
	q := &quiet{t: t, Net: ledgertest.New(t, config)}
	room := uint64(silent*float64(total) + 0.5)
	for i, h := range q.Hosts {
		if weights[i] <= room {
			room -= weights[i]
		} else {
			q.voters = append(q.voters, h)
		}
	}
	return q
}

// playEpoch fails the test unless every claim is accepted, and the epoch settles at its deadline.
func (q *quiet) playEpoch() *ledger.Epoch {
	score := ledgertest.Params().GetMinScore()
	for _, h := range q.Hosts {
		h.Claim(score, score)
	}
	q.Seal()
	for _, h := range q.Hosts {
		h.Open()
		h.Tree = nil
	}
	q.vote(protocol.FirstRound)
	q.RunTo(q.Open().Summary().GetMidpoint() + 1)
	q.vote(protocol.SecondRound)
	e := q.Settle()
	s := e.Summary()
	if c := s.GetCounts(); int(c.GetPassed()+c.GetUpheld()) != len(q.Hosts) || s.GetSettledAt() != s.GetDeadline()+1 {
		q.t.Fatalf("of %d honest claims: {%v}", len(q.Hosts), s)
	}
	return e
}

func (q *quiet) vote(round uint32) {
	for i, h := range q.voters {
		var checked []committee.Duty
		if round == protocol.SecondRound {
			checked = h.Duties(protocol.FirstRound)
		}
		q.Vote(q.voters[i:i+1], round, func(b *protocol.Brief) (uint64, bool) {
			_, again := slices.BinarySearchFunc(checked, b.Claim(), func(d committee.Duty, claim uint32) int {
				return int(d.Claim) - int(claim)
			})
			if !again {
				q.checks[round-1]++
			}
			return q.Honest(b)
		})
	}
}

func bySecondCommittee(e *ledger.Epoch) (resolved int64) {
	for _, f := range e.Facts() {
		if f.GetBasis() == pb.Basis_BASIS_SECOND_COMMITTEE {
			resolved++
		}
	}
	return resolved
}

func TestAt30PercentSilentTheSecondCommitteeResolvesOver90Percent(t *testing.T) {
	t.Parallel()
	const hosts = 4000
	e := newQuiet(t, hosts, 0, 0.3, protocol.DefaultParams().GetEscalationSlots()).playEpoch()
	undecided, chance := int64(e.Summary().GetCounts().GetUndecided()), odds.Undecided(committee.Slots, 0.3)
	deviations := (float64(undecided) - hosts*chance) / math.Sqrt(hosts*chance*(1-chance))
	resolved := percent(bySecondCommittee(e), undecided)
	t.Logf("%d undecided, %.1f standard deviations from the binomial figure; the second committee resolved %.1f%%",
		undecided, deviations, resolved)
	if math.Abs(deviations) > 4 || resolved <= 90 {
		t.Fail()
	}
}

func TestAnEpochSettlesOnTimeHoweverManyAreSilent(t *testing.T) {
	t.Parallel()
	for _, silent := range []float64{0.3, 0.4, 0.6, 1} {
		counts := newQuiet(t, 200, 0, silent, committee.SecondSlots).playEpoch().Summary().GetCounts()
		if skipped := counts.GetCalled() == 0; counts.GetUndecided() == 0 || skipped != (silent > 1.0/3) {
			t.Errorf("with %v silent: {%v}", silent, counts)
		}
	}
}

// It is not parallel, because it measures the whole heap.
func TestMemoryAndOpenClaimsStayFlatOver200SilentEpochs(t *testing.T) {
	q := newQuiet(t, 20, 0, 0.3, committee.SecondSlots)
	heapAfter := func(epochs int) int64 {
		for range epochs {
			q.playEpoch()
			if carried := q.Open().Summary().GetCounts().GetClaims(); carried > 0 || len(q.Tasks) > 0 {
				t.Fatalf("%d claims and %d tasks outlived their epoch", carried, len(q.Tasks))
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
	// One epoch's outputs are 40 KB, so keeping a twentieth of each would show.
	if late-early > 256<<10 {
		t.Fail()
	}
}

func TestALargerSecondCommitteeTradesValidatorsChecksForKeepersSamples(t *testing.T) {
	for _, hosts := range sized([]int{300}, []int{4000, 100_000}) {
		t.Run(fmt.Sprint(hosts, " hosts"), func(t *testing.T) {
			sizes := sized([]uint32{0, 512}, []uint32{0, 128, 256, 512, 1024})
			header := "| slots | undecided | resolved by committee % | first checks | second checks | " +
				"keepers' samples |"
			rows := table(t, header, len(sizes))
			samples := make([]uint64, len(sizes))
			t.Cleanup(func() {
				if slices.Max(samples[1:]) >= samples[0] {
					t.Errorf("keepers' samples with %v slots: %v", sizes, samples)
				}
			})
			for i, slots := range sizes {
				t.Run(fmt.Sprint(slots), func(t *testing.T) {
					t.Parallel()
					q := newQuiet(t, hosts, 1.5, 0.3, slots)
					e := q.playEpoch()
					c := e.Summary().GetCounts()
					samples[i] = c.GetKeeperSamples()
					rows[i] = fmt.Sprintf("| %d | %d | %.1f | %d | %d | %d |", slots, c.GetUndecided(),
						percent(bySecondCommittee(e), int64(c.GetUndecided())), q.checks[0], q.checks[1], samples[i])
				})
			}
		})
	}
}
