package keeper_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestAKeeperThatNobodyCanReachHoldsUpNoChange(t *testing.T) {
	t.Parallel()
	deaf := false
	var c *keepertest.Cluster
	c = keepertest.New(t, keepertest.Options{Keepers: 5, Configure: func(id uint64, config *keeper.Config) {
		if deaf && id != 1 {
			// Keeper 1's API port takes no keeper's call.
			config.Dial = map[uint64]string{1: c.Network.GetKeepers()[0].GetAddress()}
		}
	}})
	deaf = true
	for id := uint64(2); id <= 5; id++ {
		c.Stop(id)
		c.Start(id)
	}
	c.Until("keeper 2 has a leader", func() bool { return c.Status(2).GetReady() })
	c.Change(5, 6)
	c.Start(6)
	awaitMembers(c, []uint64{1, 2, 3, 4, 6}, 2, 3, 4, 6)
}
