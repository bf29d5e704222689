package replica

import (
	"fmt"
	"testing"
	"time"
)

// leading returns keepers of which a majority had clocks that were ahead, and have just been put right.
func leading(t *testing.T, keepers int, ahead time.Duration) *cluster {
	c := running(t, keepers)
	for _, skew := range []time.Duration{ahead, 0} {
		for _, id := range c.ids[:keepers/2+1] {
			c.keepers[id].skewMs = skew.Milliseconds()
		}
		c.run(4 * time.Second)
		c.commit(1)
	}
	return c
}

// expectPace checks that stamps move nearly as fast as true time while something happens, and no faster.
func (c *cluster) expectPace(via uint64, during func()) {
	c.Helper()
	const slackMs = 300
	before, fromMs := c.commit(via).Stamp, c.nowMs
	during()
	moved := c.commit(via).Stamp - before
	if passed := c.nowMs - fromMs; moved > passed+slackMs || moved < passed-passed/catchUpDivisor-slackMs {
		c.Errorf("in %d ms record time moved by %d ms", passed, moved)
	}
}

func TestRecordTimeRunsOnAfterFastClocksArePutRight(t *testing.T) {
	for _, keepers := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(keepers, " keepers"), func(t *testing.T) {
			c := leading(t, keepers, 24*time.Hour)
			for _, id := range c.ids {
				c.expectPace(id, func() { c.run(10 * time.Second) })
				if waiting := c.keepers[id].Status().Waiting; waiting != "" {
					t.Errorf("keeper %d says %q", id, waiting)
				}
			}
		})
	}
}

func TestRecordTimeKeepsItsPaceThroughARestartANewLeaderAndAnOutage(t *testing.T) {
	c := leading(t, 5, 24*time.Hour)
	c.expectPace(1, func() {
		c.start(2)
		c.settle()
	})
	c.expectPace(3, func() { c.campaign(2) })
	c.expectPace(3, func() {
		c.sides = split([]uint64{1, 2}, []uint64{3, 4})
		c.run(20 * time.Second)
		c.sides = nil
		c.settle()
	})
}

func TestRecordTimeComesBackToTheClocks(t *testing.T) {
	const ahead = 12 * time.Second
	c := leading(t, 3, ahead)
	for range catchUpDivisor {
		c.expectPace(2, func() { c.run(ahead) })
	}
	for _, id := range c.ids {
		c.expectTrueStamp(id)
	}
}
