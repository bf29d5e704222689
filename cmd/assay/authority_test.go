package main

import (
	"crypto/tls"
	"os"
	"testing"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestOnlyTheOperatorReplacesTheAuthorityAndLaterKeepersGetTheNewOne(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	c := keepertest.New(t, keepertest.Options{Keepers: 3})
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	authorityIn := func(path string) string {
		network, err := client.ReadNetwork(path)
		check(err)
		return network.GetCaPem()
	}
	expectOn(t, c, keysCommand(), exitBadInput, "only the operator's key", "replace-authority", "--operator-key", c.Layout.Keys(1).Path(keys.SigningFile))
	if authorityIn(c.Layout.Network()) != c.Network.GetCaPem() {
		t.Fatal("a refused command changed the network file")
	}
	check(os.Remove(c.Layout.AuthorityKey()))
	expectOn(t, c, keepersCommand(), exitBadInput, "replace-authority", "renew")
	expectOn(t, c, keysCommand(), 0, "keepers [1 2 3]", "replace-authority")
	fresh := authorityIn(c.Layout.Network())

	// A keeper that shares the operator's file writes a roster into it, from the copy that it read at its start.
	check((&networkFile{path: c.Layout.Network()}).update(c.Network, c.Genesis.GetRoster()))
	if fresh == c.Network.GetCaPem() || authorityIn(c.Layout.Network()) != fresh {
		t.Fatal("the network file does not keep the new authority")
	}

	// The operator's commands work from the original file too.
	check(setup.WriteNetwork(c.Layout.Network(), c.Network, c.Network.GetKeepers()))
	invitation, await := c.Invite(4)
	expectOn(t, c, keepersCommand(), 0, "Start keeper 4 on its machine.\nThe change waits for it", "add", invitation.String())
	await()
	c.Start(4)
	browser, err := pki.ClientConfig([]byte(fresh))
	check(err)
	conn, err := tls.Dial("tcp", invitation.Address, browser)
	check(err)
	check(conn.Close())
}
