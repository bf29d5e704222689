package memdisk

import (
	"errors"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"syscall"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// folder holds the names that are visible, those that are durable, and the
// changes between the two.
type folder struct {
	names, durable map[string]*inode
	unsynced       []move
}

// move is a creation if from is empty, and a removal if to is.
type move struct {
	from, to string
	node     *inode
}

func (m move) apply(names map[string]*inode) {
	delete(names, m.from)
	if m.to != "" {
		names[m.to] = m.node
	}
}

func (f *folder) record(m move) {
	m.apply(f.names)
	f.unsynced = append(f.unsynced, m)
}

func (f *folder) sync() {
	f.durable, f.unsynced = maps.Clone(f.names), nil
}

func (f *folder) crash(rng *rand.Rand, sector int) {
	for _, m := range f.unsynced {
		if rng != nil && rng.IntN(2) == 0 {
			m.apply(f.durable)
		}
	}
	f.names, f.unsynced = maps.Clone(f.durable), nil
	for _, name := range slices.Sorted(maps.Keys(f.names)) {
		f.names[name].crash(rng, sector)
	}
}

// view is a folder as a disk.FS. It outlives crashes and wipes.
type view struct {
	disk *Disk
	path string
}

func (v view) Path(name string) string { return v.path + "/" + name }

func (view) Space() (disk.Space, error) { return disk.Space{}, errors.ErrUnsupported }

func (v view) Sub(name string) (disk.FS, error) { return view{v.disk, v.Path(name)}, nil }

func (v view) Create(name string) (disk.File, error) {
	err := v.disk.change(func() error {
		f := v.disk.folder(v.path)
		if node := f.names[name]; node != nil {
			node.record(edit{truncate: true})
		} else {
			f.record(move{to: name, node: &inode{}})
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return v.Edit(name)
}

func (v view) Open(name string) (disk.File, error) { return v.open(name, false) }

func (v view) Edit(name string) (disk.File, error) { return v.open(name, true) }

func (v view) open(name string, writable bool) (disk.File, error) {
	v.disk.mu.Lock()
	defer v.disk.mu.Unlock()
	node := v.disk.folder(v.path).names[name]
	if node == nil {
		return nil, &fs.PathError{Op: "open", Path: v.Path(name), Err: fs.ErrNotExist}
	}
	return &file{disk: v.disk, path: v.Path(name), node: node, writable: writable, generation: v.disk.generation}, nil
}

func (v view) Remove(name string) error { return v.Rename(name, "") }

func (v view) Rename(from, to string) error {
	return v.disk.change(func() error {
		f := v.disk.folder(v.path)
		if f.names[from] == nil {
			return &fs.PathError{Op: "move", Path: v.Path(from), Err: fs.ErrNotExist}
		}
		f.record(move{from: from, to: to, node: f.names[from]})
		return nil
	})
}

func (v view) List() ([]string, error) {
	v.disk.mu.Lock()
	defer v.disk.mu.Unlock()
	return slices.Sorted(maps.Keys(v.disk.folder(v.path).names)), nil
}

func (v view) Sync() error {
	return v.disk.change(func() error {
		if v.disk.faults.failSync {
			return &fs.PathError{Op: "sync", Path: v.path, Err: syscall.EIO}
		}
		v.disk.folder(v.path).sync()
		return nil
	})
}
