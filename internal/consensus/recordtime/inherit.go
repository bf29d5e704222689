package recordtime

// Knowledge is what a Time has worked out: which clocks are right, and how far the log runs ahead of them.
type Knowledge struct {
	agreed  agreedTime
	ceiling ceiling
	lead    lead
	start   start
	// readings has those of other keepers' clocks that were fresh.
	readings map[uint64]peer
}

// Knowledge is for another Time with the same monotonic clock.
func (t *Time) Knowledge() Knowledge {
	k := Knowledge{t.agreed, t.ceiling, t.lead, t.start, map[uint64]peer{}}
	_, mono := t.clock()
	for id, p := range t.peers {
		if p.fresh(mono) {
			k.readings[id] = *p
		}
	}
	return k
}

// Inherit takes over from the Time of an earlier log, whose terms all count as the first.
func (t *Time) Inherit(k Knowledge) {
	t.agreed, t.lead = k.agreed, k.lead
	t.start = k.start
	t.lead.Term = min(t.lead.Term, 1)
	t.ceiling.raise(k.ceiling.ms, k.ceiling.monoMs)
	for id, theirs := range k.readings {
		p := t.peer(id)
		p.read, p.offsetMs, p.tripMs, p.readMs = true, theirs.offsetMs, theirs.tripMs, theirs.readMs
	}
}
