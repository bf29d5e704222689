package promise

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// keptSpans is how many of each keeper's the rules remember.
	keptSpans = 8
	// mostGraceMs bounds the time that hosts get to come back from outages, ahead of one milestone.
	mostGraceMs = 30_000
)

// span is the time after since, up to and including until.
type span struct{ since, until int64 }

// The milestones of a sealed epoch, in order.
const (
	midpoint = iota
	deadline
	secondDeadline
	milestones
)

type milestone struct{ due, published, graceUsed int64 }

// makeUpFor returns what an outage adds to a window, if this is the next milestone.
func (m *milestone) makeUpFor(outage span, windowAt int64) int64 {
	lost := max(outage.until-max(outage.since, windowAt), 0)
	backAt := outage.until + min(outage.until-outage.since, mostGraceMs)
	grace := min(max(backAt-m.due-lost, 0), mostGraceMs-m.graceUsed)
	m.graceUsed += grace
	return lost + grace
}

// serviceClock works out a sealed epoch's times from the keepers' heartbeats. It takes the time of the seal from the record.
type serviceClock struct {
	summary *pb.Epoch
	spans   map[uint64][]span
	// seeders has, by generation, the keepers that have logged a share of the seed.
	seeders map[uint64][]uint64
	// servedUntil is 0 until the snapshot is frozen.
	servedUntil, windowAt int64
	times                 [milestones]milestone
	work                  workClock
}

func (c *serviceClock) set(which int, due, stamp int64) {
	c.times[which].due, c.times[which].published = due, max(due, stamp)
}

// open returns the milestones that hosts have not yet been served up to.
func (c *serviceClock) open() (open []int) {
	for which, m := range c.times {
		if m.due > c.servedUntil {
			open = append(open, which)
		}
	}
	return open
}

// moveTo does what an entry's stamp brings about.
func (c *serviceClock) moveTo(stamp int64) {
	for _, which := range c.open() {
		c.set(which, c.times[which].due, stamp)
	}
	if first := c.times[deadline]; first.due != 0 && stamp > first.published && c.times[secondDeadline].due == 0 {
		c.windowAt = stamp
		c.set(secondDeadline, stamp+c.summary.GetParams().GetEscalationMs()/2, stamp)
	}
}

// hear takes an entry's heartbeats, which come after all its other commands.
func (c *serviceClock) hear(entry *pb.Entry, keepers []uint64) {
	stamp, keeper, counted := entry.GetStamp(), entry.GetBatch().GetKeeper(), false
	// Entries ahead of the seed may have its stamp.
	hasSeed := 2*c.countSeeders(entry) > len(keepers)
	if hasSeed && stamp == c.summary.GetSeedAt() && c.servedUntil != 0 && c.windowAt == 0 {
		window := c.summary.GetParams().GetValidationMs()
		c.windowAt = stamp
		c.set(midpoint, stamp+window/2, stamp)
		c.set(deadline, stamp+window, stamp)
	}
	for _, command := range entry.GetBatch().GetCommands() {
		if beat := command.GetHeartbeat(); beat != nil && slices.Contains(keepers, keeper) {
			counted = c.add(keeper, span{beat.GetSince(), min(beat.GetUntil(), stamp)}) || counted
		}
	}
	if !counted {
		return
	}
	for _, served := range c.served(keepers) {
		c.serve(served, stamp)
	}
}

// countSeeders notes an entry's share of the seed, and returns how many its generation then has. That is 0 if it has none.
func (c *serviceClock) countSeeders(entry *pb.Entry) (count int) {
	for _, command := range entry.GetBatch().GetCommands() {
		share := command.GetShare()
		if share.GetPurpose() != pb.Purpose_PURPOSE_SEED || share.GetEpoch() != c.summary.GetNumber() {
			continue
		}
		generation := share.GetGeneration()
		if !slices.Contains(c.seeders[generation], share.GetKeeper()) {
			c.seeders[generation] = append(c.seeders[generation], share.GetKeeper())
		}
		count = len(c.seeders[generation])
	}
	return count
}

// add reports whether a keeper's span has anything new.
func (c *serviceClock) add(keeper uint64, s span) bool {
	spans := c.spans[keeper]
	s.since = max(s.since, c.heard(keeper))
	switch {
	case s.since > s.until || s.until <= c.heard(keeper):
		return false
	case spans != nil && spans[len(spans)-1].since == c.heard(keeper):
		spans[len(spans)-1] = s // the last was empty
	case spans != nil && s.since == c.heard(keeper):
		spans[len(spans)-1].until = s.until
	default:
		spans = append(spans, s)
		c.spans[keeper] = spans[max(len(spans)-keptSpans, 0):]
	}
	return true
}

func (c *serviceClock) heard(keeper uint64) int64 {
	spans := c.spans[keeper]
	if spans == nil {
		return 0
	}
	return spans[len(spans)-1].until
}

// servedAt reports whether a keeper says that it served hosts in a millisecond.
func (c *serviceClock) servedAt(keeper uint64, ms int64) bool {
	return slices.ContainsFunc(c.spans[keeper], func(s span) bool { return s.since < ms && ms <= s.until })
}

// served returns the longest spans after servedUntil on which a majority has reported, and half of those served.
func (c *serviceClock) served(keepers []uint64) (served []span) {
	edges := []int64{c.servedUntil}
	for _, keeper := range keepers {
		for _, s := range c.spans[keeper] {
			edges = append(edges, max(s.since, c.servedUntil), max(s.until, c.servedUntil))
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	for i, until := range edges[1:] {
		reporting, serving := 0, 0
		for _, keeper := range keepers {
			if c.heard(keeper) >= until {
				reporting++
			}
			if c.servedAt(keeper, until) {
				serving++
			}
		}
		switch last := len(served) - 1; {
		case 2*reporting <= len(keepers) || 2*serving < reporting:
		case last >= 0 && served[last].until == edges[i]:
			served[last].until = until
		default:
			served = append(served, span{edges[i], until})
		}
	}
	return served
}

// serve moves the clock to the end of a served span. An outage before that puts off every open milestone.
func (c *serviceClock) serve(s span, stamp int64) {
	if c.servedUntil == 0 && stamp >= c.work.workAt {
		c.work.serve(s, stamp)
	}
	if c.servedUntil == 0 && stamp == c.summary.GetSealedAt() && s.until >= c.summary.GetSealAt() {
		c.servedUntil = s.until
	}
	open := c.open()
	if open == nil {
		return
	}
	if s.since > c.servedUntil {
		addedMs := c.times[open[0]].makeUpFor(span{c.servedUntil, s.since}, c.windowAt)
		for _, which := range open {
			c.set(which, c.times[which].due+addedMs, stamp)
		}
	}
	c.servedUntil = s.until
}
