package audit

import (
	"cmp"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// read has the ledger read the entries of a run, ahead of their turn.
func (r *replay) read(run []item) {
	for i := range run {
		entry := run[i].GetEntry()
		if entry == nil {
			continue
		}
		for _, command := range entry.GetBatch().GetCommands() {
			r.standIns.Rewrite(command)
		}
		run[i].reading = r.ledger.View().Read(entry)
	}
}

func (r *replay) apply(entry *ledger.Reading) error {
	if r.settled != nil {
		return discrepancy("entry %d comes after the settlement, at entry %d", entry.GetIndex(), r.ledger.View().Index())
	}
	commands := entry.GetBatch().GetCommands()
	ballots := make([][]byte, len(commands))
	for i, command := range commands {
		if b := command.GetBallot(); b != nil && len(r.logged) > 0 {
			ballots[i] = protocol.BallotHash(r.id, b)
		}
		if isSigned(command) {
			r.tally.Signatures++
		}
		r.tally.Signatures += len(command.GetNotes().GetClaims())
	}
	applied, err := r.ledger.ApplyRead(entry)
	if err != nil {
		return discrepancy("entry %d: %v", entry.GetIndex(), err)
	}
	if applied.Skipped != nil {
		return discrepancy("entry %d is one that keepers skip: %v", entry.GetIndex(), applied.Skipped.Err)
	}
	r.tally.Entries++
	r.settled, r.linesOf = applied.Settled, applied.Lines
	epoch := cmp.Or(r.settled, r.ledger.OpenRecord())
	if challenge := epoch.Summary().GetChallenge(); challenge != nil {
		r.challenges[string(challenge)] = true
	}
	r.briefs.noteCalls(epoch, entry.Entry)
	for i, result := range applied.Results {
		switch err := r.checkPlace(epoch, commands[i], result); {
		case err == nil:
		case entry.GetBatch().GetVersion() < protocol.Version5 || result.Changes:
			return discrepancy("entry %d: %s: %v%s", entry.GetIndex(), describe(commands[i]), err, r.whyUnsigned())
		case r.tally.Stray == "":
			r.tally.Stray = fmt.Sprintf("entry %d: keeper %d logged %s: %v", entry.GetIndex(), entry.GetBatch().GetKeeper(), describe(commands[i]), err)
		}
		if _, wanted := r.logged[string(ballots[i])]; wanted && result.Receipt.GetIndex() != 0 {
			result.Receipt.BallotHash = ballots[i]
			r.logged[string(ballots[i])] = result.Receipt
		}
		if result.Changes {
			r.note(commands[i])
		}
		if o := commands[i].GetOrder(); o != nil && result.Changes && r.OnOrder != nil {
			r.OnOrder(o, entry.GetStamp(), result.Short)
		}
		// A false ruling shows a faulty keeper, even if it came too late to count.
		if logged := commands[i].GetRuling(); logged.GetEpoch() == r.export.epoch && !errors.Is(result.Err, protocol.ErrOutdatedHost) {
			r.rulings = append(r.rulings, ruling{logged, entry.GetIndex(), len(r.openings), result.Changes})
		}
	}
	return nil
}

// isSigned reports whether a command has a signature of its own, as all do but keepers'.
func isSigned(command *pb.Command) bool {
	switch command.GetKind().(type) {
	case *pb.Command_Claim, *pb.Command_Opening, *pb.Command_Ballot, *pb.Command_Goodbye, *pb.Command_Order, *pb.Command_OwnerOrder,
		*pb.Command_Instruction, *pb.Command_Enrolment:
		return true
	}
	return false
}

// note keeps what later checks need of a command that counted.
func (r *replay) note(command *pb.Command) {
	if roster := command.GetOrder().GetRoster(); !protocol.IsProposal(roster) {
		r.keepers = append(r.keepers, roster.GetKeepers()...)
	}
	if r.standIns != nil {
		return
	}
	if o := command.GetOpening(); o != nil {
		r.openings[string(o.GetHost())] = &opened{o.GetHost(), o.GetOutputs(), o.GetScore(), len(r.openings)}
	}
}

// checkPlace refuses a host's command that was signed for another history. A
// keeper logs only what its rules would accept, so all that can befall an
// opening or a ballot on its way is to come too late, after an upgrade or a change of its key, or past a limit.
func (r *replay) checkPlace(epoch ledger.Record, command *pb.Command, result ledger.Result) error {
	if c := command.GetClaim(); c != nil && c.GetEpoch() >= r.export.epoch && !r.challenges[string(c.GetChallenge())] {
		return errors.New("it is for a challenge that the log has not made")
	}
	// Only rules 3 count a ballot with no look at its briefs.
	unlooked := result.Err == nil && command.GetBallot() != nil && protocol.RulesOf(epoch.Summary()) == protocol.Version3
	if unlooked || errors.Is(result.Err, court.ErrOtherBriefs) {
		return r.briefs.check(epoch, command.GetBallot())
	}
	if result.Err == nil || command.GetOpening() == nil && command.GetBallot() == nil {
		return nil
	}
	switch pb.ReasonOf(result.Err) {
	case pb.Reason_REASON_TOO_LATE, pb.Reason_REASON_LIMIT, pb.Reason_REASON_OUTDATED, pb.Reason_REASON_WRONG_KEY:
		return nil
	}
	return fmt.Errorf("it does not fit the recomputed seal: %w", result.Err)
}

// describe names a command, with no more of its unchecked text than fits a line.
func describe(command *pb.Command) string {
	switch kind := command.GetKind().(type) {
	case *pb.Command_Claim:
		return fmt.Sprintf("the claim of host %.32x", kind.Claim.GetHost())
	case *pb.Command_Opening:
		return fmt.Sprintf("the opening of host %.32x", kind.Opening.GetHost())
	case *pb.Command_Ballot:
		return fmt.Sprintf("a ballot of validator %.32x", kind.Ballot.GetValidator())
	case *pb.Command_Goodbye:
		return fmt.Sprintf("the goodbye of host %.32x", kind.Goodbye.GetHost())
	case *pb.Command_Instruction:
		return fmt.Sprintf("an instruction of host %.32x", kind.Instruction.GetHost())
	case *pb.Command_Enrolment:
		return fmt.Sprintf("the enrolment of host %.32x", kind.Enrolment.GetHost())
	case *pb.Command_Ruling:
		return describeRuling(kind.Ruling)
	case *pb.Command_Order:
		return fmt.Sprintf("order %.140q", kind.Order.GetId())
	case *pb.Command_OwnerOrder:
		return fmt.Sprintf("order %d of owner %.32x", kind.OwnerOrder.GetNonce(), kind.OwnerOrder.GetOwner())
	}
	return "a command"
}

func describeRuling(r *pb.Ruling) string {
	return fmt.Sprintf("keeper %d's ruling on claim %d", r.GetKeeper(), r.GetClaim())
}
