package consensus

import (
	"crypto/sha256"

	"kestrelgrid.example/assay/internal/consensus/recordtime"
)

// Bequest is what a keeper's Raft leaves to the engine that succeeds it, as of one moment.
type Bequest struct {
	// Whole is set if the disk has held the whole record.
	Whole bool
	Disk  DiskEnd
	// Sure is set if no earlier run of this keeper can have signed a vote that its disk has forgotten:
	// this run rejoined before Raft's log ended, or an operator has vouched for the disk.
	Sure bool
	// Voters are those that the disk knows of.
	Voters []uint64
	// Forkers have signed two histories.
	Forkers []uint64
	// Busy is set while the Machine works on committed entries, or on storing the last of all.
	Busy bool
	Time recordtime.Knowledge
	// Origin is nil until the Machine has stored its state at the end of Raft's log.
	Origin *Origin
}

// Origin is the end of Raft's log. It is the same on all keepers.
type Origin struct {
	// Index, Hash and Stamp are those of the last entry.
	Index uint64
	Hash  [sha256.Size]byte
	Stamp int64
	// Roster has the voters after that entry, sorted, and State is the Machine's.
	Roster []uint64
	State  []byte
}
