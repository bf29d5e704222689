package main

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/protocol"
)

// awaitVouching stops all keepers, starts some of them again, and waits until the first of those asks for a vouch.
func awaitVouching(c *keepertest.Cluster, ids ...uint64) {
	for _, k := range c.Network.GetKeepers() {
		c.Stop(k.GetId())
	}
	for _, id := range ids {
		c.Start(id)
	}
	c.Until("they hear each other, and wait", func() bool {
		return !slices.ContainsFunc(ids, func(id uint64) bool {
			s := c.Status(id)
			return len(s.GetLive()) < len(ids) || !strings.Contains(s.GetWaiting(), "not heard from")
		})
	})
}

func TestAKeeperThatMissedANewKeyAsksTheOthersBeforeItObeysTheOld(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5, Configure: withOwnNetworkFiles()})
	oldKey, oldFile := filepath.Join(t.TempDir(), "old.key"), fileHolding(t, textOf(t, c.Layout.Network()))
	noError(t, keys.Save(oldKey, c.Operator.Key))
	certificate := textOf(t, c.Layout.Keys(5).Path(keys.CertificateFile))
	c.Stop(5)
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	awaitVouching(c, 3, 4, 5)
	if said, err := outputOf(vouchCommand(), "--keeper", "5", "--force", "--operator-key", oldKey, "--network", oldFile); err == nil {
		t.Errorf("the old key's vouch gives %q", said)
	}
	_, err := c.AsOperator().Renew(t.Context(), c.Authority)
	if textOf(t, c.Layout.Keys(5).Path(keys.CertificateFile)) != certificate {
		t.Errorf("the old key has renewed the certificate (%v)", err)
	}
	expectOn(t, c, vouchCommand(), 0, "now counts", "--keeper", "5", "--force")
}

func TestTheOperatorsCallsWorkAfterTheMostReplacementsOfItsKey(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	for range protocol.MaxSuccessions {
		expectOn(t, c, keysCommand(), 0, "is now", "replace")
	}
	expectOn(t, c, keepersCommand(), 0, "keepers [1 2 3]", "renew")
	expectOn(t, c, keysCommand(), 0, "keepers [1 2 3]", "replace-authority")
	awaitVouching(c, 1, 2)
	for _, id := range []string{"1", "2"} {
		expectOn(t, c, vouchCommand(), 0, "now counts", "--keeper", id)
	}
	c.Leader()
	expectOn(t, c, keepersCommand(), 0, "are to be [1 2]", "remove", "3")
}
