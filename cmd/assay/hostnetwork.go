package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"time"

	"github.com/spf13/cobra"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/protocol"
)

const mendFolder = "check that the host's user owns its folder, and that the disk works and has room"

// joinedPoll is how often a running host looks for a new file from `assay host join`.
const joinedPoll = time.Second

var (
	errOtherNetwork  = errors.New("the host is running on another network")
	errJoinedAnother = errors.New("the host has joined another network")
)

// runOnEachJoinedNetwork runs the host, and starts it again whenever a new process would be on another network.
func (f *hostFlags) runOnEachJoinedNetwork(cmd *cobra.Command, metrics string, log *slog.Logger) error {
	for {
		network, err := f.network.read()
		ctx, stop := context.WithCancelCause(cmd.Context())
		if err == nil && (!cmd.Flags().Changed("network") || isSameFile(f.network.path, f.joinedNetwork())) {
			go func() { stop(awaitAnotherNetwork(ctx, f.joinedNetwork(), protocol.NetworkID(network))) }()
		}
		err = f.run(ctx, metrics, log)
		stop(nil)
		if err != nil || !errors.Is(context.Cause(ctx), errJoinedAnother) {
			return err
		}
		log.Info("the host has joined another network, and starts again on that")
		f.useJoinedNetwork(cmd)
	}
}

func isSameFile(a, b string) bool {
	first, _ := os.Stat(a)
	second, _ := os.Stat(b)
	return os.SameFile(first, second)
}

// awaitAnotherNetwork returns once a file is that of another network, or ctx ends.
func awaitAnotherNetwork(ctx context.Context, path string, id []byte) error {
	for wake.Sleep(ctx, joinedPoll, nil) {
		if joined, err := client.ReadNetwork(path); err == nil && !bytes.Equal(protocol.NetworkID(joined), id) {
			return errJoinedAnother
		}
	}
	return ctx.Err()
}

// awaitRunningNetwork gives a running host some time to come to the machine's network, and fails if it does not.
func (m *machine) awaitRunningNetwork(ctx context.Context) error {
	const tries = 10
	err := m.checkRunningNetwork()
	for try := 0; try < tries && errors.Is(err, errOtherNetwork) && wake.Sleep(ctx, joinedPoll/2, nil); try++ {
		err = m.checkRunningNetwork()
	}
	return err
}

// noteNetwork records the network in the host's folder, in the background since the disk may hang. It returns a function that waits a while for that.
func (m *machine) noteNetwork(log *slog.Logger) (await func()) {
	written := make(chan struct{})
	go func() {
		defer close(written)
		if err := host.NoteNetwork(m.dir, m.signer.Network); err != nil {
			log.Warn("cannot note the network in the host's folder", "reason", err, "advice", mendFolder)
		}
	}()
	return func() { wake.Sleep(context.Background(), followedPatience, written) }
}

// checkRunningNetwork fails if the folder's host is running on another network than the machine's.
func (m *machine) checkRunningNetwork() error {
	if last := host.LastNetwork(m.dir); last == nil || bytes.Equal(last, m.signer.Network) {
		return nil
	}
	running, err := m.isRunning()
	if running {
		return fmt.Errorf("%w than that of %s; give --network the host's file, or restart the host with this one", errOtherNetwork, m.flags.network.path)
	}
	return err
}

// isRunning reports whether a host holds the folder.
func (m *machine) isRunning() (bool, error) {
	lock, err := disk.TryLock(m.flags.dir)
	if errors.Is(err, disk.ErrLocked) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	return false, lock.Close()
}
