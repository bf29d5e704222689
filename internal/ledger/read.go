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
	// These are its openings and ballots, as far as they were found, and the claims that it opens or rules on.
	openings []*court.Opening
	ballots  []*court.Ballot
	claims   []uint32
	// skip is set if the batch is unsound under signers. Those are nil if it is taken on trust.
	skip    *Skip
	signers *signers
}

// found is what reading has shown of a command. It is empty if the command was refused, or is of another kind.
type found struct {
	ballot  *court.Ballot
	opening *court.Opening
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
		v.sitting().MarkAhead(ballotsAmong(r.found[from:to]))
	})
	r.ballots = ballotsAmong(r.found)
	for i, f := range r.found {
		switch ruling := commands[i].GetRuling(); {
		case f.opening != nil:
			r.openings, r.claims = append(r.openings, f.opening), append(r.claims, uint32(f.opener.claim))
		case ruling != nil && int(ruling.GetClaim()) < len(v.snapshot.claims):
			r.claims = append(r.claims, ruling.GetClaim())
		}
	}
	return r
}

func ballotsAmong(all []found) (ballots []*court.Ballot) {
	for _, f := range all {
		if f.ballot != nil {
			ballots = append(ballots, f.ballot)
		}
	}
	return ballots
}

// readCommand drops refusals, because only the state in which the entry is applied can give the right one.
func (v *View) readCommand(cmd *pb.Command) (f found) {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Opening:
		f.opener, _ = v.openerOf(kind.Opening)
		if f.opener != nil {
			f.opening = v.sitting().ReadOpening(uint32(f.opener.claim), kind.Opening.GetOutputs())
		}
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
