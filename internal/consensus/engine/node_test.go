package engine

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestEveryRosterCommitsAndRestarts(t *testing.T) {
	for size := 1; size <= 7; size++ {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			c := started(t, size)
			for _, k := range c.keepers {
				c.commit(k, 500)
			}
			c.crash(c.founded...)
			c.start(c.founded...)
			c.settle()
			c.commit(c.at(1), 500)
			c.checkSame()
			if got := len(c.at(1).machine.entries); got != size+1 {
				t.Errorf("%d entries were applied, not %d", got, size+1)
			}
		})
	}
}

// siteOf returns the keepers that share a keeper's site.
func siteOf(id uint64) []uint64 { return []uint64{(id+1)/2*2 - 1, (id + 1) / 2 * 2} }

func (c *cluster) farKeeper() *keeper {
	far := slices.IndexFunc(c.up(), func(k *keeper) bool { return !slices.Contains(siteOf(c.leader().id), k.id) })
	return c.up()[far]
}

// The floors are three trips of 40 ms, and four with a site lost. The times are virtual, so they count trips and writes.
func TestACommitTakesThreeTripsOrFourWithASiteLost(t *testing.T) {
	c := started(t, 6)
	far := c.farKeeper()
	text := c.propose(far, "")
	c.await("the far keeper applies its batch", 125, func() bool { return far.has(text) })

	c.crash(siteOf(far.id)...)
	c.run(2000)
	far = c.farKeeper()
	text = c.propose(far, "")
	c.await("the far keeper applies its batch with a site lost", 165, func() bool { return far.has(text) })
}

func TestBlocksDoNotWaitForEarlierOnes(t *testing.T) {
	c := started(t, 6)
	far := c.farKeeper()
	var last string
	for range 200 {
		last = c.propose(far, "")
		c.run(2)
	}
	c.await("the last batch is applied", 125, func() bool { return far.has(last) })
}

func TestLosingTheLeadersSiteCostsUnderASecond(t *testing.T) {
	c := started(t, 6)
	for range 3 {
		c.run(12_000)
		lost, far := siteOf(c.leader().id), c.farKeeper()
		c.crash(lost...)
		c.commit(far, 999)
		c.start(lost...)
		c.settle()
	}
	c.checkSame()
}

func TestAnEmptyDiskIsRefilled(t *testing.T) {
	for _, compacts := range []bool{false, true} {
		c := started(t, 6)
		c.commit(c.at(1), 500)
		if compacts {
			c.compact()
		}
		c.commit(c.at(2), 500)
		c.crash(3)
		c.at(3).disk.Wipe()
		c.start(3)
		if err := c.at(3).Vouch(); !errors.Is(err, consensus.ErrEmptyDisk) {
			t.Errorf("vouching for an empty disk gave %v", err)
		}
		c.settle()
		c.checkSame()
		c.crash(3)
		c.start(3)
		if got := c.at(3).Standing(); got != Restarted {
			t.Errorf("the refilled disk starts with the standing %d", got)
		}
		c.settle()
		c.checkSame()
	}
}

func TestAKeeperCatchesUpOnManyPagesAndGenerations(t *testing.T) {
	testmode.Full(t)
	c := started(t, 4)
	c.crash(4)
	c.run(2000)
	for i := range 12 {
		c.propose(c.at(1), fmt.Sprint(i, strings.Repeat("x", 1<<20)))
		c.commit(c.at(1), 1000)
	}
	c.must(c.at(1).Vouch())
	c.crash(3)
	c.start(3)
	c.must(c.at(3).Vouch())
	c.settle()
	c.commit(c.at(1), 500)
	c.start(4)
	c.settle()
	c.checkSame()
}

func TestABareMajorityWithARestartWaitsForAVouch(t *testing.T) {
	c := started(t, 6)
	c.crash(1, 2, 3)
	c.start(3)
	c.run(10_000)
	if s := c.at(4).Status(); s.Leader != 0 || !strings.Contains(s.Waiting, "vouched") {
		t.Fatalf("four keepers, of which one may have an old disk, have the status %+v", s)
	}
	c.must(c.at(3).Vouch())
	c.settle()
	c.commit(c.at(4), 500)
}

func TestAKeeperIsReplacedInOneStep(t *testing.T) {
	c := started(t, 6)
	gone := c.leader().id
	c.start(c.add().id)
	next := append(slices.DeleteFunc(slices.Clone(c.founded), func(id uint64) bool { return id == gone }), 7)
	c.propose(c.leader(), "voters "+strings.Trim(fmt.Sprint(next), "[]"))
	c.await("the keepers change", 10_000, func() bool {
		return c.all(func(k *keeper) bool {
			if k.isFilled() && len(k.roster()) != 6 {
				t.Fatalf("keeper %d has the roster %v", k.id, k.roster())
			}
			return slices.Equal(k.roster(), next)
		})
	})
	c.crash(gone)
	c.settle()
	c.commit(c.at(7), 500)
	if reached, err := c.at(7).ChangeMembers(consensus.Members{Voters: next}); !reached || err != nil {
		t.Errorf("ChangeMembers gave %v, %v", reached, err)
	}
}

func TestALoneKeeperGrowsToSixAndBack(t *testing.T) {
	c := started(t, 1)
	c.commit(c.at(1), 100)
	c.compact()
	for range 5 {
		c.add()
	}
	c.start(2, 3, 4, 5, 6)
	for _, roster := range [][]uint64{{1, 2, 3, 4, 5, 6}, {6}} {
		c.propose(c.at(1), "voters "+strings.Trim(fmt.Sprint(roster), "[]"))
		c.await("the keepers change", 15_000, func() bool { return c.all(func(k *keeper) bool { return slices.Equal(k.roster(), roster) }) })
		c.run(1000)
	}
	c.crash(1, 2, 3, 4, 5)
	c.commit(c.at(6), 100)
}

func TestAReadWaitsForWhatOthersHaveApplied(t *testing.T) {
	c := started(t, 6)
	reader := c.farKeeper()
	c.filter = func(m *Message) bool {
		switch m.Body.(type) {
		case *Submit, *Answer:
			return m.To != reader.id
		}
		return true
	}
	text := c.propose(c.leader(), "")
	c.await("the leader applies its batch", 200, func() bool { return c.leader().has(text) })
	round, err := reader.Read()
	c.must(err)
	c.run(500)
	if reader.done >= round {
		t.Fatal("the read is done without the entry")
	}
	c.filter = nil
	c.await("the read is done", 1400, func() bool { return reader.done >= round })
	if !reader.has(text) {
		t.Error("the read is done without the entry")
	}
}

func TestAReadFailsWithoutAMajority(t *testing.T) {
	c := started(t, 6)
	c.crash(1, 2, 3)
	round, err := c.at(4).Read()
	c.must(err)
	c.await("the read fails", 2500, func() bool { return c.at(4).failed >= round })
	if c.at(4).done >= round {
		t.Error("the read is done")
	}
}
