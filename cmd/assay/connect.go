package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/config"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// networkFile is the value of a command's --network flag.
type networkFile struct{ path string }

// networkFlag gives a command and its subcommands the --network flag.
func networkFlag(cmd *cobra.Command) *networkFile {
	n := new(networkFile)
	cmd.PersistentFlags().StringVar(&n.path, "network", cmp.Or(os.Getenv(config.Variable("network")), defaultNetworkFile()),
		"the network `file` (environment: ASSAY_NETWORK)")
	return n
}

// defaultNetworkFile is the one in the current folder, or else the one that `assay host join` has kept beneath it.
func defaultNetworkFile() string {
	here, joined := setup.Layout(".").Network(), setup.Layout(defaultHostFolder).Network()
	if !exists(here) && exists(joined) {
		return joined
	}
	return here
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, os.ErrNotExist)
}

// read returns the network that the file describes.
func (n *networkFile) read() (*pb.Network, error) {
	network, err := client.ReadNetwork(n.path)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w; the market's operator publishes it, and --network or ASSAY_NETWORK says where it is", err)
	}
	return network, err
}

// beside returns the folder of the network file, where set-up puts the other files.
func (n *networkFile) beside() setup.Layout { return setup.Layout(filepath.Dir(n.path)) }

// readWithGenesis also reads the genesis file, by default from beside the network file.
func (n *networkFile) readWithGenesis(path string) (*pb.Network, *pb.Checkpoint, error) {
	network, err := n.read()
	if err != nil {
		return nil, nil, err
	}
	genesis, err := setup.LoadGenesis(cmp.Or(path, n.beside().Genesis()), network)
	return network, genesis, err
}

// update makes the file list a roster's keepers.
func (n *networkFile) update(network *pb.Network, roster *pb.Roster) error {
	return n.edit(network, func(now *pb.Network) *pb.Network { return relisted(network, now, roster) })
}

// advance is update, but keeps a later roster. A relay learns of one only once it is in force, when the operator may have written the next.
func (n *networkFile) advance(network *pb.Network, roster *pb.Roster) error {
	return n.edit(network, func(now *pb.Network) *pb.Network {
		if protocol.LaterRoster(protocol.ListedRoster(now), roster) {
			return now
		}
		return relisted(network, now, roster)
	})
}

// relisted gives a network a roster's keepers. The relays and the authority are those that the file has now.
func relisted(network, now *pb.Network, roster *pb.Roster) *pb.Network {
	next := client.WithRoster(network, roster)
	next.Relays, next.CaPem = now.GetRelays(), now.GetCaPem()
	return next
}

// edit changes what the file has now, so that no other writer's change is undone. If it cannot be read, network stands for it.
func (n *networkFile) edit(network *pb.Network, change func(now *pb.Network) *pb.Network) error {
	defer n.lock()()
	now, err := n.read()
	if err != nil || !bytes.Equal(protocol.NetworkID(now), protocol.NetworkID(network)) {
		now = proto.CloneOf(network)
	}
	next := change(now)
	return setup.WriteNetwork(n.path, next, next.GetKeepers())
}

// lock makes the file's writers take turns, since keepers, relays and the operator may share it. The folder is
// locked, as each write makes a new file. Where that fails the write goes ahead: most files have one writer.
func (n *networkFile) lock() (unlock func()) {
	const patience, retry = 5 * time.Second, 5 * time.Millisecond
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	folder := flock.New(filepath.Dir(n.path), flock.SetFlag(os.O_RDONLY))
	_, _ = folder.TryLockContext(ctx, retry)
	return func() { _ = folder.Close() }
}

// connect returns a client of the network that takes no one keeper's word for a look-up. Its errors
// may be returned as they are: main gives those of an unavailable network their exit code.
func (n *networkFile) connect() (*client.Client, error) { return n.connectWith(client.Options{}) }

// connectDirectly is connect for a caller that can reach the keepers, and must not depend on relays.
func (n *networkFile) connectDirectly() (*client.Client, error) {
	return n.connectWith(client.Options{Direct: true})
}

func (n *networkFile) connectWith(options client.Options) (*client.Client, error) {
	c, err := n.connectToShow(options)
	if err != nil {
		return nil, err
	}
	return c.Wary(), nil
}

// connectToShow is connectWith for a command that signs, stores and pays nothing by what it reads. It also works while only one keeper answers.
func (n *networkFile) connectToShow(options client.Options) (*client.Client, error) {
	network, err := n.read()
	if err != nil {
		return nil, err
	}
	var warning sync.Once
	options.Unconfirmed = func(keeper uint64) { warning.Do(func() { warnOfLoneWord(keeper) }) }
	return client.New(network, options)
}

func warnOfLoneWord(keeper uint64) {
	slog.Warn("no other keeper can be reached, so this rests on one keeper's word; check it with `assay status` once more answer", "keeper", keeper)
}
