package engine

import (
	"errors"
	"iter"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// Wrote reports whether a log's snapshot is this engine's. An empty log has none.
func Wrote(snapshot []byte) bool { return len(snapshot) > 0 && snapshot[0] == formatSnapshot }

// StateOf returns the Machine's state in a stored snapshot.
func StateOf(snapshot []byte) ([]byte, error) {
	var s Snapshot
	err := decodeAs(formatSnapshot, snapshot, &s)
	return s.State, err
}

// Peek describes a log that wal.Peek has opened.
func Peek(log *wal.Log) (*consensus.Peeked, error) {
	var stored meta
	state, err := StateOf(log.SnapshotData())
	err = errors.Join(err, decodeAs(formatMeta, log.Meta(), &stored))
	s := &stored.State
	last, _ := log.LastIndex() // it cannot fail
	p := &consensus.Peeked{State: state, Commit: stored.Committed, LastIndex: last, LastTerm: termOf(s), Closer: log}
	p.Entries = func(from, to uint64) iter.Seq2[consensus.Entry, error] { return Entries(log, from, to) }
	// The disk holds a lock of the first round, and one of that very view is on the chain of every commit up to then.
	p.CommitKnowing = func(term, commit uint64) uint64 {
		if lock := s.LockHead(); term == p.LastTerm && lock.View == s.View && s.Lock[0].Kind == voting.Stored {
			return max(min(commit, lock.Index), p.Commit)
		}
		return p.Commit
	}
	return p, err
}
