// Package replica is the replicated log. It knows nothing of claims.
//
// It wraps etcd/raft and adds what Raft assumes away: a keeper may return
// with an old or empty disk (recovery.go), and its clock may be wrong
// (package recordtime). It also tells when a keeper that still answers gets nothing done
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

import "kestrelgrid.example/assay/internal/consensus"

type (
	// Config is package consensus's.
	Config = consensus.Config
	// DiskEnd is package consensus's.
	DiskEnd = consensus.DiskEnd
	// Entry is package consensus's.
	Entry = consensus.Entry
	// Keys is package consensus's.
	Keys = consensus.Keys
	// Machine is package consensus's.
	Machine = consensus.Machine
	// Members is package consensus's.
	Members = consensus.Members
	// Status is package consensus's.
	Status = consensus.Status
)

// These are package consensus's too.
const (
	MaxMembers   = consensus.MaxMembers
	MaxProposal  = consensus.MaxProposal
	TickInterval = consensus.TickInterval
)

// These are package consensus's too.
var (
	ErrEmptyDisk  = consensus.ErrEmptyDisk
	ErrNoLeader   = consensus.ErrNoLeader
	ErrNoQuorum   = consensus.ErrNoQuorum
	ErrNotFilled  = consensus.ErrNotFilled
	ErrOverloaded = consensus.ErrOverloaded
	ErrRecovering = consensus.ErrRecovering
	ErrStopped    = consensus.ErrStopped
	ErrTooLarge   = consensus.ErrTooLarge
)
