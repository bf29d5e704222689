//go:build linux

package main

import (
	"context"
	"encoding/binary"

	"github.com/cockroachdb/pebble/v2"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/experiments/storage/gauge"
	"kestrelgrid.example/assay/experiments/storage/lsm"
	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// store is the part of Raft's storage that costs time.
type store interface {
	save(hard *raftpb.HardState, entries []*raftpb.Entry)
	readAll(last uint64) (dataBytes int)
	compact(last uint64)
	close()
}

type segments struct{ *wal.Log }

func openSegments(dir string) store {
	return segments{gauge.Must(wal.Open(gauge.Must(disk.OS(dir)), wal.Options{}))}
}

func (s segments) save(hard *raftpb.HardState, entries []*raftpb.Entry) {
	gauge.Check(s.Append(hard, entries))
	gauge.Check(s.Sync())
}

func (s segments) readAll(last uint64) (dataBytes int) {
	for next := uint64(1); next <= last; {
		for _, e := range gauge.Must(s.Entries(next, last+1, 1<<20)) {
			next, dataBytes = next+1, dataBytes+len(e.GetData())
		}
	}
	return dataBytes
}

func (s segments) compact(last uint64) {
	gauge.Check(s.Compact(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &last, Term: new(uint64(1))}}, last))
}

func (s segments) close() { gauge.Check(s.Close()) }

// keyed holds entry i under key i, and the hard state under key 0.
type keyed struct{ *pebble.DB }

func openPebble(dir string, blobs bool) store { return keyed{lsm.Open(dir, blobs)} }

func key(i uint64) []byte { return binary.BigEndian.AppendUint64(nil, i) }

func (s keyed) save(hard *raftpb.HardState, entries []*raftpb.Entry) {
	batch := s.NewBatch()
	defer batch.Close()
	put := func(i uint64, m proto.Message) {
		op := batch.SetDeferred(8, proto.Size(m))
		copy(op.Key, key(i))
		gauge.Must(proto.MarshalOptions{}.MarshalAppend(op.Value[:0], m))
		gauge.Check(op.Finish())
	}
	for _, e := range entries {
		put(e.GetIndex(), e)
	}
	put(0, hard)
	gauge.Check(batch.Commit(pebble.Sync))
}

func (s keyed) readAll(last uint64) (dataBytes int) {
	rows := gauge.Must(s.NewIter(&pebble.IterOptions{LowerBound: key(1), UpperBound: key(last + 1)}))
	for rows.First(); rows.Valid(); rows.Next() {
		var e raftpb.Entry
		gauge.Check(proto.Unmarshal(gauge.Must(rows.ValueAndErr()), &e))
		dataBytes += len(e.GetData())
	}
	gauge.Check(rows.Close())
	return dataBytes
}

func (s keyed) compact(last uint64) {
	gauge.Check(s.DeleteRange(key(1), key(last+1), pebble.Sync))
	gauge.Check(s.Compact(context.Background(), key(1), key(last+1), true))
}

func (s keyed) close() { gauge.Check(s.Close()) }
