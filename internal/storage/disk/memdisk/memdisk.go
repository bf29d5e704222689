// Package memdisk is a deterministic disk in memory that breaks in every way
// that disk.FS allows. It starts no goroutine and reads no clock.
package memdisk

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
)

// ErrStopped is the result of a change made past the point set by StopAfter.
var ErrStopped = errors.New("the machine has stopped")

// Disk is a simulated disk and, as a disk.FS, its top folder.
type Disk struct {
	view

	mu         sync.Mutex
	folders    map[string]*folder
	generation int // handles of an earlier generation are closed
	faults     faults
}

type faults struct {
	full, failSync bool
	stopping       bool
	changesLeft    int
	sector         int
}

// New returns an empty disk.
func New() *Disk {
	d := &Disk{folders: map[string]*folder{}}
	d.view = view{disk: d, path: "memdisk"}
	return d
}

// Crash is a power cut. Each unsynced write is kept, lost or torn, and each
// unsynced change of names is kept or lost, as rng decides. A nil rng loses
// them all. Open files are closed and StopAfter is lifted.
func (d *Disk) Crash(rng *rand.Rand) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, path := range slices.Sorted(maps.Keys(d.folders)) {
		d.folders[path].crash(rng, d.faults.sector)
	}
	d.restart()
}

// Kill is the death of the process: like Crash, but nothing is lost yet.
func (d *Disk) Kill() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.restart()
}

// Wipe empties the disk, closes open files and lifts every fault.
func (d *Disk) Wipe() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.folders, d.faults = map[string]*folder{}, faults{}
	d.restart()
}

func (d *Disk) restart() {
	d.generation++
	d.faults.stopping = false
}

// Clone returns a healthy, fully synced copy of all that can be read now, as a
// backup would. Starting a keeper from it later is a rollback.
func (d *Disk) Clone() *Disk {
	d.mu.Lock()
	defer d.mu.Unlock()
	clone := New()
	for path, original := range d.folders {
		copied := clone.folder(path)
		for name, node := range original.names {
			copied.names[name] = &inode{data: bytes.Clone(node.data), durable: bytes.Clone(node.data)}
		}
		copied.sync()
	}
	return clone
}

// SetFull makes every write that would grow a file stop halfway with ENOSPC.
func (d *Disk) SetFull(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faults.full = full
}

// TearSectors makes a torn write ruin the whole of each sector that it touches, as on a disk
// that cannot finish a sector without power. With a size of 0, it changes only the bytes written.
func (d *Disk) TearSectors(size int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faults.sector = size
}

// SetFailSync makes every Sync fail with EIO. As on Linux, the writes that a
// failed Sync covered stay readable but never become durable.
func (d *Disk) SetFailSync(fail bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faults.failSync = fail
}

// StopAfter lets this many more changes and syncs succeed and fails the rest
// with ErrStopped, so that a following Crash lands in the middle of a call.
func (d *Disk) StopAfter(changes int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.faults.stopping, d.faults.changesLeft = true, changes
}

// change runs one step that alters the disk, unless the machine has stopped.
func (d *Disk) change(step func() error) error {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.faults.stopping {
		if d.faults.changesLeft <= 0 {
			return ErrStopped
		}
		d.faults.changesLeft--
	}
	return step()
}

func (d *Disk) folder(path string) *folder {
	if d.folders[path] == nil {
		d.folders[path] = &folder{names: map[string]*inode{}, durable: map[string]*inode{}}
	}
	return d.folders[path]
}
