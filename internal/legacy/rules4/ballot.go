package rules4

import (
	"bytes"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// maxRefusedVotes bounds how many of a validator's refused votes the record
// notes in an epoch. Past it, a ballot in which nothing counts is not logged.
const maxRefusedVotes = 64

// ErrOtherBriefs refuses a ballot whose validator was told of other claims than the record has.
var ErrOtherBriefs = pb.Refuse(pb.Reason_REASON_DRIFTED, "the ballot rests on briefs that are not the record's; fetch them again")

// voter is what the record notes of a validator's ballots.
type voter struct {
	refused []*pb.RefusedVote
}

// ballot is a ballot whose validator and seat have been checked.
type ballot struct {
	*pb.Ballot
	hash    [32]byte
	row     int32
	round   *vote.Round
	holding committee.Holding
	key     vote.Key
	// fates has an item for each vote. They are filled in as the votes are judged.
	fates []pb.Fate
	// marks has an item for each vote too, which is unmarked until its tag has been checked.
	marks []mark
}

func (b *ballot) place(i int) committee.Place { return b.round.PlaceAt(b.GetVotes(), i) }

func (b *ballot) tag(i int) vote.Tag { return vote.TagAt(b.GetVotes(), i) }

func (b *ballot) counted() (votes int) {
	for _, fate := range b.fates {
		if fate == pb.Fate_FATE_COUNTED {
			votes++
		}
	}
	return votes
}

// readBallot checks a ballot, and judges its votes by the seal.
func (s *Epoch) readBallot(posted *pb.Ballot) (*ballot, error) {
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
	if err := validator.checkSigner(posted.GetSigner()); err != nil {
		return nil, err
	}
	seat := s.table.Seat(int(validator.row))
	if given := posted.GetSeat(); seat != (committee.Seat{Offset: given.GetOffset(), Weight: given.GetWeight()}) {
		return nil, pb.Refuse(pb.Reason_REASON_DRIFTED, "the sealed table gives this validator weight %d at offset %d, not %d at %d; fetch the seat again",
			seat.Weight, seat.Offset, given.GetWeight(), given.GetOffset())
	}
	round := s.voting.rounds[posted.GetRound()-1]
	if round == nil {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no second committees", s.Number())
	}
	votes := len(posted.GetVotes()) / vote.Size
	b := &ballot{
		Ballot: posted, hash: [32]byte(protocol.BallotHash(s.network, posted)), row: validator.row, round: round,
		holding: round.Holding(seat), key: round.Key(posted.GetValidator()),
		fates: make([]pb.Fate, votes), marks: make([]mark, votes),
	}
	for i := range b.fates {
		b.fates[i] = s.voting.fateBySeal(b, b.place(i))
	}
	return b, nil
}

// validator returns the account of a key that holds a row of the weight table.
func (s *Epoch) validator(key []byte) (*account, error) {
	if err := checkKey(key); err != nil {
		return nil, err
	}
	a := s.bank.of(key)
	if a == nil || a.row == absent {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no weight in epoch %d, so it sits on no committee", s.Number())
	}
	return a, nil
}

// fateBySeal judges a ballot's vote on a place as far as the seal alone can.
func (v *voting) fateBySeal(b *ballot, p committee.Place) pb.Fate {
	switch {
	case int(p.Claim) >= len(v.claims):
		return pb.Fate_FATE_NO_SUCH_CLAIM
	case !b.holding.Has(p):
		return pb.Fate_FATE_NOT_IN_COMMITTEE
	}
	return pb.Fate_FATE_COUNTED
}

// fateNow judges the i-th vote of a ballot, which is on the given place, and which fateBySeal would count.
func (s *Epoch) fateNow(b *ballot, i int, p committee.Place) pb.Fate {
	round := b.round.Number
	votes, listed := s.voting.panel(p.Claim, round)
	switch {
	case round == protocol.FirstRound && s.clock.pastMidpoint && !s.hasCommittee(p.Claim):
		return pb.Fate_FATE_NOT_CALLED
	case round == protocol.SecondRound && b.round.Checks(p.Slot, listed).Empty():
		return pb.Fate_FATE_NOT_CALLED
	case votes.voted(b.round.Position(p.Slot)):
		return pb.Fate_FATE_DUPLICATE
	case b.tag(i) == vote.Tag{} && !s.voting.status(p.Claim).ruledFalse:
		return pb.Fate_FATE_DAMAGED_BRIEF
	case s.votingClosed(round):
		return pb.Fate_FATE_LATE
	}
	return pb.Fate_FATE_COUNTED
}

func (s *Epoch) votingClosed(round uint32) bool {
	if round == protocol.FirstRound {
		return s.Phase() > pb.Phase_PHASE_VALIDATION || s.summary.GetInheritedVotes()
	}
	return s.clock.pastSecondDeadline
}

func (v *voter) noteRefused(b *ballot) {
	for i, fate := range b.fates {
		if fate != pb.Fate_FATE_COUNTED && len(v.refused) < maxRefusedVotes {
			v.refused = append(v.refused, &pb.RefusedVote{Round: b.round.Number, Claim: uint64(b.place(i).Claim), Fate: fate})
		}
	}
}

// runBallots carries out the commands at the given places, which are ballots, and then reviews all that the entry has changed.
func (l *Ledger) runBallots(commands []*pb.Command, at []int, results []Result) {
	ballots, from := make([]*ballot, 0, len(at)), make([]int, 0, len(at))
	for _, i := range at {
		b, err := l.readBallot(commands[i].GetBallot())
		switch {
		case err != nil:
			results[i].Err = err
		case l.voting.ballots[b.hash] != nil:
			results[i].Receipt = l.firstReceipt(b)
		case l.rules() >= protocol.Version4 && !l.restsOnRecord(b):
			results[i].Err = ErrOtherBriefs
		default:
			ballots, from = append(ballots, b), append(from, i)
		}
	}
	l.count(ballots)
	for n, b := range ballots {
		results[from[n]] = l.logBallot(b)
	}
}

// firstReceipt returns the receipt that a ballot got when it was logged, or nil if it has not been.
func (s *Epoch) firstReceipt(b *ballot) *pb.Receipt {
	earlier := s.voting.ballots[b.hash]
	if earlier == nil {
		return nil
	}
	receipt := s.receipt(b)
	receipt.Index, receipt.Stamp, receipt.Fates = earlier.GetIndex(), earlier.GetStamp(), slices.Clone(earlier.GetFates())
	if receipt.Fates == nil {
		receipt.Fates = slices.Repeat([]pb.Fate{pb.Fate_FATE_COUNTED}, len(b.fates))
	}
	return receipt
}

func (s *Epoch) receipt(b *ballot) *pb.Receipt {
	return &pb.Receipt{Epoch: s.Number(), BallotHash: b.hash[:], Fates: b.fates}
}

// notWorthLogging returns the receipt of a judged ballot in which nothing counts, if it is
// a repeat or its validator's record has no room to note it. Otherwise it returns nil.
func (s *Epoch) notWorthLogging(b *ballot) *pb.Receipt {
	if receipt := s.firstReceipt(b); receipt != nil {
		return receipt
	}
	if len(s.voting.voters[b.row].refused) == maxRefusedVotes {
		return s.receipt(b)
	}
	return nil
}

// logBallot notes a ballot whose votes have been judged and counted.
func (l *Ledger) logBallot(b *ballot) Result {
	counted, delayed := b.counted(), l.newlyDelayed(b)
	if counted+delayed == 0 {
		if receipt := l.notWorthLogging(b); receipt != nil {
			return Result{Receipt: receipt}
		}
	}
	logged := &pb.Receipt{Index: l.index, Stamp: l.now}
	if counted < len(b.fates) {
		logged.Fates = slices.Clone(b.fates)
		l.voting.voters[b.row].noteRefused(b)
		l.noteLate(b)
	}
	l.voting.ballots[b.hash] = logged
	receipt := l.receipt(b)
	receipt.Index, receipt.Stamp = l.index, l.now
	return Result{Changes: true, Receipt: receipt}
}

func (s *Epoch) restsOnRecord(b *ballot) bool {
	want := b.round.BriefsHash(b.GetVotes(), func(claim uint32) vote.Brief {
		if int(claim) >= len(s.snapshot.claims) {
			return vote.Brief{Claim: claim}
		}
		return s.Brief(claim, b.round.Number)
	})
	return bytes.Equal(want, b.GetBriefsHash())
}
