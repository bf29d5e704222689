package replica

import (
	"iter"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// StateOf returns the Machine's state in a stored snapshot.
func StateOf(snapshot []byte) ([]byte, error) {
	body, err := decodeSnapshot(snapshot)
	return body.state, err
}

// Peek describes a log that wal.Peek has opened.
func Peek(log *wal.Log) (*consensus.Peeked, error) {
	hard, _, _ := log.InitialState() // none of these calls can fail
	last, _ := log.LastIndex()
	lastTerm, _ := log.Term(last)
	state, err := StateOf(log.SnapshotData())
	p := &consensus.Peeked{State: state, Commit: hard.GetCommit(), LastIndex: last, IsRafts: true, Closer: log}
	p.Rank = func() (consensus.Rank, error) { return consensus.Rank{Term: lastTerm, Index: last}, nil }
	p.Entries = func(from, to uint64) iter.Seq2[consensus.Entry, error] { return Entries(log, from, to) }
	// An entry of that very term is its leader's, and so are all before it.
	p.CommitKnowing = func(term, commit uint64) uint64 {
		index := min(commit, last)
		if held, err := log.Term(index); err == nil && held == term {
			return max(index, p.Commit)
		}
		return p.Commit
	}
	return p, err
}
