package main

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/disk/memdisk"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestVouchingForADiskThatEndsEarlyNeedsForce(t *testing.T) {
	t.Parallel()
	restored := map[uint64]*memdisk.Disk{}
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if restored[id] != nil {
			config.Data = restored[id]
		}
	}})
	c.Stop(1)
	old := c.Disk(1).Clone()
	c.Start(1)
	c.Play()
	c.Until("keeper 2 has the epoch", func() bool { return c.Status(2).GetEpoch().GetNumber() == 2 })
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	restored[1] = old
	c.Start(1)
	c.Start(2)
	c.Until("both wait for a quorum", func() bool {
		return strings.Contains(c.Status(1).GetWaiting(), "not heard from") &&
			strings.Contains(c.Status(2).GetWaiting(), "not heard from")
	})
	vouch := func(code int, want string, flags ...string) {
		t.Helper()
		expectOn(t, c, vouchCommand(), code, want, append(flags, "--operator-key", c.Layout.OperatorKey())...)
	}
	vouch(exitBadInput, "before keeper 2's", "--keeper", "1")
	vouch(0, "now counts", "--keeper", "2")
	vouch(0, "now counts", "--keeper", "1", "--force")
}
