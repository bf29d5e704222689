package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/support/parallel"
	"kestrelgrid.example/assay/internal/support/prefetch"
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
	// needs is what applying it reads, beside the statuses of claims, which it opens or rules on.
	needs  prefetch.List
	claims []uint32
	// skip is set if the batch is unsound under signers. Those are nil if it is taken on trust.
	skip    *Skip
	signers *signers
}

// found is what reading has shown of a command. It is empty if the command was refused, or is of another kind.
type found struct {
	ballot  *court.Ballot
	opening *court.Opening
	// These are the accounts of a ballot's validator, and of an opening's host.
	validator, opener *bank.Account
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
	})
	v.listNeeds(r)
	return r
}

// listNeeds notes what applying an entry will read, since another core's caches have none of it.
func (v *View) listNeeds(r *Reading) {
	const linesACommand = 8
	r.needs, r.claims = make(prefetch.List, 0, linesACommand*len(r.found)), make([]uint32, 0, len(r.found))
	prefetch.AddAll(&r.needs, r.found)
	for i, cmd := range r.GetBatch().GetCommands() {
		prefetch.Add(&r.needs, cmd)
		switch f, ruling := r.found[i], cmd.GetRuling(); {
		case f.ballot != nil:
			v.court.ListBallot(&r.needs, f.ballot)
		case f.opening != nil:
			v.court.ListOpening(&r.needs, f.opening)
			f.opener.ListSigner(&r.needs)
			prefetch.Add(&r.needs, &cmd.GetOpening().Signer)
			r.claims = append(r.claims, uint32(f.opener.Claim))
		case ruling != nil && int(ruling.GetClaim()) < len(v.snapshot.claims):
			prefetch.Add(&r.needs, ruling)
			prefetch.Add(&r.needs, &ruling.Clean)
			prefetch.AddAll(&r.needs, ruling.GetClean())
			r.claims = append(r.claims, ruling.GetClaim())
		}
	}
}

// readCommand drops refusals, because only the state in which the entry is applied can give the right one.
func (v *View) readCommand(cmd *pb.Command) (f found) {
	switch kind := cmd.GetKind().(type) {
	case *pb.Command_Opening:
		f.opener, _ = v.openerOf(kind.Opening)
		if f.opener != nil {
			f.opening = v.courtView().ReadOpening(uint32(f.opener.Claim), kind.Opening.GetOutputs())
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
