package replica

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

func TestKnownIssueCorrectedClocksStopRecord(t *testing.T) {
	const ahead, watched = 24 * time.Hour, 10 * time.Minute
	c := running(t, 5)
	setClocks := func(skew time.Duration) Entry {
		for _, id := range c.ids[:3] {
			c.keepers[id].skewMs = skew.Milliseconds()
		}
		c.run(5 * time.Second)
		return c.commit(1)
	}
	setClocks(ahead)
	corrected := setClocks(0)
	c.run(watched)
	moved := c.commit(1).Stamp - corrected.Stamp
	knownbug.Want(t, moved > 0, "in the %v after three clocks were put right, record time moved by %d ms", watched, moved)
}
