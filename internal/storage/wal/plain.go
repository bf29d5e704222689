package wal

import "go.etcd.io/raft/v3/raftpb"

// These calls serve a record that has no terms: its entries and its snapshot are plain bytes,
// and all else that it must remember is in the meta blob.

// Write stores entries from an index onwards, in place of any there and after, together with the meta blob.
// A crash keeps all of a call or none, and never a call without those before it. It is durable only after Sync.
func (l *Log) Write(first uint64, data [][]byte, meta []byte) error {
	if err := checkMeta(meta); err != nil {
		return err
	}
	entries := make([]*raftpb.Entry, len(data))
	for i := range data {
		entries[i] = &raftpb.Entry{Index: new(first + uint64(i)), Data: data[i]}
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.append(entries, state{meta: string(meta)})
}

// Read is Entries for what Write stored.
func (l *Log) Read(lo, hi, maxSize uint64) ([][]byte, error) {
	entries, err := l.Entries(lo, hi, maxSize)
	data := make([][]byte, len(entries))
	for i, e := range entries {
		data[i] = e.GetData()
	}
	return data, err
}

// Restart is Install for a plain snapshot, and stores the meta blob in the same step.
func (l *Log) Restart(index uint64, snapshot, meta []byte) error {
	if err := checkMeta(meta); err != nil {
		return err
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.install(plainSnapshot(index, snapshot), state{meta: string(meta)})
}

// Discard is Compact for a plain snapshot.
func (l *Log) Discard(index uint64, snapshot []byte, through uint64) error {
	return l.Compact(plainSnapshot(index, snapshot), through)
}

// SnapshotData returns the latest snapshot's bytes, or nil.
func (l *Log) SnapshotData() []byte {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.snapshot.GetData()
}

func plainSnapshot(index uint64, data []byte) *raftpb.Snapshot {
	return &raftpb.Snapshot{Data: data, Metadata: &raftpb.SnapshotMetadata{Index: &index}}
}
