package main

import (
	"os"
	"testing"

	"kestrelgrid.example/assay/internal/setup"
)

func TestInitWritesTheKeepersConfigsBeforeTheNetworkFile(t *testing.T) {
	t.Parallel()
	layout := setup.Layout(t.TempDir())
	noError(t, os.Mkdir(layout.Genesis(), 0o700)) // stops it just before the network file
	_, err := outputOf(initCommand(), "--dir", string(layout), "--hosts", fileHolding(t, "name,weight\na,1000\n"), "--deal", "127.0.0.1:7410", "127.0.0.1:7420")
	if _, missing := os.Stat(layout.Network()); err == nil || missing == nil {
		t.Fatalf("it was not stopped: %v", err)
	}
	for _, id := range []uint64{1, 2} {
		_, err := os.Stat(dealtHome(layout, id).ConfigFile())
		noError(t, err)
	}
}

func TestHostsOfVersion4CanReadANewNetworksFile(t *testing.T) {
	t.Parallel()
	layout := setup.Layout(t.TempDir())
	_, err := outputOf(initCommand(), "--dir", string(layout), "--hosts", fileHolding(t, "name,weight\na,1000\n"), "--deal", "127.0.0.1:7410")
	noError(t, err)
	if network, err := (&networkFile{layout.Network()}).read(); err != nil || network.GetVersion() > 4 {
		t.Errorf("it has version %d (%v)", network.GetVersion(), err)
	}
}
