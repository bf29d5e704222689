package host

import (
	"bytes"
	"context"
	"crypto/rand"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	// folderPoll is how often a running host reads what its commands have left in its folder.
	folderPoll = time.Second
	// StopGrace is how long a host begins no work after [Stopping].
	StopGrace = 30 * time.Second
)

// A Notice is a file by which a command tells the running host something. Only a change of it counts, since a new process has no need of it.
type Notice string

const (
	// AccountChanged has the host read its standing.
	AccountChanged Notice = "changed"
	// Stopping keeps the host from beginning an epoch's work, for StopGrace.
	Stopping Notice = "stopping"
)

// Give leaves a notice in a host's folder.
func (n Notice) Give(dir disk.FS) error { return disk.WriteFile(dir, string(n), []byte(rand.Text())) }

// AwaitNoticed returns once a running host has had time to read its folder.
func AwaitNoticed(ctx context.Context) { wake.Sleep(ctx, folderPoll+folderPoll/2, nil) }

// notices has what a host has last read of each.
type notices map[Notice][]byte

// isGiven reports whether a notice has changed since the last call.
func (seen notices) isGiven(dir disk.FS, n Notice) bool {
	text, _ := disk.ReadFile(dir, string(n)) // one that cannot be read says nothing
	was, isKnown := seen[n]
	if isKnown && len(text) == 0 {
		return false
	}
	seen[n] = text
	return isKnown && !bytes.Equal(was, text)
}

// followFolder acts on the owner's word until ctx ends. It may hang with the disk, so nothing waits for it.
func (h *Host) followFolder(ctx context.Context) {
	dir, seen := h.config.Dir, notices{}
	for stopsUntil := time.Now(); ctx.Err() == nil; wake.Sleep(ctx, folderPoll, nil) {
		h.readLeaving()
		if seen.isGiven(dir, Stopping) {
			stopsUntil = time.Now().Add(StopGrace)
		}
		stopping, mustLook := time.Now().Before(stopsUntil), seen.isGiven(dir, AccountChanged)
		h.update(func(old *view) *view {
			if old.stopping == stopping && !mustLook {
				return nil
			}
			next := old.successor()
			next.stopping = stopping
			if mustLook {
				next.lookAt = time.Now()
			}
			return next
		})
	}
}
