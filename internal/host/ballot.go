package host

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// vote is a duty that has been checked.
type vote struct {
	duty committee.Duty
	lane *lane
	finding
	// retried is set if an earlier try at the duty went wrong.
	retried bool
}

// ballotBox gathers one round's votes into ballots.
type ballotBox struct {
	votes []vote
	// ripe is set by timer once the oldest vote has waited long enough.
	ripe  bool
	timer *time.Timer
	// sending is the number of votes that wait for a receipt.
	sending int
}

// cast puts a vote in its box.
func (v *validator) cast(next vote) {
	box := &v.boxes[next.lane.round-1]
	box.votes = append(box.votes, next)
	if len(box.votes) == 1 {
		box.timer = time.AfterFunc(v.holdTime(next.lane.round), func() {
			v.change(func() { box.ripe = len(box.votes) > 0 })
		})
	}
}

// holdTime returns how long a vote may wait for others while checks go on. A
// tenth of the time since the seed delays no verdict by more than that share,
// and the number of ballots grows only with the logarithm of the time taken.
func (v *validator) holdTime(round uint32) time.Duration {
	const shortestMs = 250
	now := v.host.view.Load()
	hold := min(max((now.clock.now()-now.epoch.GetSeedAt())/10, shortestMs), v.params().GetValidationMs()/40)
	deadline := now.epoch.GetDeadline()
	if round == protocol.SecondRound {
		deadline = max(deadline, now.epoch.GetSecondDeadline())
	}
	return millis(min(hold, (deadline-now.clock.now())/4))
}

// startBallot sends a round's votes if the box is full, or if they are ripe or
// no more are coming. While a ballot is under way the next one grows, so a
// slow keeper gets fewer.
func (v *validator) startBallot(round uint32, idle bool) {
	box := &v.boxes[round-1]
	votes := box.votes
	if due := box.sending == 0 && (idle || box.ripe); len(votes) == 0 || len(votes) < protocol.MaxVotes && !due {
		return
	}
	box.timer.Stop()
	box.votes, box.ripe = nil, false
	box.sending += len(votes)
	v.host.running.Go(func() { v.deliver(round, votes) })
}

// deliver sends votes, and acts on their fates. One damaged brief voids a whole
// ballot. If fetching the briefs again did not help, halving it saves the rest.
func (v *validator) deliver(round uint32, votes []vote) {
	fates := v.send(round, votes)
	retried := slices.ContainsFunc(votes, func(vote vote) bool { return vote.retried })
	if half := len(votes) / 2; half > 0 && retried && slices.Contains(fates, pb.Fate_FATE_DAMAGED_BRIEF) {
		v.deliver(round, votes[:half])
		v.deliver(round, votes[half:])
		return
	}
	v.change(func() {
		v.boxes[round-1].sending -= len(votes)
		v.takeFates(votes, fates)
	})
}

// sign returns the ballot of some votes, or nil if a choice has changed since
// it was found. Any later change breaks the signature.
func (v *validator) sign(round uint32, votes []vote) *pb.Ballot {
	cast := make([]protocol.Vote, len(votes))
	for i, vote := range votes {
		cast[i] = protocol.Vote{Claim: uint64(vote.duty.Claim), Choice: uint64(vote.choice), Brief: vote.brief}
	}
	ballot := &pb.Ballot{Epoch: v.seal.GetEpoch(), Round: round, SealId: v.seal.GetId(), Seat: v.seat}
	v.host.signer.Ballot(protocol.SetVotes(ballot, cast...))
	for i, vote := range votes {
		if !vote.is(ballot.GetChoices()[i]) {
			return nil
		}
	}
	return ballot
}

// send posts a ballot and returns each vote's fate, or nil if it was refused.
func (v *validator) send(round uint32, votes []vote) []pb.Fate {
	// Keepers find votes fastest in order of claim.
	slices.SortFunc(votes, func(a, b vote) int { return cmp.Compare(a.duty.Claim, b.duty.Claim) })
	ballot := v.sign(round, votes)
	if ballot == nil {
		v.noteFault("a ballot")
		return slices.Repeat([]pb.Fate{pb.Fate_FATE_DAMAGED_BRIEF}, len(votes))
	}
	var receipt *pb.Receipt
	err := v.persist(v.ctx, "post a ballot", func() error {
		response, err := v.host.config.API.PostBallot(v.ctx, &pb.PostBallotRequest{Ballot: ballot})
		receipt = response.GetReceipt()
		if err == nil && len(receipt.GetFates()) != len(votes) {
			return errors.New("the receipt does not give every vote's fate")
		}
		return err
	})
	if err != nil {
		return nil
	}
	v.counters.Ballots.Add(1)
	if v.host.config.KeepReceipts {
		v.host.receipts.keep(v.host.life, receipt)
	}
	return receipt.GetFates()
}

func (v *validator) takeFates(votes []vote, fates []pb.Fate) {
	tally := map[pb.Fate]int{}
	for i, fate := range fates {
		tally[fate]++
		onRecord := fate == pb.Fate_FATE_COUNTED || fate == pb.Fate_FATE_DUPLICATE
		switch {
		case fate == pb.Fate_FATE_DAMAGED_BRIEF:
			v.refetch(votes[i].lane, votes[i].duty)
		case votes[i].lane.round == protocol.FirstRound && onRecord:
			v.voted++
		}
	}
	for fate, count := range tally {
		switch fate {
		case pb.Fate_FATE_COUNTED:
			v.counters.Votes.Add(uint64(count))
		case pb.Fate_FATE_DUPLICATE:
			if v.first {
				v.host.noticeTwin(v.seal.GetEpoch(), "the record already had votes that this process sent once")
			}
		default:
			v.counters.Refusals.Add(uint64(count))
			v.log.Warn("votes did not count", "votes", count, "reason", fate, "advice", fateAdvice[fate])
		}
	}
}
