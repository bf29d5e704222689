package main

import (
	"context"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/keeper/keepertest"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

type unreadable struct{ disk.FS }

func (unreadable) Open(string) (disk.File, error) { return nil, syscall.EIO }

func TestAHostThatRestartsWithItsFirstFileKnowsWhatItHadFollowed(t *testing.T) {
	testmode.Full(t)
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
	storeOnce := func(wrap func(disk.FS) disk.FS) {
		m, err := flags.open()
		noError(t, err)
		m.client.Close()
		m.client, err = client.Open(flags.network.path, client.Options{})
		noError(t, err)
		m.dir = wrap(m.dir)
		m.storeFollowed(ctx, slog.Default()) // ctx has ended
	}
	expectOn(t, other, relaysCommand(), 0, "Relay 1", "add", notARelay(t))
	storeOnce(func(dir disk.FS) disk.FS { return dir })
	flags.network.path = home.Network()
	if keepers, relays := knows(); keepers != 2 || relays != 1 {
		t.Errorf("after a start with another network's file it knows %d keepers and %d relays", keepers, relays)
	}
	listed := proto.CloneOf(c.Network)
	listed.Relays = c.Operator.Relays(&pb.RelayList{Generation: 1})
	noError(t, setup.WriteNetwork(home.Network(), listed, listed.GetKeepers()))
	storeOnce(func(dir disk.FS) disk.FS { return unreadable{dir} })
	if keepers, relays := knows(); keepers != 2 || relays != 1 {
		t.Errorf("after a start at which reads failed it knows %d keepers and %d relays", keepers, relays)
	}
	noError(t, os.WriteFile(filepath.Join(flags.dir, followedFile(c.Network)), []byte("damaged"), 0o600))
	if keepers, relays := knows(); keepers != 3 || relays != 0 {
		t.Errorf("with a damaged file it knows %d keepers and %d relays", keepers, relays)
	}
}

func TestAHostsNextKeyStartsFromWhatItsOldFolderHasFollowed(t *testing.T) {
	t.Parallel()
	c, home := keepertest.New(t, keepertest.Options{Keepers: 3}), setup.Layout(t.TempDir())
	first := proto.CloneOf(c.Network)
	first.Keepers = first.GetKeepers()[2:]
	noError(t, setup.WriteNetwork(home.Network(), first, first.GetKeepers()))
	c.Change(3, 0)
	c.Stop(3)
	c.Leader()
	noError(t, passOnFollowed(filepath.Join(string(home), "old"), c.Client))

	flags := &hostFlags{network: &networkFile{path: home.Network()}, dir: filepath.Join(string(home), "new")}
	_, err := outputOf(hostCommand(), "init", "--network", home.Network(), "--dir", flags.dir, "--for", c.Hosts[0].Name)
	noError(t, err)
	m, err := flags.open()
	noError(t, err)
	defer m.client.Close()
	if len(m.client.Keepers()) != 2 {
		t.Errorf("the new folder knows the keepers %v", m.client.Keepers())
	}
}
