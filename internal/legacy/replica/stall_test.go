package replica

import (
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// stampGaps returns the times between the stamps in keeper 1's log, from an entry on.
func (c *cluster) stampGaps(from consensus.Entry) (gaps []time.Duration) {
	k, previous := c.keepers[1], from.Stamp
	for e, err := range Entries(k.cfg.Log, from.Index+1, k.applied) {
		gaps = append(gaps, time.Duration(must(e, err).Stamp-previous)*time.Millisecond)
		previous = e.Stamp
	}
	return gaps
}

func (c *cluster) setApply(applyMs func(consensus.Entry) int64, ids ...uint64) {
	for _, id := range ids {
		c.keepers[id].applyMs = applyMs
	}
}

func (c *cluster) stallProofs(stalled bool, ids ...uint64) {
	for _, id := range ids {
		c.keepers[id].cfg.ProofsStalled = func() bool { return stalled }
	}
}

func TestPostsDoNotHideAHangOfAllKeepers(t *testing.T) {
	testmode.Full(t)
	for _, hang := range []time.Duration{20 * time.Second, 90 * time.Second} {
		for _, count := range []int{1, 3, 5} {
			c := running(t, count)
			c.commit(1)
			c.setApply(forever, c.ids...)
			c.load(hang)
			for id, k := range c.keepers {
				if k.Status().Waiting == "" {
					t.Errorf("keeper %d of %d waits for nothing", id, count)
				}
			}
			c.setApply(nil, c.ids...)
			c.commit(1)
		}
	}
}

func TestBusyKeepersAndAStuckMinorityLeaveNoGap(t *testing.T) {
	testmode.Full(t)
	for name, strike := range map[string]func(*cluster){
		"each entry takes all the time that there is": func(c *cluster) {
			c.setApply(func(consensus.Entry) int64 { return loadStep.Milliseconds() }, c.ids...)
		},
		"a burst takes 8 s to apply": func(c *cluster) {
			c.setApply(takes(time.Second), c.ids...)
			for range 8 {
				c.propose(1, heavy)
			}
		},
		"two are stuck":           func(c *cluster) { c.setApply(forever, 2, 3) },
		"two cannot store proofs": func(c *cluster) { c.stallProofs(true, 2, 3) },
	} {
		t.Run(name, func(t *testing.T) {
			c := running(t, 5)
			first := c.commit(1)
			strike(c)
			c.load(30 * time.Second)
			if gaps := c.stampGaps(first); len(gaps) < 250 || slices.Max(gaps) > 2*loadStep {
				t.Errorf("%d entries have gaps of up to %v", len(gaps), slices.Max(gaps))
			}
		})
	}
}

func TestKeepersThatCanStoreNoProofSaySoAndOrdersStillPass(t *testing.T) {
	c := running(t, 3)
	term := c.keepers[1].Status().Term
	c.stallProofs(true, c.ids...)
	c.run(time.Second)
	first := c.commit(1)
	c.load(time.Minute)
	if s, logged := c.keepers[2].Status(), len(c.stampGaps(first)); logged < 500 || s.Waiting != lagNoProofs || s.Lagging || s.Term != term {
		t.Errorf("%d entries were logged, and keeper 2 has %+v", logged, s)
	}
	c.stallProofs(false, c.ids...)
	c.run(time.Second)
	if c.propose(2, "x"); !c.keepers[2].journal.has("x") || c.keepers[2].Status().Waiting != "" {
		t.Errorf("the record does not run again: %+v", c.keepers[2].Status())
	}
}

func TestALeaderThatAloneCannotStoreProofsHandsOver(t *testing.T) {
	c := running(t, 3)
	c.stallProofs(true, 1)
	c.load(5 * time.Second)
	if s := c.keepers[1].Status(); !s.Lagging || s.Waiting != lagNoProofs || c.leads(1) {
		t.Errorf("keeper 1 has %+v", s)
	}
}
