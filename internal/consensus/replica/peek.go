package replica

import (
	"errors"
	"iter"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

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
	body, err := decodeSnapshot(snapshot.GetData())
	return body.state, err
}

// Peeked is a log as it was at one moment.
type Peeked struct {
	// State is as PeekState gives it.
	State []byte
	// Commit is the last entry that the disk knows to be committed. The last few after it may be committed too.
	Commit uint64
	// LastIndex and LastTerm are those of the last entry on the disk.
	LastIndex, LastTerm uint64
	log                 *wal.Log
}

// Peek opens a log that a keeper may be using, and changes nothing in it.
func Peek(dir disk.FS) (*Peeked, error) {
	log, err := wal.Peek(dir)
	if err != nil {
		return nil, err
	}
	hard, _, _ := log.InitialState() // none of these calls can fail
	last, _ := log.LastIndex()
	lastTerm, _ := log.Term(last)
	snapshot, _ := log.Snapshot()
	body, err := decodeSnapshot(snapshot.GetData())
	if err != nil {
		return nil, errors.Join(err, log.Close())
	}
	return &Peeked{State: body.state, Commit: hard.GetCommit(), LastIndex: last, LastTerm: lastTerm, log: log}, nil
}

// CommitKnowing is Commit, given that some keeper has a commit index in a term. An entry of that very term is its leader's, and so are all before it.
func (p *Peeked) CommitKnowing(term, commit uint64) uint64 {
	index := min(commit, p.LastIndex)
	if held, err := p.log.Term(index); err == nil && held == term {
		return max(index, p.Commit)
	}
	return p.Commit
}

// Entries yields the proposals from one index to another, inclusive.
func (p *Peeked) Entries(from, to uint64) iter.Seq2[Entry, error] { return Entries(p.log, from, to) }

// Close releases the log's files.
func (p *Peeked) Close() error { return p.log.Close() }
