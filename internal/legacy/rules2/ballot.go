package rules2

import (
	"bytes"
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

func (l *Ledger) runBallot(b *pb.Ballot) Result {
	if err := l.needSeal(b.GetEpoch(), b.GetSealId()); err != nil {
		return Result{Err: err}
	}
	e := l.epoch
	voter := e.byKey[protocol.Key(b.GetValidator())]
	if voter == nil || voter.row < 0 {
		return Result{Err: pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no weight in epoch %d, so it sits on no committee", e.Number())}
	}
	if seat := e.table.Seat(voter.row); seat.Offset != b.GetSeat().GetOffset() || seat.Weight != b.GetSeat().GetWeight() {
		return Result{Err: pb.Refuse(pb.Reason_REASON_DRIFTED, "the sealed table gives this validator weight %d at offset %d, not %d at %d; fetch the seat again",
			seat.Weight, seat.Offset, b.GetSeat().GetWeight(), b.GetSeat().GetOffset())}
	}
	hash := protocol.BallotHash(l.network, b)
	receipt := &pb.Receipt{Epoch: e.Number(), BallotHash: hash}
	if earlier, ok := e.ballots[[32]byte(hash)]; ok {
		receipt.Index, receipt.Stamp, receipt.Fates = earlier.index, earlier.stamp, slices.Clone(earlier.fates)
		return Result{Receipt: receipt}
	}
	fates, duties := e.judgeVotes(voter, b)
	receipt.Fates = fates
	if len(duties) == 0 && len(voter.refused) == maxRefusedVotes {
		return Result{Receipt: receipt}
	}
	refused := len(fates) - len(duties)
	if refused > 0 && voter.junk > protocol.MaxVotes {
		return Result{Err: pb.Refuse(pb.Reason_REASON_LIMIT, "too many of this validator's votes have been refused in epoch %d; send only those that it has yet to cast", e.Number())}
	}
	voter.junk += refused - len(duties)
	receipt.Index, receipt.Stamp = l.index, l.now
	e.ballots[[32]byte(hash)] = loggedBallot{l.index, l.now, slices.Clone(fates)}
	for i, index := range b.GetClaims() {
		if fates[i] == pb.Fate_FATE_COUNTED {
			l.countVote(voter, duties[0], b.GetRound(), b.GetChoices()[i])
			duties = duties[1:]
		} else if len(voter.refused) < maxRefusedVotes {
			voter.refused = append(voter.refused, &pb.RefusedVote{Round: b.GetRound(), Claim: index, Fate: fates[i]})
		}
	}
	return Result{Changes: true, Receipt: receipt}
}

// judgeVotes returns each vote's fate, and the duty of each vote that counts.
func (e *Epoch) judgeVotes(voter *member, b *pb.Ballot) ([]pb.Fate, []*duty) {
	fates, duties := make([]pb.Fate, len(b.GetClaims())), make([]*duty, 0, len(b.GetClaims()))
	cursor := dutyCursor{epoch: e, voter: voter, round: b.GetRound()}
	var taken protocol.Bitmap // by place in the rota
	damaged := e.damagedBriefs(b)
	for i, index := range b.GetClaims() {
		d, fate := cursor.find(index)
		repeated := taken.Has(uint32(cursor.at))
		switch {
		case fate != pb.Fate_FATE_COUNTED:
		case repeated:
			fate = pb.Fate_FATE_DUPLICATE
		case b.GetChoices()[i] > puzzle.Samples:
			fate = pb.Fate_FATE_NO_SUCH_SAMPLE
		case damaged(i):
			fate = pb.Fate_FATE_DAMAGED_BRIEF
		case e.votingClosed(b.GetRound()):
			fate = pb.Fate_FATE_LATE
		default:
			if taken == nil {
				taken = protocol.NewBitmap(len(e.duties(voter, b.GetRound())))
			}
			taken.Add(uint32(cursor.at))
			duties = append(duties, d)
		}
		fates[i] = fate
	}
	return fates, duties
}

// damagedBriefs returns a test of whether a vote may rest on another brief than the record's.
func (e *Epoch) damagedBriefs(b *pb.Ballot) func(vote int) bool {
	recorded := func(vote int) (none BriefHash) {
		if index := b.GetClaims()[vote]; index < uint64(len(e.sealed)) {
			return e.sealed[index].briefHash
		}
		return none
	}
	if checks := b.GetChecks(); len(checks) > 0 { // a ballot that was stored under rules 1
		return func(vote int) bool { return checks[vote] != recorded(vote).Check() }
	}
	damaged := !bytes.Equal(b.GetBriefsHash(), briefsHash(len(b.GetClaims()), recorded))
	return func(int) bool { return damaged }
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

func (l *Ledger) countVote(voter *member, d *duty, round uint32, choice uint64) {
	c := l.epoch.sealed[d.claim]
	p := &c.panels[round-1]
	p.cast(d, choice)
	if choice != choiceValid {
		l.accuse(voter, c, uint32(choice-1))
	}
	if round == protocol.FirstRound {
		l.epoch.counts().SlotsVoted += uint64(d.slots)
		// Nearly all votes are on a claim that nobody opposes, and complete no quorum.
		if p.invalid == 0 && !c.ruledFalse && (c.verdict != nil || !p.count(false).saysValid()) {
			return
		}
	}
	l.review(c)
}
