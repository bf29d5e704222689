package wal

import (
	"errors"
	"io"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/storage/disk"
)

// Empty reports whether the log holds no state, meta, snapshot or entry.
func (l *Log) Empty() bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.state == state{} && l.index.last() == 0 && len(l.snapshot.GetMetadata().GetConfState().GetVoters()) == 0
}

// Meta returns the blob last given to SetMeta.
func (l *Log) Meta() []byte {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return []byte(l.state.meta)
}

// InitialState returns the current hard state and the snapshot's members.
func (l *Log) InitialState() (*raftpb.HardState, *raftpb.ConfState, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	hard := &raftpb.HardState{Term: new(l.state.term), Vote: new(l.state.vote), Commit: new(l.state.commit)}
	return hard, l.snapshot.GetMetadata().GetConfState(), nil
}

// Snapshot returns the latest snapshot, which has index zero if there is none.
func (l *Log) Snapshot() (*raftpb.Snapshot, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return &raftpb.Snapshot{Metadata: l.snapshot.GetMetadata(), Data: l.snapshot.GetData()}, nil
}

// FirstIndex returns the index after the last entry discarded. It never fails.
func (l *Log) FirstIndex() (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.index.base + 1, nil
}

// LastIndex returns the index of the last entry, synced or not. It never fails.
func (l *Log) LastIndex() (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.index.last(), nil
}

// Term returns the term of an entry from FirstIndex-1 to LastIndex.
func (l *Log) Term(i uint64) (uint64, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case i < l.index.base:
		return 0, raft.ErrCompacted
	case i > l.index.last():
		return 0, raft.ErrUnavailable
	}
	return l.index.term(i), nil
}

// Entries returns the entries in [lo, hi): the first, and as many more as fit
// in maxSize bytes as stored. A damaged entry is a *disk.CorruptError.
func (l *Log) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	places, err := l.locate(lo, hi, maxSize)
	if err != nil {
		return nil, err
	}
	entries := make([]*raftpb.Entry, len(places))
	for i, p := range places {
		if entries[i], err = l.load(lo+uint64(i), p); err == nil {
			continue
		}
		// A compaction may have closed the segment since it was located.
		if first, _ := l.FirstIndex(); lo < first {
			return nil, raft.ErrCompacted
		}
		return nil, err
	}
	return entries, nil
}

func (l *Log) locate(lo, hi, maxSize uint64) ([]place, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	switch {
	case lo <= l.index.base:
		return nil, raft.ErrCompacted
	case lo > hi || hi-1 > l.index.last():
		return nil, raft.ErrUnavailable
	}
	var places []place
	var size uint64
	for _, p := range l.index.places[lo-l.index.base-1 : hi-l.index.base-1] {
		if size += uint64(p.size); size > maxSize && len(places) > 0 {
			break
		}
		places = append(places, p)
	}
	return places, nil
}

func (l *Log) load(i uint64, p place) (*raftpb.Entry, error) {
	if p.cached != nil {
		return p.cached, nil
	}
	raw := make([]byte, p.size)
	if _, err := p.segment.file.ReadAt(raw, p.offset); err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	r, err := decodeRecord(raw)
	if err != nil || r.kind != kindEntry || r.ints[0] != i || r.ints[1] != p.term {
		return nil, disk.Corrupt(l.dir, segmentName(p.segment.number), "entry %d at offset %d fails its checksum", i, p.offset)
	}
	return r.entry(), nil
}
