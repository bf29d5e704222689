package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueManyKeyReplacements(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	for range protocol.MaxSuccessions {
		expectOn(t, c, keysCommand(), 0, "is now", "replace")
	}
	_, renewal := tryOn(c, keepersCommand(), "renew")
	knownbug.Want(t, renewal == nil, "after the most replacements allowed, a renewal gives: %v", renewal)
	// Only its size matters here, so the vouch is not signed.
	_, vouch := c.Client.At(1).Vouch(t.Context(), &pb.VouchRequest{Successions: c.Status(1).GetRoster().GetSuccessions()})
	knownbug.Want(t, !strings.Contains(fmt.Sprint(vouch), "too large"), "and a vouch: %v", vouch)
}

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

func TestKnownIssueIdleDiskLooksOld(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	expectOn(t, c, holdCommand(), 0, "Epoch 2 will not begin")
	e := c.Seal(c.Hosts...)
	c.Open(e, c.Hosts...)
	c.Vote(e, c.Hosts...)
	c.RunTo(2, pb.Phase_PHASE_WAITING)
	c.Until("keeper 1 has the epoch", func() bool { return c.Status(1).GetEpoch().GetNumber() == 2 })
	c.Advance(10 * time.Minute)
	// From here on the clock stands still, so all three keepers stop at the same moment.
	c.Stop(1)
	openAccount(t, c, "new", "new", "1")
	awaitVouching(c, 1, 2)
	_, err := tryOn(c, vouchCommand(), "--keeper", "1")
	knownbug.WantByChance(t, err == nil, "a vouch for a sound disk gives: %v", err)
}

func TestKnownIssueReplacedKeyVouches(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5, Configure: withOwnNetworkFiles()})
	oldKey, oldFile := filepath.Join(t.TempDir(), "old.key"), fileHolding(t, textOf(t, c.Layout.Network()))
	noError(t, keys.Save(oldKey, c.Operator.Key))
	c.Stop(5)
	expectOn(t, c, keysCommand(), 0, "is now", "replace")
	awaitVouching(c, 3, 4, 5)
	said, err := outputOf(vouchCommand(), "--keeper", "5", "--force", "--operator-key", oldKey, "--network", oldFile)
	knownbug.Want(t, err != nil, "beside two keepers that know the new key, the old key's vouch gives %q (%v)", said, err)
}

func TestKnownIssueDealtKeeperCannotRenew(t *testing.T) {
	t.Parallel()
	layout, address := setup.Layout(t.TempDir()), reservedAddress(t)
	_, err := outputOf(initCommand(), "--dir", string(layout), "--hosts", fileHolding(t, "name,weight\na,1000\n"), "--deal", address)
	noError(t, err)
	noError(t, os.Remove(layout.Keys(1).Path("tls.crt")))
	// A keeper that is let through waits for the operator, until the context ends.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	folder := filepath.Dir(layout.Data(1))
	repair := func() (invitation string, _ error) {
		cmd := keeperInitCommand()
		cmd.SetContext(ctx)
		cmd.SilenceUsage = true
		return outputOf(cmd, "--dir", folder, address)
	}
	invitation, err := repair()
	knownbug.Want(t, invitation != "", "the repair of a lost certificate gives: %v", err)
	noError(t, os.WriteFile(setup.Layout(folder).Network(), []byte(textOf(t, layout.Network())), 0o600))
	if invitation, err := repair(); invitation == "" {
		t.Errorf("even with the network file in its folder, it gives: %v", err)
	}
}
