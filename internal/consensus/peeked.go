package consensus

import (
	"io"
	"iter"
	"slices"
)

// Rank orders the disks of one record, whichever engine wrote them. Among a majority, the highest has every committed entry.
type Rank struct {
	// Generation is 0 under Raft.
	Generation uint64
	// LockView and LockIndex are those of the lock, if the disk holds its chain. Raft has none.
	LockView, LockIndex uint64
	// Term is the view, or that of Raft's last entry. Index is the last entry's.
	Term, Index uint64
}

// Above reports whether a rank is higher than another.
func (r Rank) Above(other Rank) bool { return slices.Compare(r.inOrder(), other.inOrder()) > 0 }

func (r Rank) inOrder() []uint64 {
	return []uint64{r.Generation, r.LockView, r.LockIndex, r.Term, r.Index}
}

// Peeked is a log, which a keeper may be using, as it was at one moment. Close releases its files.
type Peeked struct {
	// State is the Machine's last stored state. It is empty until the first compaction.
	State []byte
	// Commit is the last entry that the disk knows to be committed. The last few after it may be committed too.
	Commit uint64
	// CommitKnowing is Commit, given that some keeper has a commit index in a term.
	CommitKnowing func(term, commit uint64) uint64
	// LastIndex is that of the last entry on the disk.
	LastIndex uint64
	// IsRafts is set for a log of Raft, whose last entries may be void.
	IsRafts bool
	// Rank may read the whole log.
	Rank func() (Rank, error)
	// Entries yields the proposals from one index to another, inclusive.
	Entries func(from, to uint64) iter.Seq2[Entry, error]
	io.Closer
}
