package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"

	"kestrelgrid.example/assay/internal/host"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
)

const mendFolder = "check that the host's user owns its folder, and that the disk works and has room"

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
		return fmt.Errorf("the host is running on another network than that of %s; give --network the host's file", m.flags.network.path)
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
