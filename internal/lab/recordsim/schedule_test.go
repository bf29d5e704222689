package recordsim

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

var (
	schedules = flag.Uint64("schedules", 0, "how many schedules each setting gets, if not the usual number")
	firstSeed = flag.Uint64("first", 0, "the seed of the first schedule")
	stopAfter = flag.Int("violations", 3, "stop a setting after this many of its schedules have failed")
	replay    = flag.Int64("replay", -1, "trace this seed's schedule, and run no other")
)

// borne has the worst that each roster bears.
var borne = []Setting{
	{Keepers: 6, Liar: true, OldDisks: 1},
	{Keepers: 6, OldDisks: 2},
	{Keepers: 6, Liar: true, OldDisks: 1, Resizes: true},
	{Keepers: 4, Liar: true, OldDisks: 1},
	{Keepers: 4, OldDisks: 2},
	{Keepers: 7, OldDisks: 1},
	{Keepers: 5, OldDisks: 1, Resizes: true},
	{Keepers: 3, OldDisks: 1},
	{Keepers: 2, OldDisks: 1, Resizes: true},
	{Keepers: 2, Liar: true},
	{Keepers: 1, Resizes: true},
	{Keepers: 6, Liar: true, OldDisks: 1, HasPast: true},
	{Keepers: 6, OldDisks: 2, HasPast: true},
	{Keepers: 4, Liar: true, OldDisks: 1, Resizes: true, HasPast: true},
	{Keepers: 2, OldDisks: 1, Resizes: true, HasPast: true},
}

func TestMain(m *testing.M) {
	const heapGrowth = 1000 // percent; a world is small, and collecting it often would take a fifth of the time
	debug.SetGCPercent(heapGrowth)
	m.Run()
}

// tally adds up the results of many schedules.
type tally struct {
	sync.Mutex
	counts              map[string]int
	ran, failed, forked int
	lengthMs            int64
	slowestMs           []int64
}

// runSafely takes a panic for a keeper's halt.
func runSafely(setting Setting, seed uint64, trace io.Writer) (result Result, err error) {
	defer func() {
		if reason := recover(); reason != nil {
			err = &Violation{NoSoundKeeperHalts, fmt.Sprintf("%v\n%s", reason, debug.Stack())}
		}
	}()
	return Run(setting, seed, trace)
}

// sweep plays a setting's schedules on all cores.
func sweep(t *testing.T, setting Setting, usual uint64) *tally {
	total := &tally{counts: map[string]int{}}
	first, count, trace := *firstSeed, max(*schedules, usual*uint64(btoi(*schedules == 0))), io.Writer(nil)
	if *replay >= 0 {
		first, count, trace = uint64(*replay), 1, os.Stdout
	}
	var taken atomic.Uint64
	var players sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		players.Go(func() {
			for n := taken.Add(1); n <= count; n = taken.Add(1) {
				seed := first + n - 1
				result, err := runSafely(setting, seed, trace)
				if err != nil {
					t.Errorf("-run '%s$' -replay %d: %v", t.Name(), seed, err)
				}
				if result.SlowestMs > progressMs/4 {
					t.Logf("seed %d took %d s to serve", seed, result.SlowestMs/second)
				}
				if total.add(result, err) >= *stopAfter {
					return
				}
			}
		})
	}
	players.Wait()
	t.Log(total)
	return total
}

// add returns how many have failed.
func (t *tally) add(result Result, err error) int {
	t.Lock()
	defer t.Unlock()
	for what, count := range result.Counts {
		t.counts[what] += count
	}
	t.ran++
	t.failed += btoi(err != nil)
	t.forked += btoi(result.Forked)
	t.lengthMs += result.LengthMs
	t.slowestMs = append(t.slowestMs, result.SlowestMs)
	return t.failed
}

func (t *tally) String() string {
	slices.Sort(t.slowestMs)
	text := fmt.Sprintf("%d schedules of %d s in all: %d failed, %d forked; service took %d ms at the median, %d at p99 and %d at most",
		t.ran, t.lengthMs/second, t.failed, t.forked, t.slowestMs[t.ran/2], t.slowestMs[t.ran*99/100], t.slowestMs[t.ran-1])
	for _, what := range slices.Sorted(maps.Keys(t.counts)) {
		text += fmt.Sprintf("\n%12d %s", t.counts[what], what)
	}
	return text
}

// TestSchedules plays a quick set. For a long run of six keepers:
//
//	go test ./internal/lab/recordsim -run 'Schedules/6-keepers-liar-old$' -v -timeout 0 -schedules 100000
func TestSchedules(t *testing.T) {
	for _, setting := range borne {
		usual := testmode.Pick[uint64](3, 100)
		if setting.HasPast { // these take longer
			usual = testmode.Pick[uint64](2, 25)
		}
		t.Run(setting.String(), func(t *testing.T) { sweep(t, setting, usual) })
	}
}

// These have more faults than they bear. If they never forked, the faults would be too weak to show anything.
func TestTooManyFaultsForkAndHalt(t *testing.T) {
	testmode.Full(t)
	for _, setting := range []Setting{{Keepers: 5, Liar: true}, {Keepers: 3, Liar: true}, {Keepers: 7, Liar: true}} {
		t.Run(setting.String(), func(t *testing.T) {
			if total := sweep(t, setting, 100); total.forked == 0 || total.counts["halt on two histories"] == 0 {
				t.Error("no schedule forked, or no keeper halted")
			}
		})
	}
}

// In this schedule a snapshot from inside a block replaces a chain that its keeper has voted for. An old disk then repeats the vote.
func TestAVoteThatASnapshotHasRuledOutMayBeRepeated(t *testing.T) {
	if _, err := Run(borne[0], 625186, nil); err != nil {
		t.Error(err)
	}
}

// In this schedule a keeper has a bad link to the liar, whose successor closes a generation before that keeper's next tick.
func TestABadLinkToOneLeaderIsNotHeldAgainstTheNext(t *testing.T) {
	if _, err := Run(borne[0], 1074254, nil); err != nil {
		t.Error(err)
	}
}

// In this schedule the liar's rejoins keep two far keepers a generation behind, so they see late that an item is committed.
func TestKeepersThatAreAGenerationBehindReplaceNoLeader(t *testing.T) {
	if _, err := Run(borne[0], 1079190, nil); err != nil {
		t.Error(err)
	}
}

func TestASeedReplays(t *testing.T) {
	for seed := range testmode.Pick[uint64](2, 20) {
		var first, again bytes.Buffer
		_, firstErr := Run(borne[0], seed, &first)
		_, againErr := Run(borne[0], seed, &again)
		if err := errors.Join(firstErr, againErr); err != nil || !bytes.Equal(first.Bytes(), again.Bytes()) {
			t.Errorf("seed %d plays in two ways, or fails: %v", seed, err)
		}
	}
}

// In this schedule a keeper misses a replacement, and the newcomer that has sealed the snapshot is out of its reach.
func TestAKeeperKnowsASealerByTheSignedRoster(t *testing.T) {
	testmode.Full(t)
	if _, err := Run(Setting{Keepers: 2, OldDisks: 1, Resizes: true, HasPast: true}, 3202, nil); err != nil {
		t.Error(err)
	}
}
