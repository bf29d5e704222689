package main

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
)

func TestAKeeperThatIsLeavingIsShownAndCanBeVouchedFor(t *testing.T) {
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
