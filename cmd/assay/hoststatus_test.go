package main

import (
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestAHostsStatusSaysWhatItLostAndWhatToDo(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	steady, absent := folderOf(t, c.Hosts[0]), folderOf(t, c.Hosts[3])
	lock, err := disk.TryLock(steady)
	noError(t, err)
	defer lock.Close()
	expectOn(t, c, hostCommand(), 0, "no epoch has settled yet", "status", "--dir", steady)
	c.Play()
	playWith(c, c.Hosts[:3]...)
	c.Play()

	expectOn(t, c, hostCommand(), 0, "lost     nothing\nto do    nothing\n", "status", "--dir", steady)
	t.Log(expectOn(t, c, hostCommand(), 0, "NOT running", "status", "--dir", absent))
	s := decodeAll[hostStatus](t, expectOn(t, c, hostCommand(), 0, "assay host pause", "status", "--dir", absent, "--json"))[0]
	// A score of 256 earns 2,560. The absence leaves a weight of 204, and a fifth of the pay goes by weight.
	want := []explain.RecentLoss{
		{Cause: "had no claim in the snapshot", Amount: 2560, Epochs: 1, LastEpoch: 2},
		{Cause: "had less weight than pace, as after joining or an absence", Amount: 104, Epochs: 1, LastEpoch: 3},
	}
	if r := s.Recent; !slices.Equal(r.Losses, want) || r.Rewards != 2*2560-104 || r.Accepted != 2 || r.Score != keepertest.Score ||
		!s.Connected || s.Running || s.Class != "main" || s.Weight != 214 || s.Earnings != r.Rewards-r.Fees {
		t.Errorf("the status is %+v", s)
	}

	expectOn(t, c, banCommand(), 0, "", "host-0", "--reason", "fraud")
	expectOn(t, c, hostCommand(), 0, "BANNED   the operator has banned this account", "status", "--dir", steady)
	expectOn(t, c, hostCommand(), 0, "has no account", "status", "--dir", folderOf(t, c.NewHost("new")))
	expectOn(t, c, debitCommand(), 0, "", "--id", "all", "--force", "host-3", freeBalanceOf(t, c, "host-3"))
	expectOn(t, c, hostCommand(), 0, "Add to its deposit", "status", "--dir", absent)
	c.Stop(1)
	expectOn(t, c, hostCommand(), exitUnavailable, "NOT connected", "status", "--dir", steady)
}

func freeBalanceOf(t *testing.T, c *keepertest.Cluster, name string) string {
	_, rest, _ := strings.Cut(expectOn(t, c, accountCommand(), 0, "", name), "balance")
	return strings.Fields(rest)[0]
}

func TestAHostsStatusNeedsNoFlagInItsFolder(t *testing.T) {
	c := inShadow(t)
	dir := folderOf(t, c.Hosts[0])
	noError(t, setup.WriteNetwork(setup.Layout(dir).Network(), c.Client.Network(), c.Client.Keepers()))
	t.Chdir(dir)
	out, err := outputOf(hostCommand(), "status")
	if err != nil || !strings.Contains(out, "in shadow") || strings.Contains(out, "deposit") {
		t.Errorf("it says %s (%v)", out, err)
	}
}

func TestAHostsStatusCallsNothingPayableWithoutAnAddress(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{})
	c.Play()
	c.TakeAddresses(time.Millisecond)
	out := expectOn(t, c, hostCommand(), 0, "no payout address", "status", "--dir", folderOf(t, c.Hosts[0]), "--json")
	if s := decodeAll[hostStatus](t, out)[0]; s.Earnings == 0 || s.Payable > 0 {
		t.Errorf("the status is %+v", s)
	}
}
