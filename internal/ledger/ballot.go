package ledger

import (
	"slices"
	"sync"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const (
	// maxRefusedVotes bounds how many of a validator's refused votes the record
	// notes in an epoch. Past it, a ballot in which nothing counts is not logged.
	maxRefusedVotes = 64
	// commandsAWorker is how many commands make a piece of work worth handing to another core.
	commandsAWorker = 8
)

// marker is the room in which votes are marked.
type marker struct {
	vote.Tagger
	places []committee.Place
}

var markers = sync.Pool{New: func() any { return new(marker) }}

// voter is what the record notes of a validator's ballots.
type voter struct {
	refused atomic.Pointer[[]*pb.RefusedVote]
	// junk is its logged votes that were refused, less those that counted. It is capped,
	// or each slot could carry a full ballot into the log and into keepers' memory.
	junk atomic.Int64
}

func (v *voter) refusedVotes() []*pb.RefusedVote {
	if refused := v.refused.Load(); refused != nil {
		return *refused
	}
	return nil
}

// loggedBallot is the least from which a ballot's receipt can be made again.
type loggedBallot struct {
	index uint64
	stamp int64
	// fates is nil if every vote counted.
	fates []pb.Fate
}

// ballot is a ballot as far as it can be judged from the seal and the openings, whatever other ballots do.
type ballot struct {
	*pb.Ballot
	hash  [32]byte
	row   int32
	round *vote.Round
	key   vote.Key
	// fates has FATE_COUNTED for each vote on a slot that the validator holds.
	fates []pb.Fate
	// places and marks are those of the first votes, up to any on a claim that does not exist.
	places []committee.Place
	marks  []mark
}

func (b *ballot) tag(i int) vote.Tag { return vote.TagAt(b.GetVotes(), i) }

// readBallots reads and marks an entry's ballots on all cores. It leaves nil for any other command.
func (l *Ledger) readBallots(commands []*pb.Command) []*ballot {
	ballots := make([]*ballot, len(commands))
	if !slices.ContainsFunc(commands, func(c *pb.Command) bool { return c.GetBallot() != nil }) {
		return ballots
	}
	inParallel(len(commands), commandsAWorker, func(from, to int) {
		for i := from; i < to; i++ {
			if commands[i].GetBallot() == nil || checkShape(commands[i]) != nil {
				continue
			}
			if b, err := l.readBallot(commands[i].GetBallot()); err == nil {
				l.markVotes(b)
				ballots[i] = b
			}
		}
	})
	return ballots
}

// readBallot finds which of a ballot's slots its validator holds.
func (s *state) readBallot(posted *pb.Ballot) (*ballot, error) {
	if err := s.needSeal(posted.GetEpoch(), posted.GetSealId()); err != nil {
		return nil, err
	}
	row, err := s.rowOf(posted.GetValidator())
	if err != nil {
		return nil, err
	}
	seat := s.table.Seat(int(row))
	if given := posted.GetSeat(); seat != (committee.Seat{Offset: given.GetOffset(), Weight: given.GetWeight()}) {
		return nil, pb.Refuse(pb.Reason_REASON_DRIFTED, "the sealed table gives this validator weight %d at offset %d, not %d at %d; fetch the seat again",
			seat.Weight, seat.Offset, given.GetWeight(), given.GetOffset())
	}
	round, err := s.round(posted.GetRound())
	if err != nil {
		return nil, err
	}
	count := len(posted.GetVotes()) / vote.Size
	b := &ballot{
		Ballot: posted, hash: [32]byte(protocol.BallotHash(s.network, posted)), row: row,
		round: round, key: round.Key(posted.GetValidator()), fates: make([]pb.Fate, count), places: make([]committee.Place, 0, count),
	}
	holding := round.Holding(seat)
	for i := range b.fates {
		place := round.PlaceAt(posted.GetVotes(), i)
		if int(place.Claim) >= len(s.voting.claims) {
			b.fates[i] = pb.Fate_FATE_NO_SUCH_CLAIM
			continue
		}
		b.places, b.fates[i] = append(b.places, place), pb.Fate_FATE_COUNTED
		if !holding.Has(place) {
			b.fates[i] = pb.Fate_FATE_NOT_IN_COMMITTEE
		}
	}
	return b, nil
}

// rowOf returns the row of the weight table that a key holds.
func (s *state) rowOf(key []byte) (int32, error) {
	if err := checkKey(key); err != nil {
		return 0, err
	}
	a := s.bank.of(key)
	if a == nil || a.row == absent {
		return 0, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "this key has no weight in epoch %d, so it sits on no committee", s.number())
	}
	return a.row, nil
}

func (s *state) round(number uint32) (*vote.Round, error) {
	if err := checkRound(number); err != nil {
		return nil, err
	}
	if s.voting.rounds[number-1] == nil {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "epoch %d has no second committees", s.number())
	}
	return s.voting.rounds[number-1], nil
}

// markVotes holds each vote that may count against its claim's opening, where there is one.
func (s *state) markVotes(b *ballot) {
	m := markers.Get().(*marker)
	defer markers.Put(m)
	b.marks, m.places = make([]mark, len(b.places)), m.places[:0]
	for i, place := range b.places {
		if b.fates[i] != pb.Fate_FATE_COUNTED || !s.voting.opened(place.Claim) {
			continue
		}
		if b.round.Number == protocol.FirstRound || s.voting.status(place.Claim).second != nil {
			b.marks[i], m.places = invalid, append(m.places, place) // until its tag is known
		}
	}
	if b.round.Number == protocol.FirstRound {
		s.voting.fetchOutputs(m.places)
	}
	for _, place := range m.places {
		m.Add(b.round, &b.key, place, s.voting.listed(place.Claim, b.round.Number), &s.voting.outputs[place.Claim])
	}
	tags := m.Tags()
	for i := range b.marks {
		if b.marks[i] != unmarked {
			b.marks[i], tags = markOf(b.tag(i), tags[0]), tags[1:]
		}
	}
}

func (s *state) planBallot(b *ballot) (plan, error) {
	counted := s.judgeVotes(b)
	receipt := &pb.Receipt{Epoch: s.number(), BallotHash: b.hash[:], Fates: b.fates}
	// This comes after the judging, or a reader could take a ballot that is being applied for its own duplicate.
	if found, logged := s.voting.ballots.Load(b.hash); logged {
		earlier := found.(*loggedBallot)
		receipt.Index, receipt.Stamp, receipt.Fates = earlier.index, earlier.stamp, slices.Clone(earlier.fates)
		if earlier.fates == nil {
			receipt.Fates = slices.Repeat([]pb.Fate{pb.Fate_FATE_COUNTED}, len(b.fates))
		}
		return plan{receipt: receipt}, nil
	}
	voter, refused := &s.voting.voters[b.row], len(b.fates)-counted
	if counted == 0 && len(voter.refusedVotes()) == maxRefusedVotes {
		return plan{receipt: receipt}, nil
	}
	if refused > 0 && voter.junk.Load() > protocol.MaxVotes {
		return plan{}, pb.Refuse(pb.Reason_REASON_LIMIT, "too many of this validator's votes have been refused in epoch %d; send only those that it has yet to cast", s.number())
	}
	return plan{receipt: receipt, change: func(l *Ledger) {
		receipt.Index, receipt.Stamp = l.index, l.now
		logged := &loggedBallot{index: l.index, stamp: l.now}
		if refused > 0 {
			logged.fates = slices.Clone(b.fates)
		}
		l.voting.ballots.Store(b.hash, logged)
		voter.junk.Add(int64(refused - counted))
		if refused > 0 {
			voter.noteRefused(b)
		}
		l.countVotes(b)
	}}, nil
}

// judgeVotes gives each vote on a slot of the validator's its fate, and returns how many count.
func (s *state) judgeVotes(b *ballot) (counted int) {
	round := b.round.Number
	closed := s.votingClosed(round)
	s.voting.fetchClaims(b.places)
	for i, v := range b.places {
		if b.fates[i] != pb.Fate_FATE_COUNTED {
			continue
		}
		votes, listed := s.voting.panel(v.Claim, round)
		switch {
		case votes == nil, round == protocol.FirstRound && s.clock.pastMidpoint && !s.hasCommittee(v.Claim):
			b.fates[i] = pb.Fate_FATE_NOT_CALLED
		case round == protocol.SecondRound && b.round.Checks(v.Slot, listed).Empty():
			b.fates[i] = pb.Fate_FATE_NOT_CALLED
		case votes.voted(b.round.Position(v.Slot)):
			b.fates[i] = pb.Fate_FATE_DUPLICATE
		case b.tag(i) == vote.Tag{} && !s.voting.status(v.Claim).ruledFalse:
			b.fates[i] = pb.Fate_FATE_DAMAGED_BRIEF
		case closed:
			b.fates[i] = pb.Fate_FATE_LATE
		default:
			counted++
		}
	}
	return counted
}

func (s *state) votingClosed(round uint32) bool {
	if round == protocol.FirstRound {
		return s.phase() > pb.Phase_PHASE_VALIDATION || s.summary.GetInheritedVotes()
	}
	return s.clock.pastSecondDeadline
}

func (v *voter) noteRefused(b *ballot) {
	refused := slices.Clone(v.refusedVotes())
	for i, fate := range b.fates {
		if fate != pb.Fate_FATE_COUNTED && len(refused) < maxRefusedVotes {
			refused = append(refused, &pb.RefusedVote{Round: b.round.Number, Claim: uint64(b.round.PlaceAt(b.GetVotes(), i).Claim), Fate: fate})
		}
	}
	v.refused.Store(&refused)
}

func (l *Ledger) countVotes(b *ballot) {
	first := b.round.Number == protocol.FirstRound
	if b.marks == nil || !first && slices.Contains(b.marks, unmarked) {
		l.markVotes(b) // the seed or the call was in this very entry
	}
	if first && l.early.byClaim != nil && slices.Contains(b.marks, unmarked) {
		l.early.keys[b.row] = b.key
		l.early.fetchPanels(b.places)
	}
	var marked uint64
	for i, v := range b.places {
		if b.fates[i] != pb.Fate_FATE_COUNTED {
			continue
		}
		m := b.marks[i]
		votes, _ := l.voting.panel(v.Claim, b.round.Number)
		if b.tag(i) == (vote.Tag{}) {
			m = invalid
		}
		votes.set(b.round.Position(v.Slot), m)
		if m == unmarked {
			l.early.keep(v, b.tag(i), b.row)
			continue
		}
		marked++
		c := &l.voting.claims[v.Claim]
		c.patience--
		if c.patience <= 0 || m == invalid {
			l.touch(v.Claim)
		}
	}
	if first {
		l.counts().SlotsVoted += marked
	}
}
