package replica

import (
	"testing"
	"time"
)

// feignSlowness has keeper 1 drop all proposals, and pretend that probes take long.
func (c *cluster) feignSlowness(m Message) bool {
	if m.From == 1 && m.kind == kindProbe {
		m.echoTick = 0
		c.flying = append(c.flying, flight{m, c.nowMs})
		return true
	}
	return censor(c.ids...)(m)
}

func TestOneFaultyLeaderThatFeignsSlownessIsSoonRelieved(t *testing.T) {
	for _, count := range []int{3, 5} {
		c := running(t, count)
		c.divert = func(m Message) bool {
			if m.To == 1 && m.kind == kindBeat { // so it does not resign
				m.beat.report.weary = false
				c.flying = append(c.flying, flight{m, c.nowMs})
				return true
			}
			return c.feignSlowness(m)
		}
		if took := c.insist(time.Minute, small, 2, 3); took > 12*time.Second {
			t.Errorf("among %d keepers, it has held two followers' proposals for %v", count, took)
		}
	}
}

func TestTwoBadLinksDeposeNoLeader(t *testing.T) {
	c := running(t, 5)
	c.divert = func(m Message) bool { return m.From >= 4 && m.To == 1 }
	if took := c.insist(3*time.Minute, small, 4, 5); took > 12*time.Second {
		t.Errorf("their proposals took %v", took)
	}
	c.expectNoAccusation()
}
