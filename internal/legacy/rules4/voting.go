package rules4

import (
	"math/bits"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// voting is all that happens to a sealed epoch's claims.
type voting struct {
	// rounds has no second item if the epoch has no second committees.
	rounds [2]*vote.Round
	claims []claim
	// voters is by row of the weight table.
	voters []voter
	// ballots holds, by hash, each logged ballot's index and stamp, and its fates unless every vote counted.
	ballots map[[32]byte]*pb.Receipt
	// delayed holds a mark for each lateSlot that has voted in a backlog.
	delayed map[lateSlot]mark
	tagger  vote.Tagger
}

// claim is one of the sealed list.
type claim struct {
	status
	first [marks * committee.Slots / 64]uint64
	early []earlyVote
	// outputs is nil while openedAt is 0.
	openedAt int64
	outputs  *vote.Outputs
	// patience is how many more valid votes can come before one of them could
	// change the claim's outcome.
	patience int32
}

// status is what is known of a claim, beside its opening and its first votes.
type status struct {
	acceptance, verdict, resolution *pb.Fact
	// accepted is set once every sample is covered, whichever fact said so.
	accepted bool
	// A claim with a sample on which the module failed is spoilt when another would be accepted.
	hasFailedSample, spoilt bool
	evidence
	// second is nil until the claim is called.
	second *secondCommittee
	// inherited is the claim's record under rules 2, if its voting began under those.
	inherited *pb.ClaimRecord
}

// secondCommittee is a claim's call and the votes that answer it.
type secondCommittee struct {
	calledAt int64
	listed   vote.Samples
	votes    [marks * committee.SecondSlots / 64]uint64
}

func (l *Ledger) beginVoting() {
	l.voting = &voting{
		rounds: [2]*vote.Round{vote.NewRound(l.summary, protocol.FirstRound), vote.NewRound(l.summary, protocol.SecondRound)},
		claims: make([]claim, len(l.snapshot.claims)), voters: make([]voter, l.table.Len()),
		ballots: map[[32]byte]*pb.Receipt{}, delayed: map[lateSlot]mark{},
	}
}

func (v *voting) status(claim uint32) *status { return &v.claims[claim].status }

func (v *voting) change(claim uint32, edit func(*status)) { edit(v.status(claim)) }

func (v *voting) opened(claim uint32) bool { return v.claims[claim].outputs != nil }

func (v *voting) open(claim uint32, outputs []byte, stamp int64) {
	v.claims[claim].outputs, v.claims[claim].openedAt = vote.Opened(outputs), stamp
}

// final reports whether it is known for good whether the claim is accepted.
func (s *status) final() bool { return s.accepted || s.ruledFalse || s.givenUp || s.closed() }

// closed reports whether the claim has all its facts.
func (s *status) closed() bool {
	return s.resolution != nil || s.verdict != nil && s.verdict.GetOutcome() != pb.Outcome_OUTCOME_UNDECIDED
}

// hasCommittee reports whether a claim was opened in time for its first committee.
func (s *Epoch) hasCommittee(claim uint32) bool {
	openedAt := s.voting.claims[claim].openedAt
	return openedAt != 0 && openedAt <= s.summary.GetMidpoint()
}

// mark is what a slot's vote turned out to be.
type mark uint8

const (
	// unmarked is a vote that came before its claim's opening.
	unmarked mark = iota
	valid
	invalid
	marks = iota
)

// panel holds one committee's votes: for each mark, a bit for each position. Bits are only ever set.
type panel []uint64

// panel returns the votes of a claim's committee and the samples that it is asked for, or nil if it is not called.
func (v *voting) panel(claim, round uint32) (panel, vote.Samples) {
	if round == protocol.FirstRound {
		return v.claims[claim].first[:], vote.All()
	}
	if second := v.status(claim).second; second != nil {
		return second.votes[:], second.listed
	}
	return nil, vote.Samples{}
}

// listed returns the samples that a claim's committee is asked for.
func (v *voting) listed(claim, round uint32) vote.Samples {
	if round == protocol.FirstRound {
		return vote.All()
	}
	_, listed := v.panel(claim, round)
	return listed
}

// bitOf returns where a panel keeps a position's mark.
func bitOf(position int, m mark) (word uint, bit uint64) {
	return uint(position)/64*marks + uint(m), 1 << (uint(position) % 64)
}

func (p panel) set(position int, m mark) {
	word, bit := bitOf(position, m)
	p[word] |= bit
}

func (p panel) has(position int, m mark) bool {
	word, bit := bitOf(position, m)
	return p[word]&bit != 0
}

func (p panel) voted(position int) bool {
	return p.has(position, unmarked) || p.has(position, valid) || p.has(position, invalid)
}

func (p panel) count(m mark) (slots int) {
	for word := int(m); word < len(p); word += marks {
		slots += bits.OnesCount64(p[word])
	}
	return slots
}

// covered returns the listed samples that the valid votes cover.
func (p panel) covered(listed vote.Samples) vote.Samples {
	var words [committee.SecondSlots / 64]uint64
	count := len(p) / marks
	for i := range count {
		words[i] = p[i*marks+int(valid)]
	}
	return vote.Covered(words[:count], listed, vote.Spot())
}

// recorded returns the votes as the record keeps them, in order of slot.
func (p panel) recorded(round *vote.Round) []byte {
	votes := make([]byte, round.Size())
	for slot := range votes {
		switch position := round.Position(uint16(slot)); {
		case p.has(position, valid):
			votes[slot] = protocol.SlotValid
		case p.has(position, invalid):
			votes[slot] = protocol.SlotInvalid
		case p.has(position, unmarked):
			votes[slot] = protocol.SlotEarly
		}
	}
	return votes
}
