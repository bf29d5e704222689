package schedule

import (
	"cmp"
	"time"
)

// stage is how far a try has come.
type stage int

const (
	// greeting: a handshake or a round trip is to show that the server is there, and the link not full.
	greeting stage = iota
	// greeted: the request is held back until the tries that have it are late.
	greeted
	// dialling: the request goes as soon as there is a connection.
	dialling
	sent
)

// try is a call at one server.
type try[S comparable] struct {
	Server[S]
	stage   stage
	beganAt time.Time
	// dueAt is from when the server owes a greeting or an answer, or for a try that is greeted, the earliest time to send.
	dueAt time.Time
	// wait is how long the server may hold the request. For the last watched of that, it owes signs of life.
	wait, watched         time.Duration
	pingedAt, redialledAt time.Time
	// asksDelay is the time that its greeting gives the other tries, while it is held back.
	asksDelay time.Duration
	// retimeAt is set while it is held back by a greeting that met a crowd. From then on a second round trip may shorten asksDelay.
	retimeAt time.Time
	// paid is set if it has taken a token, and wasConnected if it began on an open connection.
	paid, wasConnected bool
}

// alive returns for how long past dueAt the server has shown life.
func (t *try[S]) alive() time.Duration { return latest(t.dueAt, t.HeardAt).Sub(t.dueAt) }

func (t *try[S]) hasRequest() bool { return t.stage >= dialling }

func (t *try[S]) lastSign() time.Time { return latest(t.dueAt.Add(-t.watched), t.HeardAt) }

func (t *try[S]) owesPing() bool { return t.pingedAt.After(t.lastSign()) }

// stuckBefore returns how many waves of earlier tries are stuck where this one is. Each makes a common cause more likely.
func (c *Call[S]) stuckBefore(t *try[S]) (waves int) {
	stuck := 0
	for _, earlier := range c.tries {
		if earlier == t {
			break
		}
		if (earlier.stage == sent) == (t.stage == sent) {
			stuck++
		}
	}
	return stuck / c.wave()
}

// grow multiplies a time by a factor so many times, up to a bound that never shortens it.
func grow(d, factor time.Duration, times int, most time.Duration) time.Duration {
	most = max(most, d)
	for range times {
		d = min(d*factor, most)
	}
	return d
}

// copyGrowth is how much longer each further copy has than the last. It costs more than a further dial.
const copyGrowth = SlowFactor * SlowFactor

// quiet returns how long a try's server may be silent.
func (c *Call[S]) quiet(t *try[S]) time.Duration {
	allowed, most := c.delay+c.crowdQuiet(), c.turn()
	if t.stage == sent {
		if c.Streamed || c.Single || c.Sole || c.Urgent {
			allowed = max(allowed, min(LongestQuiet, most))
		}
		return grow(allowed, copyGrowth, c.stuckBefore(t), c.share(SlowFactor*LongestQuiet, c.Servers))
	}
	switch cold := c.cold(); {
	case cold > 0:
		allowed = c.delay + cold
		most = SlowFactor * allowed
	case !t.Accepted && !t.Connected:
		allowed = c.delay // the server's kernel answers, whatever the crowd
	}
	if t.Accepted && c.memory.hasMoved {
		allowed *= 2 // the other clients of its last server have moved too, and their handshakes queue
	}
	return grow(min(allowed, most), SlowFactor, c.stuckBefore(t), most)
}

// cold returns the further time for dials that all hosts may make at once: a client's first, and those after it has lost every server.
func (c *Call[S]) cold() time.Duration {
	switch {
	case c.New && !c.memory.Pace.known:
		return c.Slowdown * LongestQuiet
	case c.memory.stranded:
		return min(AllDials(c.Hosts), Limit/2)
	}
	return 0
}

// pingAt returns when to ask for a sign of life. The longer a server has shown life, the more rarely it is asked.
func (c *Call[S]) pingAt(t *try[S]) time.Time {
	longestGap := Limit / SlowFactor
	if c.Single || c.Sole {
		longestGap = LongestQuiet
	}
	return t.lastSign().Add(c.quiet(t)/2 + min(2*t.alive(), longestGap))
}

// silentAt returns from when a try's server counts as silent.
func (c *Call[S]) silentAt(t *try[S]) time.Time {
	quiet := c.quiet(t)
	switch {
	case t.stage != sent:
		return t.lastSign().Add(quiet + 2*t.alive()) // a server says at doubling gaps that a handshake is in its queue
	case t.owesPing():
		return latest(t.pingedAt.Add(min(t.alive()/2, LongestQuiet/2)), c.pingAt(t)).Add(quiet / 2)
	}
	return c.pingAt(t).Add(quiet / 2)
}

// overdueAt returns from when an answer is late although its server shows life.
func (c *Call[S]) overdueAt(t *try[S]) time.Time {
	segments, queue := time.Duration(c.Bytes/Segment), c.Queue
	// A few bytes may belong to any call. They count only for one that may be in a crowd's queue, or in an upload.
	if t.stage == sent && segments == 0 && !t.BulkAt.After(t.dueAt) {
		queue = c.crowdQueue()
	}
	queue += segments * LeastDelay
	if c.Left > 0 {
		queue = min(queue, max(c.Left/2, LongestQuiet))
	}
	if t.stage != sent {
		return t.dueAt.Add(max(queue, c.quiet(t)))
	}
	stuck := c.stuckBefore(t)
	allowed := max(grow(queue, 2, stuck, c.longest()), grow(c.delay+c.crowdQuiet(), copyGrowth, stuck, Limit))
	if c.delay > SlowFactor*c.ownDelay { // a greeting has shown that the link is full
		allowed += segments * c.delay
	}
	return t.dueAt.Add(allowed)
}

// lostAt returns from when a try's server is silent, or has been found at fault since the try began.
func (c *Call[S]) lostAt(t *try[S]) time.Time {
	if t.FaultAt.After(t.beganAt) {
		return earliest(t.FaultAt, c.silentAt(t))
	}
	return c.silentAt(t)
}

// lateAt returns from when a try holds no other back.
func (c *Call[S]) lateAt(t *try[S]) time.Time {
	if c.Single && t.stage == sent {
		return c.lostAt(t)
	}
	return earliest(c.lostAt(t), c.overdueAt(t))
}

// failsAt returns when a try is given up.
func (c *Call[S]) failsAt(t *try[S]) time.Time {
	at := t.lastSign().Add(Limit)
	if c.Sole {
		at = latest(t.lastSign(), t.pingedAt.Add(-LongestQuiet/2)).Add(SoleLimit)
	}
	if c.Endless {
		return at
	}
	return earliest(at, t.dueAt.Add(c.longest()))
}

// redialAt returns when a new connection is to run beside a try's silent one. A NAT may have forgotten an open connection,
// and a forwarder may have accepted a dial and lost it. But the client's own link may be full, or the server's backlog.
func (c *Call[S]) redialAt(t *try[S]) time.Time {
	first := c.share(2*LongestQuiet, 1)
	if c.Left == 0 && c.refusals > 0 {
		first = Limit / 2 // some server speaks, so this is no outage of the client's link
	}
	from := latest(t.lastSign(), t.pingedAt.Add(-c.quiet(t)/2))
	if t.Connected && t.redialledAt.IsZero() {
		return latest(from.Add(first), c.silentAt(t))
	}
	every := max(c.Slowdown*RedialEvery, min(AllDials(c.Hosts), Limit/2))
	return latest(latest(from.Add(max(first, every, 2*t.alive())), c.silentAt(t)), c.redialledAt.Add(every))
}

// byRedial puts the try first that has waited longest for a new connection.
func byRedial[S comparable](a, b *try[S]) int {
	return cmp.Or(a.redialledAt.Compare(b.redialledAt), a.beganAt.Compare(b.beganAt))
}
