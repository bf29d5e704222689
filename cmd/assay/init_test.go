package main

import (
	"os"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/protocol"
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

func TestInitStatesSitesAndSaysWhatTheKeepersBear(t *testing.T) {
	t.Parallel()
	layout := setup.Layout(t.TempDir())
	found := func(sites string) (string, error) {
		return outputOf(initCommand(), "--dir", string(layout), "--deal", "--relay", "r:7400", "--sites", sites, "a:7400", "b:7400", "c:7400", "d:7400", "e:7400", "f:7400")
	}
	for sites, want := range map[string]string{"x,y,z": "6 keepers and 1 relays need a site each", "x,x,y,y,z,,x": `site ""`} {
		if _, err := found(sites); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("--sites %s gives %v", sites, err)
		}
	}
	out, err := found("x,x,y,y,z,z,y")
	noError(t, err)
	if !strings.Contains(out, `Of 6 keepers, 2 may be down. The loss of site "y" would cut off every host, as it has every relay. One that lies cannot fork the record.`) {
		t.Errorf("it says:\n%s", out)
	}
	network, err := (&networkFile{layout.Network()}).read()
	noError(t, err)
	noError(t, protocol.CheckRelays(network, network.GetRelays()))
	if sites := network.GetRelays().GetSites(); protocol.SiteOfKeeper(sites, 5) != "z" || protocol.SiteOfRelay(sites, 1) != "y" {
		t.Errorf("the sites are %v", sites)
	}
}
