package ledger

import (
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// commandsAWorker is how many commands make a piece of reading worth handing to another core.
const commandsAWorker = 64

// Reading is an entry with the work done that needs only the keepers' keys, the seal and the
// openings. That is most of an entry's cost, and many entries can be read at once. It can be applied once.
type Reading struct {
	*pb.Entry
	// voting stands for the seal under which it was read. Under any other, found is of no use.
	voting *voting
	// found has an item for each command, unless voting is nil.
	found []found
	// skip is set if the batch is unsound under signers. Those are nil if it is taken on trust.
	skip    *Skip
	signers *signers
}

// found is what reading has shown of a command. It is empty if the command was refused, or is of another kind.
type found struct {
	ballot *ballot
	// opener is the account of an opening's host.
	opener *account
}

var markerPool = sync.Pool{New: func() any { return new(marker) }}

// Read prepares an entry for ApplyRead. Which View reads it has no effect on the outcome, but a later one leaves less to do.
func (v *View) Read(entry *pb.Entry) *Reading {
	if skip := v.checkBatch(entry.GetBatch()); skip != nil {
		return &Reading{Entry: entry, skip: skip, signers: v.signers}
	}
	r := v.ReadUnchecked(entry)
	r.signers = v.signers
	return r
}

// ReadUnchecked is Read for an entry that is taken to be sound, signed or not. It is for games, in which no keeper forges.
func (v *View) ReadUnchecked(entry *pb.Entry) *Reading {
	r, commands := &Reading{Entry: entry, voting: v.voting}, entry.GetBatch().GetCommands()
	if v.voting == nil {
		return r
	}
	r.found = make([]found, len(commands))
	inParallel(len(commands), commandsAWorker, func(from, to int) {
		m := markerPool.Get().(*marker)
		for i := from; i < to; i++ {
			r.found[i] = v.readCommand(commands[i], m)
		}
		m.flush(v.voting)
		markerPool.Put(m)
	})
	return r
}

// readCommand drops refusals, because only the state in which the entry is applied can give the right one.
func (v *View) readCommand(cmd *pb.Command, m *marker) (f found) {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Opening:
		f.opener, _ = v.readOpening(kind.Opening)
	case *pb.Command_Ballot:
		f.ballot, _ = v.readBallotToCount(kind.Ballot)
		// What a second committee checks depends on a call, which may be yet to come.
		if f.ballot != nil && f.ballot.round.Number == protocol.FirstRound {
			m.addBallot(v.voting, f.ballot)
		}
	}
	return f
}

// foundIn returns what has been read of an entry's i-th command, if that holds under the seal of the moment.
func (s *state) foundIn(r *Reading, i int) found {
	if s.voting == nil || s.voting != r.voting {
		return found{}
	}
	return r.found[i]
}
