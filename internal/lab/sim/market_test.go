package sim

import (
	"flag"
	"fmt"
	"os"
	"sync/atomic"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

var markets = flag.Uint64("markets", testmode.Pick[uint64](1, 20), "how many schedules TestMarkets runs")

func TestMarkets(t *testing.T) {
	if *replay >= 0 {
		if result, err := RunMarket(uint64(*replay), os.Stdout); err != nil {
			t.Errorf("%v\n%s", err, keep(result))
		}
		return
	}
	var excuses atomic.Int64
	t.Cleanup(func() {
		if excuses.Load() == 0 {
			t.Error("no schedule had a lease or a pause")
		}
	})
	for seed := *firstSeed; seed < *firstSeed+*markets; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := RunMarket(seed, nil)
			if err != nil {
				t.Errorf("-replay %d: %v\n%s", seed, err, keep(result))
			}
			excuses.Add(int64(result.Counts["excuse"]))
		})
	}
}

// Only a tenth of the markets' schedules cripple a keeper.
func TestEpochsSettleByDrawsBesideAGrayFault(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*markets; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := run(seed, nil, phase, (*world).planGrayFault, asMarket)
			if err != nil {
				t.Errorf("seed %d: %v\n%s", seed, err, keep(result))
			}
			t.Log(result.Counts["crippled"], "faults")
		})
	}
}
