// Package latest holds a keeper's record in brief, as of the last entry that it
// applied, and wakes those who wait for a change. Reading it takes no lock.
package latest

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// State is the record in brief. It never changes.
type State struct {
	Epoch *pb.Epoch
	// Roster is in force, and Next is as ledger.View.NextRoster gives it.
	Roster, Next *pb.Roster
	// Seen holds the keepers of these, and of all before them since the keeper started.
	Seen []*pb.Keeper
	// Facts is the number of all facts.
	Facts uint64
	// Listed is set if the keeper is in either roster, and Removed if it was only in an earlier one.
	Listed, Removed bool
	// Stamp is that of the last entry, or 0 at a checkpoint.
	Stamp int64
}

// Ordered returns the next roster if it waits, and otherwise the one in force.
func (s *State) Ordered() *pb.Roster { return protocol.OrderedRoster(s.Roster, s.Next) }

// Keepers returns those of both rosters, each once.
func (s *State) Keepers() []*pb.Keeper {
	return slices.Concat(s.Roster.GetKeepers(), protocol.KeepersNotIn(s.Next.GetKeepers(), s.Roster.GetKeepers()))
}

// Core is the part of a keeper's core that a Record reads.
type Core interface {
	View() *ledger.View
	Position() core.Position
}

// Record follows a keeper's core.
type Record struct {
	// There is one signal for each thing that clients wait for, so that an entry wakes only those whom it concerns.
	// OnEntry fires after every entry, OnRevision when the open epoch's revision rises,
	// and OnCall when a claim may have come before its second committee.
	OnEntry, OnRevision, OnCall, OnFact, OnArchive wake.Signal
	// OnRoster fires when the roster in force or the next has changed.
	OnRoster wake.Signal

	keeper   uint64
	core     Core
	state    atomic.Pointer[State]
	archived atomic.Uint64
	// archiving orders the writers of archived.
	archiving sync.Mutex
}

// New returns the record of the keeper with the given ID.
func New(keeper uint64, c Core) *Record {
	r := &Record{keeper: keeper, core: c}
	r.NoteEntry(0)
	r.NoteArchived()
	return r
}

// State returns the state after the last entry.
func (r *Record) State() *State { return r.state.Load() }

// OpenEpoch returns the open epoch's number.
func (r *Record) OpenEpoch() uint64 { return r.State().Epoch.GetNumber() }

// Archived returns the number of the last epoch in the archive.
func (r *Record) Archived() uint64 { return r.archived.Load() }

// NoteEntry reads the core after an entry or a checkpoint, and wakes those whom the change concerns.
func (r *Record) NoteEntry(stamp int64) {
	view, was := r.core.View(), cmp.Or(r.State(), new(State))
	now := &State{Epoch: view.Summary(), Roster: view.Roster(), Next: view.NextRoster(), Facts: r.core.Position().Facts, Stamp: stamp}
	now.Seen, now.Listed = was.Seen, was.Listed
	rosterChanged := now.Roster != was.Roster || now.Next != was.Next
	if rosterChanged {
		listed := now.Keepers()
		now.Seen = slices.Concat(listed, protocol.KeepersNotIn(was.Seen, listed))
		now.Listed = protocol.FindKeeper(listed, r.keeper) != nil
	}
	now.Removed = !now.Listed && (was.Listed || was.Removed)
	r.state.Store(now)
	if rosterChanged {
		r.OnRoster.Fire()
	}

	revised := now.Epoch.GetRevision() != was.Epoch.GetRevision()
	if revised {
		r.OnRevision.Fire()
	}
	if revised || now.Epoch.GetCounts().GetCalled() != was.Epoch.GetCounts().GetCalled() {
		r.OnCall.Fire()
	}
	r.OnEntry.Fire()
	if now.Facts != was.Facts {
		r.OnFact.Fire()
	}
}

// NoteArchived reads the core after the archive has grown.
func (r *Record) NoteArchived() {
	r.archiving.Lock()
	defer r.archiving.Unlock()
	r.archived.Store(r.core.Position().Archived)
	r.OnArchive.Fire()
}
