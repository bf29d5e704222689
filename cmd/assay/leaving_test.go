package main

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestAKeeperThatIsLeavingIsShownAndCanBeVouchedFor(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 4)
	c.Play()
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	c.Start(2)
	c.Start(3)
	c.Until("keeper 2 has read its log", func() bool { return len(c.Status(2).GetLeaving()) == 1 })
	if out := expectOn(t, c, statusCommand(), exitUnavailable, ""); !strings.Contains(out, "Keeper 3 is leaving") {
		t.Errorf("the status is\n%s", out)
	}
	for _, id := range []string{"3", "2"} {
		expectOn(t, c, vouchCommand(), 0, "now counts in quorums", "--operator-key", c.Layout.OperatorKey(), "--keeper", id)
	}
	c.Play()
}

func TestALeavingKeeperCanBeVouchedForIfNoOtherHasAppliedTheChange(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	var withoutOrder disk.FS
	c := keepertest.New(t, keepertest.Options{Keepers: 3, Configure: func(id uint64, config *keeper.Config) {
		if id == 2 && withoutOrder != nil {
			config.Data = withoutOrder
		}
	}})
	c.Stop(2)
	before := c.Disk(2).Clone()
	c.Start(2)
	c.Leader()
	c.Change(3, 4)
	c.Until("keeper 1 has the order", func() bool { return len(c.Status(1).GetLeaving()) == 1 })
	changed := client.WithRoster(c.Network, c.Ordered(1))
	noError(t, setup.WriteNetwork(c.Layout.Network(), changed, changed.GetKeepers()))
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
	}
	withoutOrder = before
	c.Start(2)
	c.Start(3)
	c.Until("both are up", func() bool { return c.Status(2) != nil && c.Status(3) != nil })
	for _, id := range []string{"3", "2"} {
		expectOn(t, c, vouchCommand(), 0, "now counts in quorums", "--operator-key", c.Layout.OperatorKey(), "--keeper", id, "--force")
	}
	c.Leader()
}
