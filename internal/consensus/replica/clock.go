package replica

import (
	"cmp"
	"slices"
)

// Clock reads a keeper's wall clock, in Unix milliseconds, and a monotonic
// clock, in milliseconds since any fixed moment before the start. That must count the time for which the machine is suspended.
type Clock func() (wallMs, monoMs int64)

// MaxClockErrorMs bounds how far a stamp is from the right clocks. A reading
// is off by at most half its round trip, and slower ones are ignored.
const MaxClockErrorMs = 500

const (
	longestTripMs = 2 * MaxClockErrorMs
	// freshMs is the greatest age at which a reading of a clock is used.
	freshMs = 3000
	// A reading gives way to one whose trip was slower by this part of its
	// age, and to any at all after keepMs.
	ageDivisor = 16
	keepMs     = 2000
	// A follower that is over nearMs from its leader's record time moves driftMs a second towards it.
	nearMs, driftMs = MaxClockErrorMs / 2, 1
)

// peerClock follows another keeper's wall clock by the local monotonic one,
// so that stamping an entry asks nobody.
type peerClock struct {
	heard  bool
	echoMs int64 // the peer's monotonic clock less ours, short by one trip

	read     bool
	offsetMs int64 // the peer's wall clock less our monotonic one
	tripMs   int64 // the round trip, twice the most that offsetMs is off
	readMs   int64 // the earliest that the reading can have been taken
	// recordOffsetMs is the peer's record time less our monotonic clock, if knowsRecord.
	knowsRecord    bool
	recordOffsetMs int64
}

func (c *peerClock) echo(monoMs int64) int64 {
	if !c.heard {
		return -1
	}
	return c.echoMs + monoMs
}

// take uses the echo to bound a beat's age. Without it, a keeper that wakes
// from a pause would take the beats in its buffers for the present, and stamp
// late votes as timely.
func (c *peerClock) take(b beat, monoMs int64) {
	c.heard, c.echoMs = true, b.sentMs-monoMs
	trip, prompt := b.age(monoMs)
	if !prompt {
		return
	}
	if age := b.echoMs - c.readMs; !c.read || trip <= c.tripMs+age/ageDivisor || age > keepMs {
		c.read, c.tripMs, c.readMs = true, trip, monoMs-trip
		c.offsetMs = b.wallMs + trip/2 - monoMs
		c.knowsRecord, c.recordOffsetMs = !b.pace.clockless, b.recordMs+trip/2-monoMs
	}
}

func (c *peerClock) fresh(monoMs int64) bool { return c.read && monoMs-c.readMs <= freshMs }

// recordTime is the last agreed time, as an offset from the monotonic clock.
type recordTime struct {
	known    bool
	offsetMs int64

	// At the last tick.
	agreed bool
	tripMs int64 // see roundTripMs
}

// agree moves record time forward if a majority of all voters' clocks are ahead
// of it, and back if a majority are behind. With every clock read, that gives the
// median. With fewer it moves as little as it can, so a minority of wrong clocks
// moves nothing even if they are most of those read. With no earlier time to go
// by, the two bounds must be close.
func (t *recordTime) agree(offsets []int64, majority int) bool {
	if len(offsets) < majority {
		return false
	}
	slices.Sort(offsets)
	low, high := offsets[len(offsets)-majority], offsets[majority-1]
	if !t.known {
		t.known, t.offsetMs = high-low <= MaxClockErrorMs, low
	}
	t.offsetMs = min(max(t.offsetMs, low), high)
	return t.known
}

// readClocks estimates record time, and reports whether a majority of fresh
// readings stands behind the estimate.
func (n *Node) readClocks() (nowMs int64, agreed bool) {
	wall, mono := n.cfg.Clock() // guard: own-clock
	if n.applied < n.storedChange {
		return wall, false // a majority of earlier voters may be a minority now
	}
	offsets := make([]int64, 0, 9)
	for _, id := range n.voters() {
		if c := &n.link(id).clock; id == n.cfg.ID {
			offsets = append(offsets, wall-mono)
		} else if c.fresh(mono) {
			offsets = append(offsets, c.offsetMs)
		}
	}
	if !n.time.known && len(offsets) >= n.majority() {
		n.learnTime(offsets, mono)
	}
	agreed = n.time.agree(offsets, n.majority())
	if !n.time.known {
		return wall, false
	}
	clocksMs := mono + n.time.offsetMs // guard: agreed-time
	n.ceiling.raise(clocksMs, mono)
	return n.runOn(clocksMs, mono, agreed), agreed
}

// followLeadersTime keeps a follower's record time near its leader's. Where the clocks leave a range, each keeper's runs
// at the rate of its own clock, so they would part without bound. The step is slight, as the leader may be faulty.
func (n *Node) followLeadersTime() {
	if n.ticks%ticksASecond != 0 || !n.isVoter(n.leader) {
		return
	}
	c := &n.link(n.leader).clock
	_, mono := n.cfg.Clock()
	if apart := c.recordOffsetMs - n.time.offsetMs; c.fresh(mono) && c.knowsRecord && max(apart, -apart) > nearMs {
		n.time.offsetMs += min(max(apart, -driftMs), driftMs)
	}
}

// learnTime lets a keeper that has started tell the right clocks from the wrong by the record time of one that
// knows it. It takes the nearest clock and not that time itself, so that errors do not add up from start to start.
// That must be another keeper's clock, or one faulty keeper could set the time.
func (n *Node) learnTime(offsets []int64, monoMs int64) {
	for _, id := range n.voters() {
		c := &n.link(id).clock
		if !c.fresh(monoMs) || !c.knowsRecord {
			continue
		}
		distance := func(offset int64) int64 { return max(offset-c.recordOffsetMs, c.recordOffsetMs-offset) }
		own := slices.Index(offsets, c.offsetMs)
		others := slices.Delete(slices.Clone(offsets), own, own+1) // guard: second-clock
		if len(others) == 0 {
			continue
		}
		nearest := slices.MinFunc(others, func(a, b int64) int { return cmp.Compare(distance(a), distance(b)) })
		if distance(nearest) <= MaxClockErrorMs {
			n.time.known, n.time.offsetMs = true, nearest
			return
		}
	}
}

// roundTripMs is how long it takes to hear back from a majority, by the readings of their clocks.
func (n *Node) roundTripMs() int64 {
	trips := make([]int64, 0, 9)
	for _, id := range n.voters() {
		if l := n.link(id); l == n.self || l.clock.read && n.live(l) {
			trips = append(trips, l.clock.tripMs)
		}
	}
	if len(trips) < n.majority() {
		return 0
	}
	slices.Sort(trips)
	return trips[n.majority()-1]
}

// Now is the best estimate of record time, in Unix milliseconds.
func (n *Node) Now() int64 {
	now, _ := n.readClocks()
	return max(now, n.stamp)
}
