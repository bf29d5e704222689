package checks

import (
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/court"
)

const (
	// fewSamples is how many uncovered samples of a claim keepers run without waiting for more
	// votes. With the two that they always run, that is under a tenth. What one claim does not
	// use is left for the others, so the last claims need not wait for the slowest validators.
	fewSamples = 8
	// A tally has stalled once no vote has come for leastQuiet, and for this part of the time that its votes took.
	leastQuiet        = 20 * time.Millisecond
	leastQuietDivisor = 16
	// It has also stalled after this part of the validation window with no vote.
	longestQuietDivisor = 16
	// However votes trickle in, keepers listen for them only this part of the window after an opening.
	longestWaitDivisor = 5
	// Second committees get a head start of this part of the time that keepers would need for all called claims.
	headStartDivisor = 8
	// A vote and an opening cost a keeper about this much of one core, from the socket to the ledger.
	voteTime, openingTime = 8 * time.Microsecond, 500 * time.Microsecond
)

// listen moves the clock by which silences are measured. That stands still while the keeper is behind, and while posts come
// as fast as one core takes them, since more are then queued somewhere. It also does while votes cover samples faster than
// keepers could. So validators cannot put keepers off for longer than their votes would have kept those busy.
func (p *classPlanner) listen(view *ledger.View, now Moment) {
	e, counts := p.epoch, view.Summary().GetCounts()
	if now.Behind {
		e.seedSeen = min(e.seedSeen, seedTime(view, now.Now))
	}
	votes, openings := counts.GetSlotsVoted()-e.counted.GetSlotsVoted(), counts.GetOpened()-e.counted.GetOpened()
	// A committee has as many slots as a claim has samples.
	voteWorth := max(voteTime, e.usualSampleTime()/time.Duration(e.workers*max(len(now.Live), 1)))
	secondVotes := view.SecondVotes()
	worth := time.Duration(votes)*voteWorth + time.Duration(openings)*openingTime + time.Duration(secondVotes-e.secondVotes)*voteTime
	// What a burst leaves over bridges the gap to the next, but must add little to the wait after the last.
	longestGap := (now.Now - e.seedSeen) / leastQuietDivisor
	e.busyUntil = min(max(e.busyUntil, e.lastAsked)+worth, now.Now+longestGap)
	if !now.Behind {
		e.listened += max(now.Now-e.busyUntil, 0)
	}
	e.lastAsked, e.counted, e.secondVotes = now.Now, counts, secondVotes
}

// stalled reports whether keepers should stop waiting for a claim's first committee.
// One that has missed the call does not wait for a silence, which second votes would put off.
func (e *epoch) stalled(c *claim, cover court.Cover) bool {
	return cover.ToCome == 0 || cover.Called || e.fewAreLeft(cover.Uncovered.Without(e.spot).Len()) || e.quietForLong(&c.waiting) ||
		e.calls.begun && e.awaitsNoVotes(&c.waiting)
}

func (e *epoch) fewAreLeft(uncovered int) bool { return uncovered <= max(fewSamples, e.allowance) }

// quietForLong reports whether a claim's votes have stopped coming. The fewer have voted, the longer
// the silence must last: a pause after a few quick validators says little, and would cost keepers the most.
func (e *epoch) quietForLong(c *waiting) bool {
	quiet := e.listened - c.silentSince
	switch {
	case e.listened-c.openedSeen >= e.window/longestWaitDivisor, quiet >= e.window/longestQuietDivisor:
		return true
	case c.votes == 0:
		return false
	}
	silentAVote := float64(committee.Slots-int(c.votes)) / float64(c.votes)
	share := max(1.0/leastQuietDivisor, silentAVote*silentAVote/2)
	return quiet >= leastQuiet && float64(quiet) >= share*float64(c.lastVote+leastQuiet)
}

// inHeadStart reports whether even an idle keeper leaves a claim to its second committee, as it could gain little by racing that.
// The head start shrinks as claims become final, and ends where CoresNeeded has keepers begin.
func (e *epoch) inHeadStart(w *waiting, now time.Duration) bool {
	return w.called && now-w.calledAt < e.headStart && e.listened < e.window/longestWaitDivisor
}
