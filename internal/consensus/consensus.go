// Package consensus is the seam between a keeper and its replicated log: what the log gives the
// keeper, and what it needs of it. It knows nothing of claims.
package consensus

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// TickInterval is how often a node's Tick must be called. Timeouts count
// ticks, not time, so a keeper that was stalled does not blame the others.
const TickInterval = 50 * time.Millisecond

// TicksASecond is the number of ticks in a second.
const TicksASecond = int64(time.Second / TickInterval)

// MaxMembers is the most keepers that a record may have.
const MaxMembers = 64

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
	ErrOldDisk   = errors.New("this keeper's disk is an old copy: it ends before a change of keepers that this keeper has known")
)

// ErrNotFilled means that a log has been given no snapshot yet, not even the first.
var ErrNotFilled = errors.New("the other keepers have not filled it yet")

// Config is what a replicated log needs to run in a keeper.
type Config struct {
	ID uint64
	// Members are the keepers named outside the data folder. The log decides
	// who votes; these only serve a keeper whose disk may be old or empty.
	Members []uint64
	Keys    Keys
	// FoundedOnRaft is set if the network's genesis has rules 6 or earlier.
	FoundedOnRaft bool
	// RaftHasEnded, if set, reports whether the Machine's state has later rules than those. It is called from the same goroutine as Apply.
	RaftHasEnded func() bool
	// Log is not to be written by anyone else while it runs.
	Log     *wal.Log
	Machine Machine
	// Data is the folder for the log's small files.
	Data disk.FS
	// Floor holds the latest roster that this keeper has known. It must lie outside the data folder, and be of this network alone.
	Floor File
	// ReadAhead, if set, does the part of the Machine's work on an entry that need not wait
	// for earlier ones. It runs beside Apply and Restore, and on several entries at once.
	ReadAhead func(Entry) any
	// CheckAhead, if set, is given other keepers' proposals while the log stalls, several at once. It may do what saves work if they are committed.
	CheckAhead func(data []byte)
	// CheckProposal, if set, refuses data that the Machine could not bear to read. A message that holds such data is dropped.
	CheckProposal func(data []byte) error
	// Send carries a message to another keeper's Deliver, or drops it. It
	// must not block. It may keep data, but not modify it.
	Send func(to uint64, data []byte, urgent bool)
	// Busy, if set, reports whether much that is not urgent has yet to reach a keeper. It must not block.
	Busy func(to uint64) bool
	// Thin, if set, reports whether the links to most keepers have lately been too thin for what was sent. It must not block.
	Thin func() bool
	// ProofsStalled, if set, reports whether too few keepers answer for this one to store a proof. It must not block.
	ProofsStalled func() bool
	// LaterVoters, if set, gives those of a roster that the operator has signed and the Machine has yet to reach, or nil. It must not block.
	LaterVoters func() []uint64
	// Forkers are known to have signed two histories. OnFork, if set, is told of another, with the proof. It must not block.
	Forkers []uint64
	OnFork  func(keeper uint64, proof string)
	// Clock is the wall clock; time.Now if nil.
	Clock  func() time.Time
	Logger *slog.Logger
}

// Entry is a committed proposal.
type Entry struct {
	// Index rises from entry to entry, with gaps.
	Index uint64
	// Stamp is record time in Unix milliseconds. It never goes back.
	Stamp int64
	// Data is never empty. It may be kept, but not modified.
	Data []byte
	// EndsBlock is set on the last entry of a block. All keepers have the same blocks. Raft has none.
	EndsBlock bool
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
	// OverRation is true while the keeper must take no more posts, or the others would drop its proposals.
	OverRation bool
	// ThinLinks is what Config.Thin last said.
	ThinLinks bool
	// PleadedAt is the record time since which this keeper has waited for another's proposal that the leader has left out, or zero.
	PleadedAt int64
	Disk      DiskEnd
	// Waiting says what the record waits for, and is empty when all is well.
	Waiting string
}

// DiskEnd is how far a keeper's disk reaches. It is zero for an empty one.
type DiskEnd struct {
	// Index and Term are those of the last entry.
	Index, Term uint64
	// Stamp is no earlier than any on the disk.
	Stamp int64
}

// Members says who is to keep the record. Both lists are sorted.
type Members struct {
	Voters []uint64
	// Joining are to be filled, and get no vote. One that has a vote keeps it.
	Joining []uint64
}

// All returns both lists as one, sorted.
func (m Members) All() []uint64 {
	return slices.Sorted(slices.Values(slices.Concat(m.Voters, m.Joining)))
}

// ReachedIn reports whether a status shows these members.
func (m Members) ReachedIn(s Status) bool {
	lacksVote := func(id uint64) bool { return !slices.Contains(s.Members, id) }
	return slices.Equal(m.All(), Members{s.Members, s.Joining}.All()) && !slices.ContainsFunc(m.Voters, lacksVote)
}

// Keys signs for one keeper, and checks what the others have signed. Its methods must not block.
type Keys interface {
	// Sign returns a signature of 64 bytes that holds in this network only.
	Sign(statement []byte) []byte
	// Verify is false for a keeper whose key is not known.
	Verify(keeper uint64, statement, signature []byte) bool
}
