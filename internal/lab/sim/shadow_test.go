package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
)

var shadows = flag.Uint64("shadows", testmode.Pick[uint64](1, 16), "how many schedules TestShadowsGoLiveOnceBesideFaults runs")

func TestShadowsGoLiveOnceBesideFaults(t *testing.T) {
	testmode.Full(t)
	first, count, trace := *firstSeed, *shadows, io.Writer(nil)
	if *replay >= 0 {
		first, count, trace = uint64(*replay), 1, os.Stdout
	}
	total := tally{counts: map[string]int{}}
	t.Cleanup(func() {
		for _, event := range []string{"judged under shadow", "judged under cash", "launch cancelled", "excuse"} {
			t.Log(total.counts[event], event)
			if total.counts[event] == 0 && count > 1 {
				t.Errorf("no schedule had %q", event)
			}
		}
	})
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := runShadow(seed, trace, (*world).serveCustomers)
			if err != nil {
				t.Errorf("-replay %d: %v\n%s", seed, err, keep(result))
			}
			total.add(result, err)
		})
	}
}
