package sim

import (
	"io"
	"os"
	"testing"

	"kestrelgrid.example/assay/internal/support/parallel"
)

func TestFaultsAtEachStepOfTheHandover(t *testing.T) {
	first, count, trace := *firstSeed, *schedules/3, io.Writer(nil)
	if *replay >= 0 {
		first, count, trace = uint64(*replay), 1, os.Stdout
	}
	total := tally{counts: map[string]int{}}
	parallel.Runs(int(count), 1, func(from, to int) {
		for seed := first + uint64(from); seed < first+uint64(to) && (*stopAfter > 1 || !t.Failed()); seed++ {
			w := newWorld(seed, trace)
			w.size, w.rollout.always = []uint64{3, 5, 1, 5, 4, 6, 3, 5, 2, 7}[seed%10], true
			result, err := w.play(phase, (*world).planHandover)
			if err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
			}
			total.add(result, err)
		}
	})
	for _, kind := range []string{
		"handover at the end of its own log", "handover by snapshot", "handover of an empty disk", "handover once more",
		"crash in the handover", "feigned handover", "sleep through the handover", "new rules while keepers change",
	} {
		t.Log(total.counts[kind], kind)
		if total.counts[kind] == 0 && *schedules >= 100 && *replay < 0 && !t.Failed() {
			t.Errorf("no schedule had any %s", kind)
		}
	}
}

// Most of the usual schedules leave Raft at their first settlement, before it has a snapshot.
func TestStormsOnANetworkThatStaysOnRaft(t *testing.T) {
	count := *schedules / 6
	if *stopAfter == 1 {
		count = *schedules // a search for a planted bug
	}
	parallel.Runs(int(count), 1, func(from, to int) {
		for seed := *firstSeed + uint64(from); seed < *firstSeed+uint64(to) && (*stopAfter > 1 || !t.Failed()); seed++ {
			w := newWorld(seed, nil)
			w.rollout.staysOnRaft = true
			if result, err := w.play(phase, (*world).planStorm); err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
			}
		}
	})
}
