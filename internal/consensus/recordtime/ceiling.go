package recordtime

// Stamps never go back, so one that is far ahead would stay in the record for good. A follower cannot
// simply compare it with the clocks, since the log is rightly ahead of those once most have run fast
// and been put right. So it keeps a ceiling: the latest that record time can be. That rises with the time
// on which the clocks agree and with the ceilings of any two other keepers, and never with the log.

const (
	// StampToleranceMs is how far two sound keepers' readings of the time can differ.
	StampToleranceMs = 2 * MaxClockErrorMs
	// StartAllowanceMs is the longest outage that one keeper which stayed up can measure for the rest, while record time is ahead of the clocks.
	StartAllowanceMs = 30_000
)

// ceiling runs on as record time does while that is ahead of the clocks.
type ceiling struct{ ms, monoMs int64 }

func (c ceiling) at(monoMs int64) int64 {
	passed := monoMs - c.monoMs
	return c.ms + passed - passed/CatchUpDivisor
}

func (c *ceiling) raise(ms, monoMs int64) {
	if ms > c.at(monoMs) {
		*c = ceiling{ms, monoMs}
	}
}

// CeilingMs reads the clocks, and returns the ceiling.
func (t *Time) CeilingMs() int64 {
	t.Read()
	_, mono := t.clock()
	return t.ceiling.at(mono)
}

// takeCeiling raises the ceiling to another keeper's, as far as a second one's is as high.
func (t *Time) takeCeiling(from uint64, theirs ceiling, sole bool) {
	t.peer(from).ceiling = theirs
	for id, p := range t.peers { // the result is a maximum, so the order does not matter
		if id != from || sole {
			t.ceiling.raise(min(theirs.ms, p.ceiling.at(theirs.monoMs)), theirs.monoMs)
		}
	}
}

// start is how far one other keeper's count may raise the ceiling of a keeper that has just started, and until when.
type start struct {
	allowance ceiling
	endsMs    int64
}

// learnOutage takes the word of a keeper that says it has stayed up while record time was ahead. A liar could say so to
// move the seal. So it counts only just after a start, once a majority is heard, and if none of them knows better.
func (t *Time) learnOutage(monoMs int64) {
	if monoMs > t.start.endsMs { // guard: allowance-ends
		return
	}
	if _, agreed := t.Read(); !agreed {
		return
	}
	t.start.endsMs = min(t.start.endsMs, monoMs+freshMs)
	var witnesses []uint64
	for _, id := range t.record().Voters {
		switch p := t.peer(id); {
		case !p.fresh(monoMs):
		case !p.beat.Count.Ahead && !p.beat.Clockless: // guard: others-know-better
			return
		case p.beat.Count.Term != 0:
			witnesses = append(witnesses, id)
		}
	}
	for _, id := range witnesses {
		if b := t.peer(id).beatAt(monoMs); b.Count.Ms <= t.start.allowance.at(monoMs) {
			t.ceiling.raise(b.Count.Ms, monoMs)
			t.followCount(id, b, monoMs)
		}
	}
}

// Reading is the time on which the clocks agreed at some moment. It is zero if they did not.
type Reading struct{ clocksMs, monoMs int64 }

// TakeReading notes the present moment for Predates.
func (t *Time) TakeReading() Reading {
	if _, agreed := t.Read(); !agreed {
		return Reading{}
	}
	_, mono := t.clock()
	return Reading{mono + t.agreed.offsetMs, mono}
}

// LastReading is TakeReading that never fails, so that a leader which withholds its clock cannot blind this keeper.
func (t *Time) LastReading() Reading {
	_, mono := t.clock()
	return Reading{mono + t.lastOffsetMs(), mono}
}

// lastOffsetMs is that of the time last agreed. Until there is one, it is that of the slowest clock but the leader's.
func (t *Time) lastOffsetMs() int64 {
	if t.agreed.known {
		return t.agreed.offsetMs
	}
	wall, mono := t.clock()
	r, offsetMs := t.record(), wall-mono
	for _, id := range r.Voters {
		if p := t.peer(id); id != r.Leader && p.fresh(mono) {
			offsetMs = min(offsetMs, p.offsetMs)
		}
	}
	return offsetMs
}

// ReadingAgo returns what the clocks showed some time ago. If they have been put forward since an earlier reading, it goes by that.
func (t *Time) ReadingAgo(ms int64, earlier Reading) Reading {
	now := t.LastReading()
	offsetMs := now.clocksMs - now.monoMs
	if earlier != (Reading{}) {
		offsetMs = min(offsetMs, earlier.clocksMs-earlier.monoMs)
	}
	return Reading{now.monoMs - ms + offsetMs, now.monoMs - ms}
}

// Predates reports whether a stamp is surely earlier than a reading, even if the clocks have been put back since.
func (t *Time) Predates(stamp int64, r Reading) bool {
	return r != Reading{} && stamp < min(r.clocksMs, r.monoMs+t.lastOffsetMs())-StampToleranceMs
}

// Believes reports whether record time can have reached a stamp.
func (t *Time) Believes(stamp int64) bool {
	limit := t.CeilingMs()
	if wall, _ := t.clock(); !t.agreed.known {
		limit = max(limit, wall)
	}
	return stamp <= limit+StampToleranceMs
}

// Trust raises the ceiling as if the keeper had started with a stamp on its disk.
// One that has restarted may have forgotten the fast clocks by which that was made.
func (t *Time) Trust(stamp int64) {
	t.logger.Warn("taking stamps that are ahead of the clocks, as the record cannot go on without them", "seconds", (stamp-t.CeilingMs())/1000)
	_, mono := t.clock()
	t.ceiling.raise(stamp+StartAllowanceMs, mono)
}
