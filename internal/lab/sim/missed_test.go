package sim

import (
	"fmt"
	"io"
	"os"
	"testing"
)

func TestABareMajorityRunsAfterAMissedChange(t *testing.T) {
	t.Parallel()
	first, count, trace := *firstSeed, *schedules/5, io.Writer(nil)
	if *replay >= 0 {
		first, count, trace = uint64(*replay), 1, os.Stdout
	}
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(one *testing.T) {
			if one.Parallel(); t.Failed() && *stopAfter == 1 {
				return
			}
			w := newWorld(seed, trace)
			w.size = seed%maxKeepers + 1
			if result, err := w.play(phase, (*world).planMissedChange); err != nil {
				one.Errorf("seed %d: %v\n%s", seed, err, keep(result))
			}
		})
	}
}
