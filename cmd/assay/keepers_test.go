package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestRenewalNeedsNoQuorum(t *testing.T) {
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	certificate := func() string {
		text, err := os.ReadFile(c.Layout.Keys(1).Path(keys.CertificateFile))
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	old := certificate()
	c.Stop(2)
	c.Stop(3)
	out := expectOn(t, c, keepersCommand(), exitUnavailable, "keeper 3", "renew")
	if out != "Renewed the certificates of keepers [1].\n" || certificate() == old {
		t.Errorf("keeper 1 has no new certificate, and the command says %q", out)
	}
}

func TestRenewalMendsANetworkWhoseCertificatesHaveAllExpired(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	identity := func(id uint64) *keys.Identity {
		identity, err := c.Layout.Keys(id).Identity()
		if err != nil {
			t.Fatal(err)
		}
		return identity
	}
	for id := uint64(1); id <= 3; id++ {
		c.Stop(id)
		// The clock in a bubble starts in the year 2000.
		synctest.Test(t, func(t *testing.T) {
			expired, err := c.Authority.Renew(identity(id).CertPEM(), pki.KeeperName(id), nil)
			if err := errors.Join(err, c.Layout.Keys(id).SaveCertificate(expired)); err != nil {
				t.Fatal(err)
			}
		})
		if expiry := identity(id).Expires(); expiry.After(time.Now()) {
			t.Fatalf("keeper %d's certificate lasts until %v", id, expiry)
		}
	}
	for id := uint64(1); id <= 3; id++ {
		c.Start(id)
	}
	c.Leader()
	expectOn(t, c, keepersCommand(), 0, "keepers [1 2 3]", "renew")
	for id := uint64(1); id <= 3; id++ {
		if expiry := identity(id).Expires(); expiry.Before(time.Now()) {
			t.Errorf("keeper %d's certificate ended on %v", id, expiry)
		}
	}
	c.Play()
}

func TestRenewalReachesAKeeperThatIsLeaving(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 4)
	old := textOf(t, c.Layout.Keys(3).Path(keys.CertificateFile))
	said, err := tryOn(c, keepersCommand(), "renew")
	if textOf(t, c.Layout.Keys(3).Path(keys.CertificateFile)) == old {
		t.Errorf("it keeps its certificate: %q (%v)", said, err)
	}
}

func TestRenewalNamesANewKeeperThatHasYetToStart(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	c.Change(3, 4)
	expectOn(t, c, keepersCommand(), exitUnavailable, "keeper 4", "renew")
}

func TestAKeeperThatWasDealtItsKeysCanHaveItsCertificateRepaired(t *testing.T) {
	t.Parallel()
	layout, address := setup.Layout(t.TempDir()), reservedAddress(t)
	_, err := outputOf(initCommand(), "--dir", string(layout), "--hosts", fileHolding(t, "name,weight\na,1000\n"), "--deal", address)
	noError(t, err)
	noError(t, os.Remove(layout.Keys(1).Path(keys.CertificateFile)))
	// A keeper that is let through waits for the operator, until the context ends.
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	cmd := keeperInitCommand()
	cmd.SetContext(ctx)
	cmd.SilenceUsage = true
	if invitation, err := outputOf(cmd, "--dir", layout.Keeper(1), address); invitation == "" {
		t.Errorf("the repair gives: %v", err)
	}
}

func TestAddingASixthKeeperIsCompleteOnceFiveHaveFollowed(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	expectOn(t, c, statusCommand(), 0, "One that lies can fork the record.")
	invitation, isSetUp := c.Invite(6)
	add := []string{"add", invitation.String(), "--wait"}
	expectOn(t, c, keepersCommand(), exitUnavailable, "only 0 of the keepers [1 2 3 4 5 6] have followed it, and 5 must", append(add, "1ms")...)
	isSetUp()

	c.Stop(4)
	c.Stop(5)
	c.Start(6)
	for _, id := range []uint64{1, 2, 3, 6} {
		c.Until("a bare majority has the new roster", func() bool { return c.Status(id).GetReady() && len(c.Status(id).GetMembers()) == 6 })
	}
	expectOn(t, c, keepersCommand(), exitUnavailable, "only 4 of the keepers", append(add, "1ms")...)
	expectOn(t, c, statusCommand(), 0, "provided that 5 have followed")

	c.Start(5)
	expectOn(t, c, keepersCommand(), 0, "The change is complete.\nOf 6 keepers, 2 may be down.", append(add, "2m")...)
	expectOn(t, c, statusCommand(), 0, "One that lies cannot fork the record.")
}

func TestSixKeepersBecomeAnOddNumberOnlyByForce(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 6})
	invitation, isSetUp := c.Invite(7)
	expectOn(t, c, keepersCommand(), exitBadInput, "among 5 keepers one that lies can fork", "remove", "6")
	expectOn(t, c, keepersCommand(), exitBadInput, "among 7 keepers one that lies can fork", "add", invitation.String())
	expectOn(t, c, keepersCommand(), 0, "to be [1 2 3 4 5 7]", "replace", "6", invitation.String())
	isSetUp()
	expectOn(t, c, keepersCommand(), 0, "to be [1 2 3 4 5 6]", "remove", "7")
	expectOn(t, c, keepersCommand(), 0, "to be [1 2 3 4 5]", "remove", "6", "--force")
}

// Version 6's manual has no --wait, --force or sites, and starts a newcomer only after the command that adds it.
func TestFiveKeepersPassThroughSixUntilTheyStateSites(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 5})
	add := func(id uint64) {
		invitation, isSetUp := c.Invite(id)
		expectOn(t, c, keepersCommand(), 0, fmt.Sprint("Start keeper ", id), "add", invitation.String())
		isSetUp()
		c.Start(id)
		expectOn(t, c, statusCommand(), 0, "Of 6 keepers", "--wait", "2m")
	}
	add(6)
	expectOn(t, c, keepersCommand(), 0, "One that lies can fork the record.", "remove", "1")
	expectOn(t, c, statusCommand(), 0, "Of 5 keepers", "--wait", "2m")
	add(8)
	expectOn(t, c, sitesCommand(), 0, "", "set", "north", "--keepers", "2,3")
	expectOn(t, c, keepersCommand(), exitBadInput, "--force", "remove", "2")
}
