package sim

import (
	"flag"
	"fmt"
	"io"
	"os"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

var shadows = flag.Uint64("shadows", testmode.Pick[uint64](1, 16), "how many schedules TestShadowsGoLiveOnceBesideFaults runs")

// playShadow begins in shadow, and goes live among faults, classes, leases and pauses, and beside either customers or bans and an owner.
func playShadow(seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(seed, trace)
	w.rollout.never, w.launch = true, &launch{w: w}
	b, additions := &banners{keyholders: keyholders{world: w}}, []addition{(*world).foundClasses, (*world).addLateHosts}
	withBans := seed%2 == 1
	if withBans {
		additions = append(additions, b.found)
	}
	return w.play(phase, func(w *world) {
		w.planClasses()
		w.every(3*time.Second, w.excuseHost)
		w.after(w.between(0, 3*phase), func() { w.every(launchInterval, w.launch.step) })
		if !withBans {
			w.serveCustomers()
			return
		}
		w.every(time.Second, b.order)
		w.every(time.Second/2, b.trespass)
	}, additions...)
}

func TestShadowsGoLiveOnceBesideFaults(t *testing.T) {
	testmode.Full(t)
	first, count, trace := *firstSeed, *shadows, io.Writer(nil)
	if *replay >= 0 {
		first, count, trace = uint64(*replay), 1, os.Stdout
	}
	total := tally{counts: map[string]int{}}
	t.Cleanup(func() {
		for _, event := range []string{"judged under shadow", "judged under cash", "judged under bans", "launch cancelled", "excuse"} {
			t.Log(total.counts[event], event)
			if total.counts[event] == 0 && count > 1 {
				t.Errorf("no schedule had %q", event)
			}
		}
	})
	for seed := first; seed < first+count; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			result, err := playShadow(seed, trace)
			if err != nil {
				t.Errorf("-replay %d: %v\n%s", seed, err, keep(result))
			}
			total.add(result, err)
		})
	}
}
