package schedule

import (
	"slices"
	"time"
)

// Each rule returns its step if that is due, and otherwise notes when it may be. Call.Next has their order.

// endTry drops a try that has failed, or is of no more use.
func (c *Call[S]) endTry() (Step[S], bool) {
	for _, t := range c.tries {
		// The client sits out an election on one connection, and not on one to each server that was slow to take its dial.
		spare := c.Left == 0 && t.stage != sent && c.refusedSince(t.beganAt) && (!t.Accepted && !t.Connected || c.reached(c.silentAt(t)))
		left := c.FollowsHome && t.stage == sent && t.ID != c.home() && c.visits[c.home()] == nil
		switch {
		case left:
			c.tries = slices.DeleteFunc(c.tries, func(other *try[S]) bool { return other == t })
		case t.stage != greeted && (spare || c.reached(c.failsAt(t))):
			c.noteFailure(t, silent, 0)
		default:
			continue
		}
		return Step[S]{Do: Drop, Server: t.ID}, true
	}
	return Step[S]{}, false
}

// silent is the failure of a try that the call has dropped.
const silent = Denied + 1

// refusedSince reports whether a server has refused after a time. One that the client has found at fault meanwhile does not count.
func (c *Call[S]) refusedSince(at time.Time) bool {
	for id, v := range c.visits {
		isAtFault := func(s Server[S]) bool { return s.ID == id && s.FaultAt.After(v.beganAt) }
		if v.failure == Refused && v.failedAt.After(at) && !slices.ContainsFunc(c.servers, isAtFault) {
			return true
		}
	}
	return false
}

// ping asks a server that has the request for a sign of life.
func (c *Call[S]) ping() (Step[S], bool) {
	for _, t := range c.tries {
		if t.stage == sent && t.owesPing() {
			c.reached(t.pingedAt.Add(c.quiet(t) / 2)) // its answer is no event
		} else if t.stage == sent && c.reached(c.pingAt(t)) {
			t.pingedAt = c.now
			return Step[S]{Do: Ping, Server: t.ID}, true
		}
	}
	return Step[S]{}, false
}

// pingHeld times a second round trip to a server whose slow greeting holds a copy back from one that is silent.
func (c *Call[S]) pingHeld() (Step[S], bool) {
	isSilent := func(t *try[S]) bool { return t.stage == sent && t.owesPing() }
	for _, t := range c.tries {
		if t.stage == greeted && !t.retimeAt.IsZero() && t.pingedAt.IsZero() && slices.ContainsFunc(c.tries, isSilent) {
			t.pingedAt, t.retimeAt = c.now, c.now.Add(LeastDelay)
			return Step[S]{Do: Ping, Server: t.ID}, true
		}
	}
	return Step[S]{}, false
}

// sendHeld sends the request to a server that has been greeted, once all that have it are late.
func (c *Call[S]) sendHeld() (Step[S], bool) {
	at := slices.IndexFunc(c.tries, func(t *try[S]) bool { return t.stage == greeted })
	if at < 0 {
		return Step[S]{}, false
	}
	held, due := c.tries[at], c.reached(c.tries[at].dueAt)
	for _, t := range c.tries {
		due = due && (t.stage != sent || c.reached(c.lateAt(t)))
	}
	rival := slices.IndexFunc(c.tries, (*try[S]).hasRequest)
	switch {
	case c.Single && rival >= 0 && !due: // it has shown life again
		c.noteFailure(held, silent, 0)
		return Step[S]{Do: Drop, Server: held.ID}, true
	case !due:
		return Step[S]{}, false
	case c.Single && rival >= 0:
		beaten := c.tries[rival]
		c.noteFailure(beaten, silent, 0)
		return Step[S]{Do: Drop, Server: beaten.ID}, true
	}
	return c.send(held), true
}

func (c *Call[S]) send(t *try[S]) Step[S] {
	t.stage, t.dueAt, t.wait = dialling, c.now, max(c.beganAt.Add(c.Wait).Sub(c.now), 0)
	t.retimeAt = time.Time{}
	if c.FixedWait {
		t.wait = c.Wait
	}
	if t.Connected {
		c.noteSent(t, c.now)
	}
	return Step[S]{Do: Send, Server: t.ID, Hold: t.wait}
}

// leaveHome moves the client from a home that has failed this call.
func (c *Call[S]) leaveHome() (Step[S], bool) {
	v := c.visits[c.home()]
	if v == nil || v.failure == Look || v.failure == Denied || c.tryAt(c.home()) != nil || v.moves != c.memory.moves {
		return Step[S]{}, false
	}
	if len(c.tries) > 0 { // a server that the call has reached meanwhile
		return c.move(c.tries[len(c.tries)-1].ID, v.failure), true
	}
	next, found := c.nextServer(true)
	if v.failure == silent && (!found || c.visits[next.ID] != nil) {
		// One that refuses is a better home than one that hangs.
		for _, s := range c.servers[1:] {
			if other := c.visits[s.ID]; other != nil && other.failure == Refused {
				other.moves = c.memory.moves + 1
				return c.move(s.ID, v.failure), true
			}
		}
	}
	if !found {
		return Step[S]{}, false
	}
	isWarm := next.Connected && c.visits[next.ID] == nil
	switch {
	case v.failure == Refused && !isWarm && !c.reached(c.stayUntil(v)):
		return Step[S]{}, false
	case v.failure == Refused && !isWarm && v.failedAt.Equal(v.failingSince) && v.failedAt.Before(c.stayUntil(v)) && !c.now.Before(v.askedUntil):
		v.restUntil = c.now // asking a second time costs less than a handshake
		return Step[S]{}, false
	case v.failure != Overloaded:
	case isWarm && v.failedAt.Equal(c.now) && v.restUntil.Sub(v.failedAt) < LongestPause && c.memory.Budget.Take(c.now):
		// A longer pause tells of a full queue, and all keepers have the same.
		c.pauseUntil, c.visits[next.ID] = c.now, &visit{paid: true}
	case !c.reached(c.stayUntil(v)):
		return Step[S]{}, false
	default:
		c.memory.overloadStay = min(2*max(c.memory.overloadStay, OverloadStay), longestOverloadStay)
	}
	return c.move(next.ID, v.failure), true
}

func (c *Call[S]) move(to S, failure Kind) Step[S] {
	c.memory.moves++
	c.memory.refusedAt, c.memory.hasMoved = time.Time{}, true
	if v := c.visits[to]; v != nil && failure != silent {
		v.failure = Look // it gets another try before it is left again
	}
	return Step[S]{Do: Move, Server: to}
}

// stayUntil returns until when the client puts up with its home's refusals. Those of other calls count too, since each call may be short.
func (c *Call[S]) stayUntil(v *visit) time.Time {
	since, stay := v.failingSince, time.Duration(0)
	if !c.memory.refusedAt.IsZero() {
		since = earliest(since, c.memory.refusedAt)
	}
	switch {
	case v.failure == Overloaded:
		stay = max(min(OverloadStay, c.Patience/2), c.memory.overloadStay)
		if c.Left > 0 {
			stay = min(stay, max(c.Left/leftParts, c.turn()))
		}
	case c.memory.hasMoved:
		stay = leastStay
		if !c.memory.troubleAt.IsZero() {
			stay = min(max(stay, since.Sub(c.memory.troubleAt)/leftParts), longestStay)
		}
		if c.Left > 0 && c.hasUntried() {
			stay = min(stay, c.turn())
		}
	}
	return since.Add(stay)
}

func (c *Call[S]) hasUntried() bool {
	return slices.ContainsFunc(c.servers, func(s Server[S]) bool { return c.visits[s.ID] == nil })
}

// nextServer returns the best server but the home that the call has not tried, or else the one that it tried longest ago, once that has rested.
func (c *Call[S]) nextServer(mayDial bool) (next Server[S], found bool) {
	for _, s := range c.servers[1:] {
		v := c.visits[s.ID]
		switch {
		case !s.Connected && !mayDial:
		case v == nil:
			return s, true
		case c.tryAt(s.ID) != nil || v.failure == Denied || !c.reached(v.restUntil):
		case !found || v.beganAt.Before(c.visits[next.ID].beganAt):
			next, found = s, true
		}
	}
	return next, found
}

// reconnect goes back at once to a server whose connection has broken, or has been replaced.
func (c *Call[S]) reconnect() (Step[S], bool) {
	for _, s := range c.servers {
		if v := c.visits[s.ID]; v != nil && v.mayReturn {
			return c.begin(s), true
		}
	}
	return Step[S]{}, false
}

// giveUp ends a call that has no more hope.
func (c *Call[S]) giveUp() (Step[S], bool) {
	fail := Step[S]{Do: Fail}
	if c.troubleAt.IsZero() {
		return fail, false
	}
	if denials := c.count(Denied); denials > 0 {
		return fail, (len(c.visits) >= MostDenials || !c.hasUntried()) && c.all(c.silentAt)
	}
	// Every server gets a try if the call is a post, or if it need not wait for that.
	goesOn := c.hasUntried() && c.Left > 0 || c.visits[c.home()] == nil && c.reached(c.pauseUntil) && c.count(silent) == 0
	switch {
	case c.Once:
		return fail, true
	case goesOn, c.count(Overloaded) > 0 && !c.reached(c.beganAt.Add(c.Left)): // a new call would begin with no pause
		return fail, false
	case len(c.tries) == 0, c.Single && !c.hasUntried() && !slices.ContainsFunc(c.tries, (*try[S]).hasRequest):
		return fail, c.failedAt.After(c.giveUpAt)
	case !c.Endless && c.reached(c.giveUpAt.Add(c.longest())): // tries that overlap must not keep it for ever
		return fail, true
	case c.Left > 0 && slices.ContainsFunc(c.tries, c.awaitsRedial), c.Single && c.hasUntried():
		return fail, false
	}
	return fail, c.reached(c.giveUpAt) && c.all(c.silentAt)
}

// awaitsRedial reports whether a try has yet to show that its silence is the server's, and not its connection's.
func (c *Call[S]) awaitsRedial(t *try[S]) bool {
	return t.Connected && (t.redialledAt.IsZero() || !c.reached(t.redialledAt.Add(RedialEvery)))
}

// all reports whether some time has come for every open try. None has for one that is held back.
func (c *Call[S]) all(timeOf func(*try[S]) time.Time) bool {
	for _, t := range c.tries {
		if t.stage == greeted || !c.reached(timeOf(t)) {
			return false
		}
	}
	return true
}

// enter begins a try: at the home if that is free, or else at the next server once all tries are late.
func (c *Call[S]) enter() (Step[S], bool) {
	if !c.reached(c.pauseUntil) {
		return Step[S]{}, false
	}
	v, denied := c.visits[c.home()], c.count(Denied) > 0
	homeIsFree := c.tryAt(c.home()) == nil && (v == nil || !denied && c.reached(v.restUntil))
	// A late call follows its client to a new home, for which another call has paid.
	isLate := func(t *try[S]) bool { return t.stage != greeted && c.reached(c.lateAt(t)) }
	if homeIsFree && (len(c.tries) == 0 || slices.ContainsFunc(c.tries, isLate)) {
		return c.begin(c.servers[0]), true
	}
	if len(c.tries) == 0 && !denied || !c.all(c.lateAt) {
		return Step[S]{}, false
	}
	next, found := c.nextServer(denied || c.mayDial())
	if !found {
		return Step[S]{}, false
	}
	// The budget spares servers that are busy, and must not keep a call among those that are dead.
	paid := len(c.tries) > 0 && !c.reached(c.lostAt(c.tries[len(c.tries)-1]))
	if paid && !c.memory.Budget.Take(c.now) {
		c.reached(c.memory.Budget.ReadyAt())
		return Step[S]{}, false
	}
	step := c.begin(next)
	c.tries[len(c.tries)-1].paid = paid
	return step, true
}

// mayDial reports whether a call with open tries may make a further connection. A path that has lately shown life is slow, and not dead.
func (c *Call[S]) mayDial() bool {
	for _, t := range c.tries {
		isOnAPath := (t.Connected || t.Accepted) && !t.FaultAt.After(t.beganAt)
		leaveAt := c.beganAt.Add(c.Wait + c.PathsAlone())
		if t.HeardAt.After(t.dueAt) {
			leaveAt = latest(leaveAt, earliest(t.HeardAt.Add(c.longestAlone()), c.overdueAt(t)))
		}
		if c.Streamed && isOnAPath && !c.reached(leaveAt) {
			return false
		}
	}
	return !c.runsLate
}

// begin opens a try. A copy is greeted first, so that none goes to a server that hangs, or over a link that is full.
func (c *Call[S]) begin(s Server[S]) Step[S] {
	v := c.visits[s.ID]
	if v == nil {
		v = new(visit)
		c.visits[s.ID] = v
	}
	v.beganAt, v.mayReturn = c.now, false
	t := &try[S]{Server: s, stage: greeting, beganAt: c.now, dueAt: c.now, wasConnected: s.Connected}
	c.tries = append(c.tries, t)
	if len(c.tries) == 1 {
		return c.send(t)
	}
	return Step[S]{Do: Greet, Server: s.ID}
}

// redial races a new connection against a silent one, once the call has no other server to try.
func (c *Call[S]) redial() (Step[S], bool) {
	if c.Sole || c.hasUntried() && !c.reached(c.beganAt.Add(c.Wait+Limit/2)) || !c.mayDial() {
		return Step[S]{}, false
	}
	var due []*try[S]
	for _, t := range c.tries {
		if t.stage != greeted && (t.Connected || t.Accepted) && c.reached(c.redialAt(t)) {
			due = append(due, t)
		}
	}
	if len(due) == 0 {
		return Step[S]{}, false
	}
	t := slices.MinFunc(due, byRedial)
	t.redialledAt, c.redialledAt = c.now, c.now
	return Step[S]{Do: Redial, Server: t.ID}, true
}
