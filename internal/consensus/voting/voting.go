// Package voting holds the rules by which keepers agree on one chain of entries: who makes a quorum,
// and what a keeper may sign next. docs/protocol-record.md states them in words.
//
// It has no clock, goroutine, I/O or key. A [State] moves only on [Checked], [Certified], [Warranted]
// and [Justified] values, and only this package's checks can make those.
package voting

import (
	"crypto/ed25519"
	"crypto/sha256"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
)

// Digest is a SHA-256 hash.
type Digest = [sha256.Size]byte

// Point names an entry. Its hash covers the whole chain up to it.
type Point struct {
	Index uint64
	Hash  Digest
}

// Head is a block, named by its last entry, in a view.
type Head struct {
	View uint64
	Point
}

// Below ranks heads by view, and then by index.
func (h Head) Below(other Head) bool {
	return h.View < other.View || h.View == other.View && h.Index < other.Index // guard: rank-by-view
}

// FirstView is the view in which every generation starts.
const FirstView = 1

// Generation is the part of the chain that one roster keeps. What is signed in one counts in no other.
type Generation struct {
	Number uint64
	// Root is the entry after which it starts: the closing of the one before, or the record's origin.
	Root Point
	// Roster is sorted, and not empty.
	Roster []uint64
	// Leader is the one of the roster that leads the first view.
	Leader uint64
}

// Has reports whether a keeper votes in the generation.
func (g Generation) Has(keeper uint64) bool { return slices.Contains(g.Roster, keeper) }

// LeaderOf gives the keepers their turns in the order of the roster.
func (g Generation) LeaderOf(view uint64) uint64 {
	size := uint64(len(g.Roster))
	first := uint64(slices.Index(g.Roster, g.Leader))
	return g.Roster[(first+(view-FirstView)%size)%size]
}

// Majority is the size of a quorum of sure keepers.
func (g Generation) Majority() int {
	return len(g.Roster)/2 + 1 // guard: vote-majority
}

// ColdQuorum is the size of a quorum that includes unsure keepers. It shares one more keeper with any other, and so outlasts an old disk.
func (g Generation) ColdQuorum() int {
	return min(g.Majority()+1, len(g.Roster)) // guard: vote-cold-quorum
}

// Witnesses is how many keepers must say a thing for a sound one to be among them. In a pair, either can stop the record anyway.
func (g Generation) Witnesses() int {
	if len(g.Roster) <= 2 { // guard: two-witnesses
		return 1
	}
	return 2
}

// Kind is what a statement says.
type Kind byte

// The kinds of statement.
const (
	// Offer: as the leader of View, I offer the block that follows the index After and ends at Block.
	Offer Kind = iota + 1
	// Stored: my disk has the chain up to Block, and in View I store no other.
	Stored
	// Locked: my disk has a certificate of Stored for Block, which I took while in View.
	Locked
	// Leave: I vote in no view before View. My lock is Block, in LockView.
	Leave
	// Complaint: I want View, or a later one. It binds nobody.
	Complaint
)

// Statement is what a keeper signs. The fields that its kind does not name are zero.
type Statement struct {
	Kind     Kind
	View     uint64
	Block    Point
	LockView uint64
	After    uint64
}

// Head returns the block that an Offer, Stored or Locked is about, or the lock of a Leave.
func (s Statement) Head() Head {
	if s.Kind == Leave {
		return Head{s.LockView, s.Block}
	}
	return Head{s.View, s.Block}
}

// Vote is a signed statement that nobody has checked.
type Vote struct {
	Statement
	Keeper uint64
	// Runs is zero if the keeper is sure of its disk. Otherwise it is the HashRuns of a list that has the keeper's run.
	Runs      Digest
	Signature [ed25519.SignatureSize]byte
}

// IsSure reports whether the signer remembers all that it has signed in the generation.
func (v Vote) IsSure() bool { return v.Runs == Digest{} }

// HashRuns names a list of runs. A run is the random number that a keeper draws when it starts.
func HashRuns(runs []uint64) Digest {
	frame := canon.New("record-runs")
	for _, run := range runs {
		frame = frame.Uint(run) // guard: list-names-runs
	}
	return Digest(frame.Sum())
}

// Hash covers every field of the generation.
func (g Generation) Hash() []byte {
	frame := canon.New("record-generation").Uint(g.Number).Uint(g.Root.Index).Bytes(g.Root.Hash[:]).Uint(g.Leader)
	for _, keeper := range g.Roster {
		frame = frame.Uint(keeper)
	}
	return frame.Sum()
}

// ToSign returns what a vote's signature covers.
func (g Generation) ToSign(v Vote) []byte {
	frame := canon.New("record-vote").Bytes(g.Hash()) // guard: vote-names-generation
	frame = frame.Uint(uint64(v.Kind)).Uint(v.View).Uint(v.Block.Index).Bytes(v.Block.Hash[:]).Uint(v.LockView).Uint(v.After)
	return frame.Uint(v.Keeper).Bytes(v.Runs[:]).Sum()
}

// Verify reports whether a keeper has signed something.
type Verify func(keeper uint64, signed, signature []byte) bool

// Checked is a vote that a keeper of a generation has signed.
type Checked struct {
	vote       Vote
	generation uint64
}

// Vote returns the vote that was checked.
func (c Checked) Vote() Vote { return c.vote }

// Check refuses a vote that no keeper of the roster has signed for this generation.
func (g Generation) Check(v Vote, verify Verify) (Checked, bool) {
	if !g.Has(v.Keeper) { // guard: voter-in-roster
		return Checked{}, false
	}
	if !verify(v.Keeper, g.ToSign(v), v.Signature[:]) { // guard: statement-is-signed
		return Checked{}, false
	}
	return Checked{v, g.Number}, true
}

// Sign makes a keeper's own vote, which needs no check.
func (g Generation) Sign(v Vote, sign func(signed []byte) []byte) Checked {
	copy(v.Signature[:], sign(g.ToSign(v)))
	return Checked{v, g.Number}
}

// Contradicts reports whether two votes prove their signer faulty: while sure, it backed two chains in one view.
func (c Checked) Contradicts(other Checked) bool {
	a, b := c.vote, other.vote
	if c.generation != other.generation || a.Keeper != b.Keeper || a.Kind != b.Kind || a.View != b.View || a.Block == b.Block {
		return false
	}
	if !a.IsSure() || !b.IsSure() { // guard: old-disk-is-no-liar
		return false
	}
	switch a.Kind {
	case Offer:
		return a.After < b.Block.Index && b.After < a.Block.Index
	case Stored, Locked:
		return a.Block.Index == b.Block.Index
	}
	return false
}
