// Package wal keeps a replicated log in a folder: its entries, a small state and a snapshot.
//
// The folder holds numbered segments and one checkpoint. A segment is a run of
// batches, each some entries closed by the hard state; a batch counts only if
// it is whole. A segment's header says how much of it has been synced, which
// tells a torn tail (cut) from damage (an error), and whether another segment
// follows. The checkpoint holds the snapshot and the place in the segments from
// which to replay.
//
// The package starts no goroutine. Writes wait for each other; reads never
// wait for the disk work of a write or of another read.
package wal

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// Limits on what a Log stores.
const (
	MaxEntryBytes = 256 << 20
	MaxMetaBytes  = 16 << 10
)

// ErrClosed is the result of writing to a closed Log.
var ErrClosed = errors.New("the log is closed")

// Options sizes a Log. The zero value is right for a keeper.
type Options struct {
	// SegmentBytes is the size past which a new segment starts; 64 MiB if zero.
	SegmentBytes int64
	// CacheBytes bounds the newest entries kept in memory; 64 MiB if zero.
	CacheBytes int64
	// PageBytes is the most that a torn write may ruin around itself, from 64 bytes to 64 KiB; 4 KiB if zero.
	PageBytes int64
}

// Log is a raft.Storage on disk. Entries and snapshots passed to it or
// returned by it are shared and must not be modified.
//
// After a write has failed on the disk, every later write returns that error:
// what the disk holds is unknown until the log is opened again.
type Log struct {
	dir          disk.FS
	segmentBytes int64
	pageBytes    int64

	writing  sync.Mutex // held for a whole write, and guards this group
	segments []*segment // oldest first; the last takes appends
	buffer   []byte
	failure  error

	mu       sync.RWMutex // guards this group; only the holder of writing changes it
	index    index
	state    state
	snapshot *raftpb.Snapshot
}

var _ raft.Storage = (*Log)(nil)

// Open replays the log in a folder of its own, or starts an empty one. All that
// it returns is durable. Damage to synced data is a *disk.CorruptError, and
// a log of another format is a *disk.VersionError.
func Open(dir disk.FS, options Options) (*Log, error) {
	l := &Log{
		dir:          dir,
		segmentBytes: cmp.Or(options.SegmentBytes, 64<<20),
		pageBytes:    cmp.Or(options.PageBytes, 4<<10),
		index:        index{cacheLimit: cmp.Or(options.CacheBytes, 64<<20)},
		snapshot:     raftpb.EnsureSnapshot(nil),
	}
	if err := l.replay(); err != nil {
		return nil, errors.Join(fmt.Errorf("open the log: %w", err), l.Close())
	}
	return l, nil
}

// Close releases the files. It does not sync.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	var err error
	for _, s := range l.segments {
		err = errors.Join(err, s.file.Close())
	}
	l.segments, l.failure = nil, ErrClosed
	return err
}
