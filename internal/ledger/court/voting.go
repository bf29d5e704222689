package court

import (
	"math/bits"
	"sync/atomic"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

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

func (c *Court) status(claim uint32) *status {
	if s := c.statuses[claim].Load(); s != nil {
		return s
	}
	return &untouched
}

func (c *Court) change(claim uint32, edit func(*status)) {
	s := *c.status(claim)
	edit(&s)
	c.statuses[claim].Store(&s)
}

func (c *Court) open(claim uint32, outputs []byte, stamp int64) {
	c.outputs[claim] = vote.Opened(outputs)
	c.claims[claim].openedAt.Store(stamp) // guard: opening-time
	c.openedBits[claim/64].Or(1 << (claim % 64))
}

// final reports whether it is known for good whether the claim is accepted.
func (s *status) final() bool { return s.accepted || s.ruledFalse || s.givenUp || s.closed() }

// closed reports whether the claim has all its facts.
func (s *status) closed() bool {
	return s.resolution != nil || s.verdict != nil && s.verdict.GetOutcome() != pb.Outcome_OUTCOME_UNDECIDED
}

// hasCommittee reports whether a claim was opened in time for its first committee.
func (s *Sitting) hasCommittee(claim uint32) bool {
	openedAt := s.claims[claim].openedAt.Load()
	return openedAt != 0 && openedAt <= s.Epoch.GetMidpoint()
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
func (c *Court) panel(claim, round uint32) (panel, vote.Samples) {
	if round == protocol.FirstRound {
		return c.claims[claim].first[:], vote.All()
	}
	if second := c.status(claim).second; second != nil {
		return second.votes[:], second.listed
	}
	return nil, vote.Samples{}
}

// listed returns the samples that a claim's committee is asked for.
func (c *Court) listed(claim, round uint32) vote.Samples {
	if round == protocol.FirstRound {
		return vote.All()
	}
	_, listed := c.panel(claim, round)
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

// makeWritten makes a slice and writes to all of it, on all cores. Otherwise the applying goroutine would
// wait for the kernel twice a page: at the first read, and again at the first write.
func makeWritten[T any](n int) []T {
	const itemsAWorker = 1 << 15
	items := make([]T, n)
	parallel.Runs(n, itemsAWorker, func(from, to int) { clear(items[from:to]) })
	return items
}
