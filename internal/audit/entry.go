package audit

import (
	"context"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// verify checks an entry's signatures and opening proofs. It changes nothing, so many run at once.
func (r *replay) verify(entry *pb.Entry) error {
	version := entry.GetBatch().GetVersion()
	for _, command := range entry.GetBatch().GetCommands() {
		var err error
		if o := command.GetOpening(); !pruned(o) {
			err = ledger.VerifyStored(r.Network, version, command)
		} else if r.standIns == nil {
			return ErrPruned
		} else {
			err = protocol.CheckStoredSignature(version, o.GetHost(), protocol.OpeningHash(r.id, o), o.GetSignature())
		}
		if err != nil {
			return discrepancy("entry %d: %s: %v", entry.GetIndex(), describe(command), err)
		}
	}
	return nil
}

func (r *replay) apply(ctx context.Context, entry *pb.Entry) error {
	if r.settled != nil {
		return discrepancy("entry %d comes after the settlement, at entry %d", entry.GetIndex(), r.ledger.Index())
	}
	commands := entry.GetBatch().GetCommands()
	// Applying the entry may settle the epoch, and a recount rewrites openings, so these come first.
	reruns, ballots := make([]*ledger.Rerun, len(commands)), make([][]byte, len(commands))
	for i, command := range commands {
		reruns[i] = r.prepareRerun(command.GetRuling())
		if b := command.GetBallot(); b != nil && len(r.logged) > 0 {
			ballots[i] = protocol.BallotHash(r.id, b)
		}
		r.count(command)
		r.standIns.rewrite(command)
	}
	epoch := r.ledger.Open()
	applied, err := r.ledger.Apply(entry)
	if err != nil {
		return discrepancy("entry %d: %v", entry.GetIndex(), err)
	}
	r.tally.Entries++
	r.settled = applied.Settled
	if challenge := epoch.Summary().GetChallenge(); challenge != nil {
		r.challenges[string(challenge)] = true
	}
	for i, result := range applied.Results {
		if err := r.checkPlace(commands[i], result); err != nil {
			return discrepancy("entry %d: %s: %v%s", entry.GetIndex(), describe(commands[i]), err, r.whyUnsigned())
		}
		if _, wanted := r.logged[string(ballots[i])]; wanted && result.Receipt.GetIndex() != 0 {
			result.Receipt.BallotHash = ballots[i]
			r.logged[string(ballots[i])] = result.Receipt
		}
		if result.Changes {
			r.keepers = append(r.keepers, commands[i].GetOrder().GetRoster().GetKeepers()...)
		}
		if ruling := commands[i].GetRuling(); ruling != nil && result.Changes && r.standIns == nil {
			if reruns[i] == nil {
				return discrepancy("entry %d: %s comes before that claim's opening was applied", entry.GetIndex(), describe(commands[i]))
			}
			r.tally.Rulings++
			r.reruns.start(ctx, entry.GetIndex(), *reruns[i], ruling)
		}
	}
	return nil
}

func (r *replay) count(command *pb.Command) {
	if command.GetRuling() == nil && command.GetShare() == nil {
		r.tally.Signatures++
	}
	if o := command.GetOpening(); o != nil && !pruned(o) {
		r.tally.Openings++
	}
}

// prepareRerun returns nil unless there is a ruling on an opened claim of the open epoch.
func (r *replay) prepareRerun(ruling *pb.Ruling) *ledger.Rerun {
	if ruling == nil || ruling.GetEpoch() != r.ledger.Open().Number() {
		return nil
	}
	if _, err := r.ledger.Open().Outputs(ruling.GetClaim()); err != nil {
		return nil
	}
	rerun := r.ledger.Rerun(ledger.Task{Epoch: ruling.GetEpoch(), Claim: ruling.GetClaim(), Scope: ruling.GetScope(), Sample: ruling.GetSample()})
	return &rerun
}

// checkPlace refuses a host's command that was signed for another history. A
// keeper logs only what its rules would accept, so all that can befall an
// opening or a ballot on its way is to come too late, or to pass a limit.
func (r *replay) checkPlace(command *pb.Command, result ledger.Result) error {
	if c := command.GetClaim(); c != nil && c.GetEpoch() >= r.export.epoch && !r.challenges[string(c.GetChallenge())] {
		return errors.New("it is for a challenge that the log has not made")
	}
	reason := pb.ReasonOf(result.Err)
	if result.Err == nil || reason == pb.Reason_REASON_TOO_LATE || reason == pb.Reason_REASON_LIMIT || command.GetOpening() == nil && command.GetBallot() == nil {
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
	case *pb.Command_Ruling:
		return describeRuling(kind.Ruling)
	case *pb.Command_Order:
		return fmt.Sprintf("order %.140q", kind.Order.GetId())
	}
	return "a command"
}

func describeRuling(r *pb.Ruling) string {
	return fmt.Sprintf("keeper %d's ruling on claim %d", r.GetKeeper(), r.GetClaim())
}
