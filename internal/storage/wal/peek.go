package wal

import (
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
