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

// ReplaceState puts another state in a stopped keeper's snapshot. It is for rigs that make up a history.
func ReplaceState(log *wal.Log, state []byte) error {
	s, err := readSnapshot(log)
	if err != nil {
		return err
	}
	s.State = state
	return log.Discard(s.At.Index, encodeAs(formatSnapshot, s), s.At.Index)
}

// Peek describes a log that wal.Peek has opened.
func Peek(log *wal.Log) (*consensus.Peeked, error) {
	stored, ofMeta := ReadMeta(log)
	state, err := StateOf(log.SnapshotData())
	err = errors.Join(err, ofMeta)
	s := &stored.State
	last, _ := log.LastIndex() // it cannot fail
	p := &consensus.Peeked{State: state, Commit: stored.Committed, LastIndex: last, Closer: log}
	p.Rank = func() (consensus.Rank, error) { return rankOf(log, s) }
	p.Entries = func(from, to uint64) iter.Seq2[consensus.Entry, error] { return Entries(log, from, to) }
	// The disk holds a lock of the first round, and one of that very view is on the chain of every commit up to then.
	p.CommitKnowing = func(term, commit uint64) uint64 {
		if lock := s.LockHead(); term == termOf(s) && lock.View == s.View && s.Lock[0].Kind == voting.Stored {
			return max(min(commit, lock.Index), p.Commit)
		}
		return p.Commit
	}
	return p, err
}

// rankOf ranks a disk by its lock, since a quorum locked each commit. But a commit becomes the lock before its chain is fetched.
func rankOf(log *wal.Log, s *voting.State) (consensus.Rank, error) {
	last, _ := log.LastIndex() // it cannot fail
	rank, lock := consensus.Rank{Generation: s.Generation.Number, Term: s.View, Index: last}, s.LockHead()
	snapshot, err := readSnapshot(log)
	if err != nil {
		return rank, err
	}
	at := snapshot.At
	err = readEntries(log, at.Index+1, min(last, lock.Index), func(_ uint64, e storedEntry) bool {
		at = NewItem(e.Kind, e.Data).Link(e.Stamp, e.EndsBlock).After(at)
		return true
	})
	if at == lock.Point || at.Index > lock.Index {
		rank.LockView, rank.LockIndex = lock.View, lock.Index
	}
	return rank, err
}
