package main

import (
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/support/testmode"
)

func TestCommandsFindTheNetworkThatAHostHasJoined(t *testing.T) {
	c := keepertest.New(t, keepertest.Options{})
	text, err := os.ReadFile(c.Layout.Network())
	noError(t, err)
	t.Chdir(t.TempDir())
	noError(t, os.Mkdir(defaultHostFolder, 0o700))
	noError(t, os.WriteFile(filepath.Join(defaultHostFolder, "network.json"), text, 0o600))
	key := hex.EncodeToString(c.Hosts[0].Public())
	noError(t, errorOf(outputOf(accountCommand(), key)))
	// A file in the current folder comes first.
	noError(t, os.WriteFile("network.json", nil, 0o600))
	if _, err := outputOf(accountCommand(), key); err == nil {
		t.Error("the empty file in the current folder was passed over")
	}
}

func TestJoinUndoesALeaveOnlyOnItsOwnNetwork(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	own, other := keepertest.New(t, keepertest.Options{}), keepertest.New(t, keepertest.Options{})
	dir := folderOf(t, own.Hosts[0])
	expectOn(t, own, hostCommand(), 0, "", "leave", "--now", "--dir", dir)
	expectOn(t, other, hostCommand(), 0, "", "join", "--dir", dir)
	if markers, _ := filepath.Glob(filepath.Join(dir, "leaving*")); len(markers) != 1 {
		t.Errorf("the folder has the markers %v", markers)
	}
	expectOn(t, own, hostCommand(), 0, "", "join", "--dir", dir)
	wantNoMarker(t, dir)

	// The folder keeps another network's file, and the host runs with --network.
	expectOn(t, own, hostCommand(), 0, "", "leave", "--now", "--dir", dir)
	noError(t, os.Symlink(other.Layout.Network(), filepath.Join(dir, "network.json")))
	noError(t, errorOf(outputOf(hostCommand(), "join", "--dir", dir)))
	wantNoMarker(t, dir)
}
