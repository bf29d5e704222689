package main

import (
	"net"
	"os"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/operator/enrol"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
)

// addKeeper returns once a new keeper votes and has its share.
func addKeeper(c *keepertest.Cluster, id uint64) {
	c.Change(0, id)
	c.Start(id)
	c.Until("the new keeper is a member", func() bool {
		// Keeper 1's status also shows the client the new keeper.
		return slices.Contains(c.Status(1).GetMembers(), id) && c.Status(id).GetHoldsShare() && c.Status(id).GetReady()
	})
}

func TestARepairOffersNoUndoThatRemovesASittingKeeper(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 2})
	addKeeper(c, 3)
	c.Stop(3)
	home := enrol.Home{Dir: c.Layout.Keeper(3), Public: setup.Layout(c.Layout.Keeper(3)), Data: c.Layout.Data(3)}
	listed := c.Config(3).Network.GetKeepers()[2]
	noError(t, os.Remove(home.Keys().Path(keys.CertificateFile)))
	candidate, err := enrol.NewCandidate(home, setup.Addresses{API: listed.GetAddress(), Peer: listed.GetPeerAddress()})
	noError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	noError(t, err)
	ended := make(chan error, 1)
	go func() {
		_, err := candidate.Wait(t.Context(), listener)
		ended <- err
	}()
	again := enrol.Invitation{Code: candidate.Invitation.Code, Address: listener.Addr().String()}
	if said := expectOn(t, c, keepersCommand(), 0, "Start keeper 3", "add", again.String()); strings.Contains(said, "keepers remove") || t.Failed() {
		t.Fatalf("the repair says %q", said)
	}
	noError(t, <-ended)
}
