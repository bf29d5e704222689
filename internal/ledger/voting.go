package ledger

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// voting is all that happens to a sealed epoch's claims. What every vote touches lies in flat arrays.
type voting struct {
	// rounds has no second item if the epoch has no second committees.
	rounds [2]*vote.Round
	// These three are by claim. A claim's outputs are written before its openedAt, and read only after it.
	claims   []claim
	outputs  []*vote.Outputs
	statuses []atomic.Pointer[status]
	// openedBits has a bit for each claim, set after its openedAt. Unlike claims, it fits the nearest caches.
	openedBits []atomic.Uint64
	early      earlyVotes
	// voters is by row of the weight table.
	voters  []voter
	ballots loggedBallots
	// late is by claim.
	late []lateVotes
	// complete is how many of the first claims are known to lack no owed vote. It is for Apply alone.
	complete uint32
}

// claim is the part of a claim that votes touch. It fills one cache line.
type claim struct {
	first    [marks * committee.Slots / 64]atomic.Uint64
	openedAt atomic.Int64
	// patience is how many more valid votes can come before one of them could
	// change the claim's outcome. Unlike the rest, it is for Apply alone.
	patience int32
}

// status is the rest of what is known of a claim. It is replaced whole.
type status struct {
	acceptance, verdict, resolution *pb.Fact
	// accepted is set once every sample is covered, whichever fact said so.
	accepted bool
	// A claim with a sample on which the module failed is spoilt when another would be accepted.
	hasFailedSample, spoilt bool
	evidence
	// second is nil until the claim is called.
	second *secondCommittee
}

// secondCommittee is a claim's call and the votes that answer it.
type secondCommittee struct {
	calledAt int64
	// calledIn is the index of the entry.
	calledIn uint64
	listed   vote.Samples
	votes    [marks * committee.SecondSlots / 64]atomic.Uint64
	// lateValid is a slotSet.
	lateValid [committee.SecondSlots / 64]atomic.Uint64
}

// untouched is the status of a claim to which nothing has happened.
var untouched status

func (l *Ledger) beginVoting() {
	claims := len(l.snapshot.claims)
	l.voting = &voting{
		rounds: [2]*vote.Round{vote.NewRound(l.summary, protocol.FirstRound), vote.NewRound(l.summary, protocol.SecondRound)},
		claims: makeWritten[claim](claims), outputs: slices.Repeat([]*vote.Outputs{new(vote.Outputs)}, claims), statuses: makeWritten[atomic.Pointer[status]](claims),
		openedBits: make([]atomic.Uint64, claims/64+1), voters: makeWritten[voter](l.table.Len()), ballots: newLoggedBallots(len(l.snapshot.members)),
		late:  make([]lateVotes, claims),
		early: earlyVotes{byClaim: makeWritten[atomic.Pointer[earlyPanel]](claims), keys: makeWritten[vote.Key](l.table.Len())},
	}
}

func (v *voting) status(claim uint32) *status {
	if s := v.statuses[claim].Load(); s != nil {
		return s
	}
	return &untouched
}

func (v *voting) change(claim uint32, edit func(*status)) {
	s := *v.status(claim)
	edit(&s)
	v.statuses[claim].Store(&s)
}

func (v *voting) opened(claim uint32) bool { return v.openedBits[claim/64].Load()&(1<<(claim%64)) != 0 }

func (v *voting) open(claim uint32, outputs []byte, stamp int64) {
	v.outputs[claim] = vote.Opened(outputs)
	v.claims[claim].openedAt.Store(stamp) // guard: opening-time
	v.openedBits[claim/64].Or(1 << (claim % 64))
}

// final reports whether it is known for good whether the claim is accepted.
func (s *status) final() bool { return s.accepted || s.ruledFalse || s.givenUp || s.closed() }

// closed reports whether the claim has all its facts.
func (s *status) closed() bool {
	return s.resolution != nil || s.verdict != nil && s.verdict.GetOutcome() != pb.Outcome_OUTCOME_UNDECIDED
}

// hasCommittee reports whether a claim was opened in time for its first committee.
func (s *state) hasCommittee(claim uint32) bool {
	openedAt := s.voting.claims[claim].openedAt.Load()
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
type panel []atomic.Uint64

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
	p[word].Or(bit)
}

func (p panel) has(position int, m mark) bool {
	word, bit := bitOf(position, m)
	return p[word].Load()&bit != 0
}

func (p panel) voted(position int) bool {
	return p.has(position, unmarked) || p.has(position, valid) || p.has(position, invalid)
}

func (p panel) count(m mark) (slots int) {
	for word := int(m); word < len(p); word += marks {
		slots += bits.OnesCount64(p[word].Load())
	}
	return slots
}

// covered returns the listed samples that the valid votes cover.
func (p panel) covered(listed vote.Samples) vote.Samples {
	var words [committee.SecondSlots / 64]uint64
	count := len(p) / marks
	for i := range count {
		words[i] = p[i*marks+int(valid)].Load()
	}
	return vote.Covered(words[:count], listed)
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
