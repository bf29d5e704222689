package replica

import (
	"fmt"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
)

// catchingUpOnAReplacement has keeper 3 miss the replacement of keeper 2 by keeper 4, and keeper 4 miss a tail that takes
// several appends. Keeper 3 then elects keeper 1. It returns as soon as keeper 3 has a longer log than keeper 4, which is cut off.
func catchingUpOnAReplacement(t *testing.T) *cluster {
	c := withSuccessor(t, 3)
	c.partition([]uint64{3})
	wanted := c.roster.order(Members{Voters: []uint64{1, 3, 4}})
	c.until("keeper 2 to be replaced", func() bool {
		must(c.keepers[1].ChangeMembers(wanted))
		return wanted.ReachedIn(c.keepers[4].Status())
	})
	c.stop(2)
	c.commit(4)
	c.partition([]uint64{3}, []uint64{4})
	for i := range 2 * maxMessageBytes / largeBytes {
		c.propose(1, large(fmt.Sprint(i)))
	}
	c.run(5 * time.Second)
	c.showRoster(wanted.Voters, 3)
	c.partition([]uint64{4})
	c.until("keeper 3 to pass keeper 4", func() bool { return c.keepers[3].chain.last() > c.keepers[4].chain.last() })
	return c
}

// electsWithoutKeeper1 stops that keeper, loses what is under way, heals the network and waits for 20 s.
func (c *cluster) electsWithoutKeeper1() bool {
	c.stop(1)
	c.flying, c.sides = nil, nil
	c.run(20 * time.Second)
	return c.leads(3) || c.leads(4)
}

func TestKnownIssueALeadersDeathAfterAMissedReplacementStopsElections(t *testing.T) {
	t.Parallel()
	c := catchingUpOnAReplacement(t)
	knownbug.Want(t, c.electsWithoutKeeper1(), "keepers 3 and 4 hear each other, and have elected no leader in 20 s")
	c.start(1)
	c.commit(3)
}

func TestAKeeperThatHasCaughtUpOnAReplacementOutlivesItsLeader(t *testing.T) {
	t.Parallel()
	c := catchingUpOnAReplacement(t)
	c.commit(3)
	if !c.electsWithoutKeeper1() {
		t.Fatal("keepers 3 and 4 have elected no leader")
	}
	c.commit(4)
}
