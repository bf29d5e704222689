package court

import (
	"sync/atomic"

	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// claim is the part of a claim that most reviews need, beside its valid votes.
type claim struct {
	invalid  firstBits
	openedAt atomic.Int64
	// marked is set as it is opened, if that is in time for its first committee.
	marked atomic.Bool
	// refiled is set once one of its early tags has been replaced. It is for Apply alone.
	refiled bool
	// class is its place among the court's classes. small is set if that has no committees.
	class uint8
	small bool
	// expected is that of its Claim.
	expected bool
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
	listed   vote.Samples
	// cast and invalid are by position, and lateValid by slot. The first is part of the court's secondCast.
	cast               *secondBits
	invalid, lateValid secondBits
}

// listedBy returns the samples for which a claim was called by an entry, or before it.
func (c *Court) listedBy(claim uint32, index uint64) vote.Samples {
	if !c.called.has(claim) || c.lastCallIn.Load() > index && c.calledIn[claim] > index {
		return vote.Samples{}
	}
	return c.dockets[claim].listed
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
	c.setStatus(claim, &s)
}

func (c *Court) setStatus(claim uint32, s *status) {
	c.changes.Note(&c.statuses[claim], c.statuses[claim].Load())
	if s.ruledFalse {
		c.ruledFalse.add(claim)
	}
	c.statuses[claim].Store(s)
}

func (c *Court) open(claim uint32, outputs *vote.Outputs, stamp int64) {
	c.outputs.set(claim, outputs)
	c.changes.Note(&c.claims[claim].openedAt, int64(0))
	c.claims[claim].openedAt.Store(stamp) // guard: opening-time
	c.opened.add(claim)
}

// final reports whether it is known for good whether the claim is accepted.
func (s *status) final() bool { return s.accepted || s.ruledFalse || s.givenUp || s.closed() }

// closed reports whether the claim has all its facts.
func (s *status) closed() bool {
	return s.resolution != nil || s.verdict != nil && s.verdict.GetOutcome() != pb.Outcome_OUTCOME_UNDECIDED
}

// hasCommittee reports whether a claim has a first committee.
func (s *View) hasCommittee(claim uint32) bool {
	return !s.claims[claim].small && s.openedInTime(claim)
}

func (s *View) openedInTime(claim uint32) bool {
	openedAt := s.claims[claim].openedAt.Load()
	return openedAt != 0 && openedAt <= s.Epoch.GetMidpoint()
}

// makeWritten makes a slice and writes to all of it, on all cores. Otherwise the applying goroutine would
// wait for the kernel twice a page: at the first read, and again at the first write.
func makeWritten[T any](n int) []T {
	const itemsAWorker = 1 << 15
	items := make([]T, n)
	parallel.Runs(n, itemsAWorker, func(from, to int) { clear(items[from:to]) })
	return items
}
