package replica

import (
	"errors"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// ErrNotFilled means that a log has been given no snapshot yet, not even the first.
var ErrNotFilled = errors.New("the other keepers have not filled it yet")

// PeekState returns the Machine's last stored state from a log that a keeper
// may be using. It is empty until the first compaction.
func PeekState(log disk.FS) ([]byte, error) {
	snapshot, err := wal.PeekSnapshot(log)
	if err != nil {
		return nil, err
	}
	if snapshot == nil {
		return nil, ErrNotFilled
	}
	_, state, err := decodeSnapshot(snapshot.GetData())
	return state, err
}

// PeekAlone reports whether a log has had one member and no change since its snapshot.
// No other keeper can then have gone on without that one.
func PeekAlone(dir disk.FS, member uint64) (bool, error) {
	const bytesAtOnce = 4 << 20
	log, err := wal.Peek(dir)
	if err != nil {
		return false, err
	}
	defer log.Close()
	snapshot, err := log.Snapshot()
	members := snapshot.GetMetadata().GetConfState()
	if err != nil || !slices.Equal(slices.Concat(members.GetVoters(), members.GetVotersOutgoing(), members.GetLearners()), []uint64{member}) {
		return false, err
	}
	last, err := log.LastIndex()
	for next := snapshot.GetMetadata().GetIndex() + 1; next <= last && err == nil; {
		var entries []*pb.Entry
		entries, err = log.Entries(next, last+1, bytesAtOnce)
		if slices.ContainsFunc(entries, func(e *pb.Entry) bool { return e.GetType() == pb.EntryConfChangeV2 }) {
			return false, nil
		}
		next += uint64(len(entries))
	}
	return err == nil, err
}
