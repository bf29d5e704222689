package wal

import (
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// PeekSnapshot returns the snapshot of a log that another process may be using, or nil if it has none.
func PeekSnapshot(dir disk.FS) (*raftpb.Snapshot, error) {
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	c, err := (&Log{dir: dir}).readCheckpoint(names)
	return c.snapshot, err
}

// Peek opens a log for reading, and mends nothing. It may fail while another process changes the log.
func Peek(dir disk.FS) (*Log, error) {
	names, err := dir.List()
	if err != nil {
		return nil, err
	}
	l := &Log{dir: readOnly{dir}, snapshot: raftpb.EnsureSnapshot(nil)}
	if _, err := l.readAll(names); err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return l, nil
}

// readOnly lets segments be opened on a disk that cannot be written.
type readOnly struct{ disk.FS }

func (r readOnly) Edit(name string) (disk.File, error) { return r.Open(name) }
