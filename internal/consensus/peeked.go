package consensus

import (
	"io"
	"iter"
)

// Peeked is a log, which a keeper may be using, as it was at one moment. Close releases its files.
type Peeked struct {
	// State is the Machine's last stored state. It is empty until the first compaction.
	State []byte
	// Commit is the last entry that the disk knows to be committed. The last few after it may be committed too.
	Commit uint64
	// CommitKnowing is Commit, given that some keeper has a commit index in a term.
	CommitKnowing func(term, commit uint64) uint64
	// LastIndex and LastTerm are those of the last entry on the disk.
	LastIndex, LastTerm uint64
	// Entries yields the proposals from one index to another, inclusive.
	Entries func(from, to uint64) iter.Seq2[Entry, error]
	io.Closer
}
