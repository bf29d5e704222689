package sim

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// A storm seldom flips a bit in the very copy of a large proposal that a follower uses.
func TestBurstsFromBadMemory(t *testing.T) {
	testmode.Full(t)
	const seeds = 8
	plan := func(w *world) {
		flip := w.flipFault(1)
		w.every(time.Second, func() {
			if !w.calm {
				flip()
				w.burst()
			}
		})
		w.every(2*time.Second, func() { w.backUp(w.keepers...) })
		w.after(2*phase, w.heal)
	}
	for seed := range uint64(seeds) {
		if result, err := run(seed, nil, phase, plan); err != nil {
			t.Fatalf("seed %d: %v\n%s", seed, err, keep(result))
		}
	}
}
