package wal

import (
	"errors"
	"fmt"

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

// peekTries is how often Peek starts over. A log that rolls or is compacted while it is being opened looks damaged.
const peekTries = 4

// Peek returns a log that another process may be using, as it is now. It must only be read.
func Peek(dir disk.FS) (l *Log, err error) {
	for range peekTries {
		l = &Log{dir: readOnly{dir}, snapshot: raftpb.EnsureSnapshot(nil)}
		var names []string
		names, err = dir.List()
		if err == nil {
			_, err = l.scan(names)
		}
		if err == nil {
			return l, nil
		}
		err = errors.Join(err, l.Close())
	}
	return nil, fmt.Errorf("read the log: %w", err)
}

// readOnly is a folder whose files open only for reading.
type readOnly struct{ disk.FS }

func (r readOnly) Edit(name string) (disk.File, error) { return r.Open(name) }
