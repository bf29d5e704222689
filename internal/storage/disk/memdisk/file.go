package memdisk

import (
	"bytes"
	"io/fs"
	"math/rand/v2"
	"syscall"
)

// inode holds the content that is visible, the content that is durable, and
// the edits between the two.
type inode struct {
	data, durable []byte
	unsynced      []edit
}

// edit is a write of data at offset, or a truncation to offset.
type edit struct {
	offset   int
	data     []byte
	truncate bool
}

func (e edit) apply(content []byte) []byte {
	end := e.offset + len(e.data)
	if end > len(content) {
		content = append(content, make([]byte, end-len(content))...)
	}
	if e.truncate {
		return content[:end]
	}
	copy(content[e.offset:], e.data)
	return content
}

// tear returns the part of a write that reached the disk: a start, or any
// middle part, which leaves a hole before it.
func (e edit) tear(rng *rand.Rand) edit {
	e.data = e.data[:rng.IntN(len(e.data)+1)]
	if rng.IntN(2) == 0 {
		skip := rng.IntN(len(e.data) + 1)
		e.offset, e.data = e.offset+skip, e.data[skip:]
	}
	return e
}

// garble returns a write of noise over all that a file has in the sectors that e touches.
func (e edit) garble(rng *rand.Rand, sector, fileSize int) edit {
	from := e.offset / sector * sector
	end := e.offset + len(e.data)
	to := min((end+sector-1)/sector*sector, max(end, fileSize))
	return edit{offset: from, data: bytes.Repeat([]byte{byte(rng.Uint32())}, to-from)}
}

func (n *inode) record(e edit) {
	n.data = e.apply(n.data)
	n.unsynced = append(n.unsynced, e)
}

func (n *inode) crash(rng *rand.Rand, sector int) {
	if rng == nil {
		n.unsynced = nil
	}
	for _, e := range n.unsynced {
		switch rng.IntN(4) {
		case 0: // lost
		case 1:
			torn := e.tear(rng)
			if sector > 0 && !e.truncate {
				torn = e.garble(rng, sector, len(n.durable))
			}
			n.durable = torn.apply(n.durable)
		default:
			n.durable = e.apply(n.durable)
		}
	}
	n.data, n.unsynced = bytes.Clone(n.durable), nil
}

type file struct {
	disk       *Disk
	path       string
	node       *inode
	writable   bool
	closed     bool
	generation int
}

func (f *file) usable(op string) error {
	if f.closed || f.generation != f.disk.generation {
		return f.fail(op, fs.ErrClosed)
	}
	return nil
}

func (f *file) fail(op string, err error) error {
	return &fs.PathError{Op: op, Path: f.path, Err: err}
}

func (f *file) change(op string, step func() error) error {
	return f.disk.change(func() error {
		if err := f.usable(op); err != nil {
			return err
		}
		if !f.writable {
			return f.fail(op, syscall.EBADF)
		}
		return step()
	})
}

func (f *file) ReadAt(p []byte, offset int64) (int, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if err := f.usable("read"); err != nil {
		return 0, err
	}
	return bytes.NewReader(f.node.data).ReadAt(p, offset)
}

func (f *file) Size() (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	return int64(len(f.node.data)), f.usable("stat")
}

func (f *file) WriteAt(p []byte, offset int64) (written int, err error) {
	err = f.change("write", func() (short error) {
		if f.disk.faults.full && int(offset)+len(p) > len(f.node.data) {
			p, short = p[:len(p)/2], f.fail("write", syscall.ENOSPC)
		}
		f.node.record(edit{offset: int(offset), data: bytes.Clone(p)})
		written = len(p)
		return short
	})
	return written, err
}

func (f *file) Truncate(size int64) error {
	return f.change("truncate", func() error {
		f.node.record(edit{offset: int(size), truncate: true})
		return nil
	})
}

func (f *file) Sync() error {
	return f.change("sync", func() error {
		unsynced := f.node.unsynced
		f.node.unsynced = nil
		if f.disk.faults.failSync {
			return f.fail("sync", syscall.EIO)
		}
		for _, e := range unsynced {
			f.node.durable = e.apply(f.node.durable)
		}
		return nil
	})
}

func (f *file) Close() error {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	err := f.usable("close")
	f.closed = true
	return err
}

func (*file) Release(int64, int64) {}

func (*file) Reload() {}
