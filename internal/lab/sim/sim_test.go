package sim

import (
	"bytes"
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

var (
	schedules = flag.Uint64("schedules", testmode.Pick[uint64](3, 180), "how many schedules TestSchedules runs")
	firstSeed = flag.Uint64("first", 0, "the seed of the first schedule")
	stopAfter = flag.Int("violations", 10, "stop after this many schedules have failed")
	replay    = flag.Int64("replay", -1, "trace this seed's schedule, and run no other")
)

// tally adds up the results of many schedules.
type tally struct {
	sync.Mutex
	counts      map[string]int
	length      time.Duration
	ran, failed int
}

// add reports whether to go on.
func (t *tally) add(result Result, err error) bool {
	t.Lock()
	defer t.Unlock()
	for kind, count := range result.Counts {
		t.counts[kind] += count
	}
	t.ran++
	t.length += result.Length
	if err != nil {
		t.failed++
	}
	return t.failed < *stopAfter
}

// keep saves a failed schedule's history, and says where.
func keep(result Result) string {
	dir, err := os.MkdirTemp("", "assay-sim-")
	if err == nil {
		err = result.History.Save(dir)
	}
	if err != nil {
		return fmt.Sprint("its history is lost: ", err)
	}
	return "to judge its history again: assay check " + dir
}

// Only one in a hundred of the usual schedules has a second committee, and one in eight of these.
func TestSlowKeepersCallSecondCommitteesBesideFaults(t *testing.T) {
	testmode.Full(t)
	const seeds, jobTime = 48, 1500 * time.Millisecond
	called := 0
	for seed := range uint64(seeds) {
		result, err := run(seed, nil, phase, func(w *world) {
			usual := w.jobTime
			w.jobTime = jobTime
			w.after(2*phase, func() { w.jobTime = usual }) // the limits on progress go by the usual one
			w.planFaults()
		})
		if err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
		}
		called += result.Counts["second committee"]
	}
	if called == 0 {
		t.Error("no schedule had any second committee")
	}
}

// The usual schedules have neither number.
func TestTwoAndSixKeepersBearStorms(t *testing.T) {
	t.Parallel()
	for seed := range *schedules / 10 {
		w := newWorld(seed, nil)
		w.size = []uint64{2, 6}[seed%2]
		if result, err := w.play(phase, (*world).planStorm); err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
		}
	}
}

// No keeper rules before the second deadline, when the votes are over and the claims still open.
func TestAnEpochWaitsForKeepersThatRuleLate(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for seed := range uint64(3) {
		result, err := run(seed, nil, phase, func(w *world) {
			usual := w.jobTime
			w.jobTime = 6 * phase
			w.after(6*phase, func() { w.jobTime = usual; w.heal() })
		})
		if err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
		}
	}
}

// Each stall would earn more grace than the rest after it uses up, so only the bound on grace lets the epoch end.
func TestAnEpochSettlesThroughLongStalls(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	for seed := range uint64(3) {
		result, err := run(seed, nil, phase, func(w *world) {
			stalling := false
			w.every(pollInterval, func() {
				if open := w.auditor.ledger.View(); !stalling && open.Summary().GetDeadline() != 0 {
					stalling = true
					w.stallAgainAndAgain(2*phase, phase/2)
					w.healOnceSettled(open.Number(), 200*phase)
				}
			})
		})
		if err != nil {
			t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
		}
		t.Log(result.Counts["stall"], "stalls")
	}
}

// TestSchedules runs a quick set. For a long run:
//
//	go test ./internal/lab/sim -run Schedules -v -timeout 0 -schedules 100000
func TestSchedules(t *testing.T) {
	if *replay >= 0 {
		if result, err := Run(uint64(*replay), os.Stdout); err != nil {
			t.Errorf("%v\n%s", err, keep(result))
		}
		return
	}
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // the heap is small, and nearly all garbage
	total := tally{counts: map[string]int{}}
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < *schedules; i = next.Add(1) - 1 {
				result, err := Run(*firstSeed+i, nil)
				if err != nil {
					t.Errorf("-replay %d: %v\n%s", *firstSeed+i, err, keep(result))
				}
				if !total.add(result, err) {
					return
				}
			}
		})
	}
	workers.Wait()
	t.Logf("%d schedules, %d failed, %v of virtual time", total.ran, total.failed, total.length.Round(time.Second))
	for _, kind := range slices.Sorted(maps.Keys(total.counts)) {
		t.Logf("%12d %s", total.counts[kind], kind)
	}
	if t.Failed() || *schedules < 100 {
		return
	}
	// A simulation in which these never happen would pass for the wrong reason.
	kinds := []string{
		"rollback", "wipe", "halt", "skew", "all clocks ahead", "burst", "snapshot transfer", "keepers changed", "await newcomers", "undo the change", "quorum read",
		"vote acknowledged", "proof exported", "proofs handed over",
		"forgery skipped", "crippled", "flipped message taken", "slow link", "jammed link", "hung disk", "all stop applying", "all stop storing proofs",
		"stall", "slow syncs", "FATE_LATE", "OUTCOME_PASSED", "OUTCOME_FAILED", "OUTCOME_UNDECIDED",
	}
	if earlierRules >= protocol.Version5 {
		kinds = append(kinds, "new rules", "new rules while keepers change", "outdated keeper halts", "false readiness")
	}
	for _, kind := range kinds {
		if total.counts[kind] == 0 {
			t.Errorf("no schedule had any %s", kind)
		}
	}
}

func TestASeedReplaysExactly(t *testing.T) {
	testmode.Full(t)
	for seed := range uint64(10) {
		var first, second bytes.Buffer
		a, _ := Run(seed, &first)
		b, _ := Run(seed, &second)
		quiet, _ := Run(seed, nil)
		if first.String() != second.String() || !maps.Equal(a.Counts, b.Counts) {
			t.Errorf("seed %d gave two traces", seed)
		}
		if quiet.Length != a.Length || !maps.Equal(quiet.Counts, a.Counts) {
			t.Errorf("tracing changed the schedule of seed %d", seed)
		}
	}
}
