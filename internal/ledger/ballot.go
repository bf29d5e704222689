package ledger

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// maxRefusedVotes bounds how many of a validator's refused votes the record
// notes in an epoch. Past it, a ballot in which nothing counts is not logged.
const maxRefusedVotes = 64

// loggedBallot is the least from which a ballot's receipt can be made again.
// Validators may send every vote on its own, so there can be one for each slot.
type loggedBallot struct {
	index uint64
	stamp int64
	fates []pb.Fate
}

func (l *Ledger) planBallot(b *pb.Ballot) (plan, error) {
	if err := l.needSeal(b.GetEpoch(), b.GetSealId()); err != nil {
		return plan{}, err
	}
	e := l.epoch
	voter, err := e.validator(b.GetValidator())
	if err != nil {
		return plan{}, err
	}
	if seat := e.table.Seat(voter.row); seat.Offset != b.GetSeat().GetOffset() || seat.Weight != b.GetSeat().GetWeight() {
		return plan{}, pb.Refuse(pb.Reason_REASON_DRIFTED, "the sealed table gives this validator weight %d at offset %d, not %d at %d; fetch the seat again",
			seat.Weight, seat.Offset, b.GetSeat().GetWeight(), b.GetSeat().GetOffset())
	}
	hash := protocol.BallotHash(l.network, b)
	receipt := &pb.Receipt{Epoch: e.Number(), BallotHash: hash}
	if earlier, ok := e.ballots[[32]byte(hash)]; ok {
		receipt.Index, receipt.Stamp, receipt.Fates = earlier.index, earlier.stamp, slices.Clone(earlier.fates)
		return plan{receipt: receipt}, nil
	}
	fates, slots := e.judgeVotes(voter, b)
	receipt.Fates = fates
	if len(slots) == 0 && len(voter.refused) == maxRefusedVotes {
		return plan{receipt: receipt}, nil
	}
	refused := len(fates) - len(slots)
	if refused > 0 && voter.junk > protocol.MaxVotes {
		return plan{}, pb.Refuse(pb.Reason_REASON_LIMIT, "too many of this validator's votes have been refused in epoch %d; send only those that it has yet to cast", e.Number())
	}
	return plan{receipt: receipt, change: func() {
		voter.junk += refused - len(slots)
		receipt.Index, receipt.Stamp = l.index, l.now
		e.ballots[[32]byte(hash)] = loggedBallot{l.index, l.now, slices.Clone(fates)}
		for i, index := range b.GetClaims() {
			if fates[i] == pb.Fate_FATE_COUNTED {
				l.countVote(voter, e.sealed[index], b.GetRound(), slots[index], b.GetChoices()[i])
			} else if len(voter.refused) < maxRefusedVotes {
				voter.refused = append(voter.refused, &pb.RefusedVote{Round: b.GetRound(), Claim: index, Fate: fates[i]})
			}
		}
	}}, nil
}

// validator returns the member that holds weight under a key.
func (e *Epoch) validator(key []byte) (*member, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	m := e.byKey[protocol.Key(key)]
	if m == nil || m.row < 0 {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no weight in epoch %d, so it sits on no committee", e.Number())
	}
	return m, nil
}

// judgeVotes returns each vote's fate and, by claim, the voter's first slot for each vote that counts.
func (e *Epoch) judgeVotes(voter *member, b *pb.Ballot) ([]pb.Fate, map[uint64]int) {
	fates, slots := make([]pb.Fate, len(b.GetClaims())), make(map[uint64]int, len(b.GetClaims()))
	for i, index := range b.GetClaims() {
		slot, fate := e.duty(voter, b.GetRound(), index)
		_, repeated := slots[index]
		switch {
		case fate != pb.Fate_FATE_COUNTED:
		case repeated:
			fate = pb.Fate_FATE_DUPLICATE
		case b.GetChoices()[i] > puzzle.Samples:
			fate = pb.Fate_FATE_NO_SUCH_SAMPLE
		case b.GetChecks()[i] != e.sealed[index].check:
			fate = pb.Fate_FATE_DAMAGED_BRIEF
		case e.votingClosed(b.GetRound()):
			fate = pb.Fate_FATE_LATE
		default:
			slots[index] = slot
		}
		fates[i] = fate
	}
	return fates, slots
}

// duty returns FATE_COUNTED and the voter's first slot if it has a vote to cast on a claim, or else why it has none.
func (e *Epoch) duty(voter *member, round uint32, index uint64) (int, pb.Fate) {
	if index >= uint64(len(e.sealed)) {
		return 0, pb.Fate_FATE_NO_SUCH_CLAIM
	}
	p := e.sealed[index].panels[round-1]
	if p == nil {
		return 0, pb.Fate_FATE_NOT_CALLED
	}
	slot := p.firstSlot(voter)
	switch {
	case slot < 0:
		return 0, pb.Fate_FATE_NOT_IN_COMMITTEE
	case p.votes[slot] != protocol.SlotSilent:
		return 0, pb.Fate_FATE_DUPLICATE
	}
	return slot, pb.Fate_FATE_COUNTED
}

func (e *Epoch) votingClosed(round uint32) bool {
	if round == protocol.FirstRound {
		return e.Phase() > pb.Phase_PHASE_VALIDATION
	}
	return e.clock.pastSecondDeadline
}

func (e *Epoch) tally(c *claim, round uint32) tally {
	return c.panels[round-1].count(e.votingClosed(round))
}

func (l *Ledger) countVote(voter *member, c *claim, round uint32, slot int, choice uint64) {
	slots := c.panels[round-1].cast(slot, choice)
	if round == protocol.FirstRound {
		l.epoch.counts().SlotsVoted += uint64(slots)
	}
	if choice != protocol.ChoiceValid {
		l.accuse(voter, c, uint32(choice-1))
	}
	l.review(c)
}
