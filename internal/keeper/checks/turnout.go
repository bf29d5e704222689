package checks

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/vote"
)

// A few slow validators keep every claim's tally moving long after the rest have voted, though they will never close its gap.
// So a call goes by the turnout of the whole class. journal/calls-at-once.md has the figures.

const (
	// The rise of the turnout is measured over one part in riseParts of the time since the seed. Validators hold their votes for a tenth.
	riseParts = 8
	// A second committee's reach is foreseen anew once the votes have risen by one part in reachParts.
	reachParts = 128
)

// turnout follows the votes of a class's first committees. It is counted apart from surveys, which a backlog puts off.
type turnout struct {
	// marks has the latest counts, oldest first.
	marks []turnoutMark
	// ebbing is set while the missing votes, at the pace of the last ones, would take longer than the round has so far.
	// A second round takes about as long.
	ebbing bool
}

// turnoutMark counts the votes on opened claims. slotsVoted is the record's number for all classes, which shows if there are any new.
type turnoutMark struct {
	at         time.Duration
	votes      int
	slotsVoted uint64
}

// followTurnout counts the votes if that is due, or a survey is about to go by their ebb. Once they ebb, a survey is pressing.
func (e *epoch) followTurnout(view *ledger.View, now Moment) {
	t, round := &e.turnout, now.Now-e.seedSeen
	if now.Behind {
		t.marks, t.ebbing = nil, false
		return
	}
	var mark turnoutMark
	if len(t.marks) > 0 {
		mark = t.marks[len(t.marks)-1]
	}
	isStale := mark.slotsVoted != e.counted.GetSlotsVoted()
	gap := time.Duration(e.part.Claims) * leastGapAClaim
	if surveyNeedsIt := isStale && t.ebbing && e.survey.looked == 0 && e.untilSurvey(now.Now) <= 0; !surveyNeedsIt {
		gap = leastSurveyGap + max(gap, Slack(round))
	}
	if now.Now-mark.at < gap {
		return
	}
	if isStale {
		mark = e.countTurnout(view)
	}
	mark.at = now.Now
	t.marks = append(t.marks, mark)
	isRecent := func(m turnoutMark) bool { return now.Now-m.at < max(round/riseParts, leastQuiet) }
	old := slices.IndexFunc(t.marks, isRecent)
	if old == 0 {
		return
	}
	t.marks = t.marks[old-1:]
	pace, was := float64(mark.votes-t.marks[0].votes)/float64(now.Now-t.marks[0].at), t.ebbing
	t.ebbing = mark.votes > 0 && pace*float64(round) < float64(int(e.part.Claims)*committee.Slots-mark.votes)
	if t.ebbing && !was {
		e.survey.pressing = true
	}
}

func (e *epoch) countTurnout(view *ledger.View) turnoutMark {
	mark := turnoutMark{slotsVoted: e.counted.GetSlotsVoted()}
	for i := range e.part.Claims {
		if glance := view.Glance(e.part.FirstClaim + i); glance.Opened {
			mark.votes += int(glance.Votes)
		}
	}
	return mark
}

// awaitsNoVotes reports whether a claim's votes have stopped, or come too slowly to put a call off.
// A claim that lacks most of its votes goes by its own silence, since it may only have been opened late.
func (e *epoch) awaitsNoVotes(w *waiting) bool {
	return e.turnout.ebbing && 2*int(w.votes) > committee.Slots || e.quietForLong(w)
}

// foreseeReach works out which samples a called claim's second committee can cover, if some that are due seem out of its reach and
// the turnout has risen since it last did. With 70% of the weight that leaves keepers seven times as many as with 75%.
func (e *epoch) foreseeReach(view *ledger.View, index uint32, due vote.Samples) {
	c := &e.claims[index]
	if !c.called || due.Without(e.spot).Without(c.reach).Empty() || c.reachAt > 0 && e.votes-c.reachAt <= e.votes/reachParts {
		return
	}
	c.reach, c.reachAt = view.SecondReach(index), e.votes
	e.survey.effort += looksADraw
}
