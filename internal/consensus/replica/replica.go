// Package replica is the replicated log. It knows nothing of claims.
//
// It wraps etcd/raft and adds what Raft assumes away: a keeper may return
// with an old or empty disk (recovery.go), and its clock may be wrong
// (clock.go). It also tells when a keeper that still answers gets nothing done
// (progress.go) or cannot reach the others (reach.go).
//
// One keeper may also be faulty in any way, so the others check what it sends: its shape (shape.go),
// its term (terms.go), a leader's election and commits (follow.go), entries (chain.go, appends.go),
// stamps (ceiling.go), volume (ration.go), reads (confirm.go) and snapshots (cosign.go). They take up each other's proposals that it
// leaves out (pleas.go), depose such a leader (depose.go), and halt if it has had two histories committed (forks.go).
//
// A [Node] holds all the logic and has no goroutine, clock or socket, so it
// runs unchanged in a simulation. A [Runner] drives one in a real process.
package replica

import (
	"context"
	"errors"
)

// MaxProposal is the size of the largest proposal, in bytes.
const MaxProposal = 8 << 20

// Errors after which the caller may try again, here or at another keeper.
var (
	ErrNoLeader   = errors.New("the keepers have no leader")
	ErrNoQuorum   = errors.New("no quorum of keepers answered")
	ErrRecovering = errors.New("this keeper is catching up")
	ErrOverloaded = errors.New("too many proposals are waiting")
	ErrStopped    = errors.New("this keeper has stopped")
)

// Errors that trying again does not cure.
var (
	ErrTooLarge  = errors.New("a proposal may have at most 8 MiB")
	ErrEmptyDisk = errors.New("this keeper's disk holds no whole record to vouch for")
)

// Entry is a committed proposal.
type Entry struct {
	// Index rises from entry to entry, with gaps.
	Index uint64
	// Stamp is record time in Unix milliseconds. It never goes back.
	Stamp int64
	// Data is never empty. It may be kept, but not modified.
	Data []byte
	// Read is what Config.ReadAhead made of the entry, or nil.
	Read any
}

// Machine is the state that the log builds.
type Machine interface {
	// Apply is called for each entry after the last snapshot, in order and
	// from one goroutine. An error halts the keeper.
	Apply(Entry) error
	// Restore replaces the state with a snapshot, at start or after a
	// transfer, from the same goroutine as Apply. An error halts the keeper.
	Restore(index uint64, snapshot []byte) error
	// Prepare fetches whatever a snapshot from another keeper refers to,
	// before the snapshot is accepted. It runs beside Apply and may take
	// minutes. After an error the transfer is tried again.
	Prepare(ctx context.Context, from uint64, snapshot []byte) error
	// Members returns who is to keep the record, by the state alone. The log's members
	// change only towards them. It is called after each entry, from the same goroutine as Apply.
	Members() Members
	// Useful returns how many bytes of the last entry the state needed. No keeper may be able to
	// make up such bytes without bound. It is called after each Apply, from the same goroutine.
	Useful() int
}

// Status is one keeper's view of the record.
type Status struct {
	ID uint64
	// Leader is zero when none is known.
	Leader  uint64
	Term    uint64
	Commit  uint64
	Applied uint64
	// Members are the keepers that vote, and Joining those that are being
	// filled before they do. Both are sorted.
	Members []uint64
	Joining []uint64
	// Live are the members heard from in the last second, this one included.
	Live []uint64
	// Working are the live members that have caught up, do not lag and have sound links.
	Working []uint64
	// Faulty are the members that this keeper has seen sign two histories.
	Faulty []uint64
	// Deposed are the members that it has left as leader in the last ten minutes, on two keepers' complaints.
	Deposed []uint64
	// Recovering is true from a start until the keeper has caught up.
	Recovering bool
	// Lagging is true while the keeper does not keep up with the others, applies nothing at all,
	// or cannot get posts or proofs to them as another can. Its clients are then better off elsewhere.
	Lagging bool
	// PleadedAt is the record time since which this keeper has waited for another's proposal that the leader has left out, or zero.
	PleadedAt int64
	Disk      DiskEnd
	// Waiting says what the record waits for, and is empty when all is well.
	Waiting string
}
