package keeper_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// The keepers are whole, and talk over their real links.
func TestSixKeepersSettleEpochsBySignedVotes(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 6})
	c.Play()

	leader := c.Leader().GetKeeper()
	wiped := leader%6 + 1
	c.Stop(leader)
	c.Stop(wiped)
	c.Play()

	c.Disk(wiped).Wipe()
	c.Start(wiped)
	c.Start(leader)
	c.Play()

	c.Change(leader, 7)
	c.Start(7)
	var members []uint64
	for id := uint64(1); id <= 7; id++ {
		if id != leader {
			members = append(members, id)
		}
	}
	awaitMembers(c, members, members...)
	c.Stop(leader)
	for _, id := range members {
		c.Stop(id)
	}
	for _, id := range members[1:] {
		c.Start(id)
	}
	c.Play()
}
