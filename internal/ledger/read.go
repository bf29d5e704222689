package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// commandsAWorker is how many commands make a piece of reading worth handing to another core.
const commandsAWorker = 64

// Reading is an entry with the work done that needs only the keepers' keys, the seal and the
// openings. That is most of an entry's cost, and many entries can be read at once. It can be applied once.
type Reading struct {
	*pb.Entry
	// court stands for the seal under which it was read. Under any other, found is of no use.
	court *court.Court
	// found has an item for each command, unless court is nil.
	found []found
	// These are the claims that it opens, and its ballots, as far as they were found.
	opened  []uint32
	ballots []*court.Ballot
	// skip is set if the batch is unsound under signers. Those are nil if it is taken on trust.
	skip    *Skip
	signers *signers
}

// found is what reading has shown of a command. It is empty if the command was refused, or is of another kind.
type found struct {
	ballot *court.Ballot
	// These are the accounts of a ballot's validator, and of an opening's host.
	validator, opener *account
}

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
	r, commands := &Reading{Entry: entry, court: v.court}, entry.GetBatch().GetCommands()
	if v.court == nil {
		return r
	}
	r.found = make([]found, len(commands))
	parallel.Runs(len(commands), commandsAWorker, func(from, to int) {
		for i := from; i < to; i++ {
			r.found[i] = v.readCommand(commands[i])
		}
		_, ballots := split(r.found[from:to])
		v.court.MarkAhead(ballots)
	})
	r.opened, r.ballots = split(r.found)
	return r
}

// split returns the claims of the openings that were found, and the ballots.
func split(all []found) (opened []uint32, ballots []*court.Ballot) {
	for _, f := range all {
		if f.opener != nil {
			opened = append(opened, uint32(f.opener.claim))
		}
		if f.ballot != nil {
			ballots = append(ballots, f.ballot)
		}
	}
	return opened, ballots
}

// readCommand drops refusals, because only the state in which the entry is applied can give the right one.
func (v *View) readCommand(cmd *pb.Command) (f found) {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Opening:
		f.opener, _ = v.readOpening(kind.Opening)
	case *pb.Command_Ballot:
		f, _ = v.readBallot(kind.Ballot)
	}
	return f
}

// foundIn returns what has been read of an entry's i-th command, if that holds under the seal of the moment.
func (s *state) foundIn(r *Reading, i int) found {
	if s.court == nil || s.court != r.court {
		return found{}
	}
	return r.found[i]
}
