package checks

import (
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/vote"
)

// For most of its time a claim only waits for its opening, or for the votes of either committee. A glance shows that at a small part of the cost of a look.

// waiting is what a survey needs of a claim that has nothing due.
type waiting struct {
	// looked is the glance before the last look. It is of use only if nothingDue is set, which leaves out what a second committee can cover.
	looked     court.Glance
	nothingDue bool
	// uncovered is how many samples were uncovered at that look.
	uncovered uint8
	opened    bool
	votes     uint8
	// called is set once it is before its second committee. The planner saw that at calledAt, with listed samples uncovered.
	called   bool
	listed   uint8
	calledAt time.Duration
	// openedSeen is the epoch's listened time at its opening.
	openedSeen time.Duration
	// lastVote is the time from the seed to its latest vote.
	lastVote time.Duration
	// silentSince is the epoch's listened time at its opening or its last vote.
	silentSince time.Duration
}

// stillWaits notes a claim's new votes, and reports whether a look at it would surely find nothing to do.
func (e *epoch) stillWaits(view *ledger.View, w *waiting, glance court.Glance, now time.Duration) bool {
	switch {
	case !w.nothingDue || glance.Revision != w.looked.Revision || glance.Opened != w.opened:
		return false
	case !w.opened:
		return true
	case view.Phase() != pb.Phase_PHASE_VALIDATION || glance.Votes == committee.Slots && !w.called:
		return false
	}
	e.noteVotes(w, glance.Votes, now)
	if w.called {
		return e.inHeadStart(w, now)
	}
	leastUncovered := int(w.uncovered) - vote.Window*int(glance.Votes-w.looked.Votes)
	return !e.fewAreLeft(leastUncovered) && !e.awaitsNoVotes(w)
}

func (e *epoch) noteVotes(w *waiting, votes uint8, now time.Duration) {
	if votes <= w.votes {
		return
	}
	if w.votes == 0 {
		e.voted++
	}
	e.votes += int(votes - w.votes)
	e.lastVotes += now - e.seedSeen - w.lastVote
	w.votes, w.lastVote, w.silentSince = votes, now-e.seedSeen, e.listened
}
