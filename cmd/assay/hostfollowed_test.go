package main

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
)

func TestAHostThatRestartsWithItsFirstFileKnowsWhatItHadFollowed(t *testing.T) {
	t.Parallel()
	c, home := keepertest.New(t, keepertest.Options{Keepers: 3}), setup.Layout(t.TempDir())
	flags := &hostFlags{network: &networkFile{path: home.Network()}, dir: filepath.Join(string(home), "host")}
	noError(t, setup.WriteNetwork(home.Network(), c.Network, c.Network.GetKeepers()))
	_, err := outputOf(hostCommand(), "init", "--dir", flags.dir)
	noError(t, err)
	knows := func() (keepers, relays int) {
		m, err := flags.open()
		noError(t, err)
		defer m.client.Close()
		return len(m.client.Keepers()), len(m.client.Relays().GetRelays())
	}
	c.Change(3, 0)
	c.Stop(3)
	expectOn(t, c, relaysCommand(), 0, "Relay 1", "add", notARelay(t))
	expectOn(t, c, keysCommand(), 0, "is now", "replace")

	ctx, stop := context.WithCancel(t.Context())
	host, ended := hostCommand(), make(chan error, 1)
	host.SetArgs([]string{"--network", home.Network(), "--dir", flags.dir, "--cores", "1"})
	host.SetErr(io.Discard)
	go func() { ended <- host.ExecuteContext(ctx) }()
	c.Until("a start would know both changes", func() bool {
		keepers, relays := knows()
		return keepers == 2 && relays == 1
	})
	stop()
	noError(t, <-ended)

	other := keepertest.New(t, keepertest.Options{})
	flags.network.path = other.Layout.Network()
	if keepers, relays := knows(); keepers != 1 || relays != 0 {
		t.Errorf("in another network it knows %d keepers and %d relays", keepers, relays)
	}
	flags.network.path = home.Network()
	noError(t, os.WriteFile(filepath.Join(flags.dir, followedFile), []byte("damaged"), 0o600))
	if keepers, relays := knows(); keepers != 3 || relays != 0 {
		t.Errorf("with a damaged file it knows %d keepers and %d relays", keepers, relays)
	}
}
