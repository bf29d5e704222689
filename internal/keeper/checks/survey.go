package checks

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/vote"
)

// The kinds of task, most urgent first.
const (
	knownHost = iota
	newcomer
	// called is for samples that a second committee is expected to cover.
	called
	// These are for other keepers' samples. See overdue.
	takenOver
	takenOverLater
)

// task is some samples of one claim that this keeper should run.
type task struct {
	claim uint32
	kind  uint8
	// due counts the samples that the claim needs of all keepers together. It is 0 for called ones, which go in order of claim alone.
	due     uint8
	samples vote.Samples
	// inModule holds the samples that must not rest on a runner. See inPlaceOfLive.
	inModule vote.Samples
	// These are set once the task is in a job. Of the disputed samples, this keeper has ruled on the spoken, and the doubted take two engines.
	disputed, spoken, doubted, foreseen vote.Samples
}

const (
	// claimsASlice is how many claims a survey looks at before it lets a free worker have a job. A look takes about half a
	// microsecond, and one at all of 100,000 left a fifth of the workers' time idle. journal/where-the-time-goes.md has the figures.
	claimsASlice = 512
	// Drawing a second committee takes as long as looksADraw looks.
	looksADraw = 32
)

// survey looks at each claim that is not final, a slice at a time. Until it ends, jobs come from the queue of the last one.
type survey struct {
	// looked counts the pending claims that it has passed, and kept those of them that are not final. They are moved to the front.
	looked, kept int
	// effort counts the looks of the last slice, which was at movedAt.
	effort  int
	movedAt time.Duration
	// found has the tasks by kind and by their due, each list in order of claim.
	found [takenOverLater + 1][puzzle.Samples + 1][]task
	// pressing is set if the next may lead to a call, so that no backlog puts it off.
	pressing bool
	// hasEnded is set once one has. queued is its whole queue, of which the last unhurried are left to others for now.
	hasEnded  bool
	queued    []task
	unhurried int
	// listed counts the samples that were listed for second committees, of the claims that it has kept.
	listed int
	// idleAt and unprepared become the epoch's.
	idleAt     uint64
	unprepared int
}

// isMoving reports whether a survey is under way, and has lately had its turn.
func (s *survey) isMoving(now time.Duration) bool {
	return s.looked > 0 && now-s.movedAt < leastSurveyGap
}

// surveySome looks at the next slice. After the last, it queues the samples that are due, cheapest claim first, and makes any call.
func (p *classPlanner) surveySome(view *ledger.View, now Moment) {
	e, s := p.epoch, &p.epoch.survey
	if s.looked == 0 {
		s.idleAt, s.unprepared, s.listed, s.pressing = view.Index(), 0, 0, false
		e.calls.gaps, e.calls.voting, e.calls.unopened = e.calls.gaps[:0], e.calls.voting[:0], 0
	}
	s.effort, s.movedAt = 0, now.Now
	for s.effort < claimsASlice && s.looked < len(e.pending) {
		index := e.pending[s.looked]
		s.looked++
		s.effort++
		final := p.look(view, now, index)
		if final {
			e.lastProgress = e.listened
			e.noteFinding(view, index)
			continue
		}
		e.pending[s.kept] = index
		s.kept++
		if w := &e.claims[index].waiting; w.opened {
			s.idleAt, s.listed = 0, s.listed+int(w.listed)
			if w.votes < committee.Slots && !e.awaitsNoVotes(w) {
				e.calls.voting = append(e.calls.voting, index)
			}
			continue
		}
		e.calls.unopened++
		if index >= e.nextAhead {
			s.unprepared++
		}
	}
	if s.looked < len(e.pending) {
		return
	}
	e.endSurvey(view)
	e.headStart = min(e.timeFor(s.listed/max(len(now.Live), 1))/headStartDivisor, e.firstRound())
	p.callSecondCommittees(view, now)
}

func (e *epoch) endSurvey(view *ledger.View) {
	s := &e.survey
	e.pending, e.idleAt, e.unprepared = e.pending[:s.kept], s.idleAt, s.unprepared
	s.looked, s.kept = 0, 0
	if e.mustWorkAhead(view) {
		e.idleAt = 0
	}
	e.allowance = e.samplesToSpare(view.Summary().GetCounts()) / max(len(e.pending), 1)
	s.hasEnded, s.queued, s.unhurried = true, s.queued[:0], 0
	for kind := range s.found {
		first := len(s.queued)
		for due, tasks := range &s.found[kind] {
			s.queued, s.found[kind][due] = append(s.queued, tasks...), tasks[:0]
		}
		if kind >= called {
			s.unhurried += len(s.queued) - first
			slices.Reverse(s.queued[first:]) // their committees or their own keepers work from the other end
		}
	}
	e.queue = s.queued
}

// samplesToSpare returns the class's part of the samples that keepers may still run early.
// It comes from the record, so that all keepers start on a claim together.
func (e *epoch) samplesToSpare(counts *pb.Counts) int {
	spent := max(int(counts.GetKeeperSamples())-e.spot.Len()*int(counts.GetOpened())-puzzle.Samples*int(counts.GetAcceptedSmall()), 0)
	return int(int64(fewSamples*len(e.claims)-spent) * int64(e.part.Claims) / int64(len(e.claims)))
}

// look deals with one claim of a survey, and reports whether it is final.
func (p *classPlanner) look(view *ledger.View, now Moment, index uint32) (final bool) {
	c, glance := &p.epoch.claims[index], view.Glance(index)
	if p.epoch.stillWaits(view, &c.waiting, glance, now.Now) {
		return false
	}
	cover := p.epoch.cover(view, index, p.config.Keeper)
	if cover.OpenedAt != 0 {
		p.follow(view, now, index, cover)
		p.giveUpIfStuck(view, index, cover)
	}
	c.looked, c.nothingDue = glance, c.due.samples.Without(c.reach).Empty() && cover.Disputed.Empty() && !c.stuck
	return cover.Final
}

// follow notes what has happened to an opened claim, and queues what this keeper should run of it.
func (p *classPlanner) follow(view *ledger.View, now Moment, index uint32, cover court.Cover) {
	e, c := p.epoch, &p.epoch.claims[index]
	e.note(c, cover, now.Now)
	isKnown := e.part.Known(index)
	c.await(cover.Awaited, now.Now)
	needs := c.awaited // nothing else is worth running until a dispute is settled
	if cover.Disputed.Empty() {
		c.due.set(e.dueOf(c, cover, isKnown), now.Now)
		needs = c.due
	}
	due, waited := needs.samples, now.Now-needs.since
	switch {
	case cover.Called && !c.called:
		c.called, c.calledAt, c.listed = true, now.Now, c.uncovered
		// The call may have taken those that this survey has found so far.
		e.calls.begun, e.calls.gatheringSince, e.calls.gaps = true, now.Now, e.calls.gaps[:0]
	case cover.Callable && e.doubted(view, index, cover.Disputed).Empty() && (cover.ToCome == 0 || e.awaitsNoVotes(&c.waiting)):
		p.noteGap(view, now, index, cover, due == cover.Uncovered)
	}
	samples := c.worthRunning(due, cover, now.Now).Without(c.running)
	if samples.Empty() {
		return
	}
	if c.reachAt == 0 {
		e.foreseeReach(view, index, samples)
	}
	own, left := p.share(view, now.Live, index, cover, samples, waited)
	t := task{claim: index, kind: newcomer, due: uint8(due.Without(c.reach).Len())}
	if isKnown {
		t.kind = knownHost
	}
	t.samples = own.Without(c.reach)
	e.enqueue(t)
	e.enqueue(task{claim: index, kind: called, samples: own.Within(c.reach)})
	if left == (overdue{}) {
		return
	}
	inModule := p.inPlaceOfLive(view, now.Live, index)
	e.enqueue(task{claim: index, kind: takenOver, due: t.due, samples: left.next, inModule: inModule})
	e.enqueue(task{claim: index, kind: takenOverLater, due: t.due, samples: left.later, inModule: inModule})
}

// dueOf returns the samples that keepers should now run of a claim with no dispute.
func (e *epoch) dueOf(c *claim, cover court.Cover, isKnown bool) vote.Samples {
	spot := cover.Uncovered.Within(e.spot)
	switch {
	case !spot.Empty() && !isKnown:
		return lowest(spot, 1) // a claim with no work behind it costs only this one
	case !spot.Empty() && e.bonded != vote.All():
		// A module's samples are costly, so no other is run, and no committee called, for a claim that may have no work.
	case e.stalled(c, cover):
		return cover.Uncovered
	}
	return spot
}

// cover is a claim's cover for a keeper. One that has ruled on a bonded sample speaks of no other until that dispute ends. The first
// dispute that two keepers agree on ends the claim, so a faulty keeper's accusation could otherwise spare a fake its bond.
func (e *epoch) cover(view *ledger.View, index uint32, keeper uint64) court.Cover {
	cover := view.Cover(index, keeper)
	if !cover.Disputed.Without(cover.Awaited).Within(e.bonded).Empty() {
		cover.Awaited, cover.Wanted = cover.Awaited.Within(e.bonded), cover.Wanted.Within(e.bonded)
	}
	return cover
}

func (e *epoch) enqueue(t task) {
	if !t.samples.Empty() {
		alike := &e.survey.found[t.kind][t.due]
		*alike = append(*alike, t)
	}
}

// note records a claim's opening, new votes and new cover.
func (e *epoch) note(c *claim, cover court.Cover, now time.Duration) {
	if !c.opened {
		c.opened, c.openedSeen, c.silentSince = true, e.listened, e.listened
	}
	if uncovered := uint8(cover.Uncovered.Len()); uncovered != c.uncovered {
		c.uncovered, e.lastProgress = uncovered, e.listened
	}
	e.noteVotes(&c.waiting, uint8(cover.Valid+cover.Invalid), now)
}
