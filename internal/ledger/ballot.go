package ledger

import (
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// validator returns the account of a key that holds a row of the weight table.
func (s *state) validator(key []byte) (*bank.Account, error) {
	if err := bank.CheckKey(key); err != nil {
		return nil, err
	}
	a := s.bank.Of(key)
	if a == nil || a.Row == bank.Absent {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no weight in epoch %d, so it sits on no committee", s.number())
	}
	return a, nil
}

// casterOf checks a ballot's form, seal and signer, and returns its validator's account.
func (s *state) casterOf(posted *pb.Ballot) (*bank.Account, error) {
	if err := checkBallotShape(posted); err != nil {
		return nil, err
	}
	if err := s.needSeal(posted.GetEpoch(), posted.GetSealId()); err != nil {
		return nil, err
	}
	validator, err := s.validator(posted.GetValidator())
	if err != nil {
		return nil, err
	}
	return validator, validator.CheckSigner(posted.GetSigner())
}

func (s *state) readBallot(posted *pb.Ballot) (found, error) {
	validator, err := s.casterOf(posted)
	if err != nil {
		return found{}, err
	}
	b, err := s.courtView().ReadBallot(posted, validator.Row)
	return found{ballot: b, validator: validator}, err
}

func (v *View) previewBallot(posted *pb.Ballot) Result {
	validator, err := v.casterOf(posted)
	if err != nil {
		return Result{Err: err}
	}
	return resultOf(v.courtView().PreviewBallot(posted, validator.Row))
}

// VoteAllowance returns how many votes of a ballot's validator and round a keeper may log before it needs each to be useful.
// This View's preview must have passed the ballot.
func (v *View) VoteAllowance(posted *pb.Ballot) (int, error) {
	validator, err := v.casterOf(posted)
	if err != nil {
		return 0, err
	}
	return v.courtView().Allowance(posted.GetRound(), validator.Row), nil
}

// NeedUsefulVotes refuses a ballot that would be logged although some of its votes are of no use.
func (v *View) NeedUsefulVotes(posted *pb.Ballot) error {
	validator, err := v.casterOf(posted)
	if err != nil {
		return err
	}
	return v.courtView().NeedUsefulVotes(posted, validator.Row)
}

func resultOf(a court.Answer) Result {
	return Result{Err: a.Err, Changes: a.Changes, Receipt: a.Receipt}
}

// runBallots carries out the commands at the given places, which are ballots, and then reviews all that the entry has changed.
func (l *Ledger) runBallots(r *Reading, at []int, results []Result) {
	ballots, from := make([]*court.Ballot, 0, len(at)), make([]int, 0, len(at))
	for _, i := range at {
		read := l.foundIn(r, i)
		// A ballot that was read ahead may be by a key that has been replaced since.
		if read.ballot == nil || l.bank.Rekeyed && read.validator.CheckSigner(read.ballot.GetSigner()) != nil {
			read, results[i].Err = l.readBallot(r.GetBatch().GetCommands()[i].GetBallot())
		}
		if read.ballot != nil {
			ballots, from = append(ballots, read.ballot), append(from, i)
		}
	}
	if l.court == nil {
		return
	}
	held := l.mayHaveHeld(r.GetBatch().GetKeeper())
	for n, answer := range l.courtView().Count(ballots, held) {
		if held && !answer.Changes && l.hasRules6() {
			if change := l.courtView().HoldCopy(ballots[n]); change != nil {
				change()
				answer.Changes = true
			}
		}
		results[from[n]] = resultOf(answer)
	}
}

// mayHaveHeld reports whether a keeper had not served at the deadline, and so may itself have made a ballot late.
func (s *state) mayHaveHeld(keeper uint64) bool {
	return !s.service.vouches(keeper, s.clock.due[theDeadline])
}

// PreviewAt is Preview for the keeper that would log the command.
func (v *View) PreviewAt(keeper uint64, cmd *pb.Command) Result {
	result := v.Preview(cmd)
	if !v.hasRules6() || !slices.Contains(result.Receipt.GetFates(), pb.Fate_FATE_LATE) || !v.mayHaveHeld(keeper) {
		return result
	}
	if validator, err := v.casterOf(cmd.GetBallot()); err == nil && v.courtView().WouldHoldCopy(cmd.GetBallot(), validator.Row) {
		return Result{Changes: true}
	}
	return result
}
