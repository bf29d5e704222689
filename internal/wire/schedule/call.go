// Package schedule decides where and when a client dials and sends a call. It has no clock, goroutine or I/O: the client
// tells a [Call] what has happened, and does what it says. docs/limits.md states the rules, and journal/one-scheduler.md why.
package schedule

import (
	"slices"
	"time"
)

// Server is what the client knows of a server, and of its connection there.
type Server[S comparable] struct {
	ID S
	// Accepted is set while a handshake is pending, and Connected from its end, at ConnectedAt. It took Handshake.
	Accepted, Connected bool
	ConnectedAt         time.Time
	Handshake           time.Duration
	// HeardAt is when a byte last arrived, and BulkAt when a whole segment did.
	HeardAt, BulkAt time.Time
	// FaultAt is when the server last lied, or its stream fell behind.
	FaultAt time.Time
}

// Kind is what has happened.
type Kind int

// Each but Look is the outcome of a Greet or a Send.
const (
	// Look: the call begins, a step is done, a wait is over, a dial has connected, or the client has moved.
	Look Kind = iota
	Greeted
	// Answered: the server has given an answer or a final refusal.
	Answered
	// Refused: it cannot serve, or its answer was false.
	Refused
	// Overloaded: it has no room.
	Overloaded
	// Lost: the dial has failed, or the connection has broken.
	Lost
	// Denied: a relay says that the keeper which the call names is gone. No keeper has signed that.
	Denied
)

// Event is what has happened, and how things stand now.
type Event[S comparable] struct {
	Kind   Kind
	Server S
	// Pause is how long a refusal asks the client to wait.
	Pause time.Duration
	// Servers are those that may answer: the client's home, and then the others, the best first.
	Servers []Server[S]
	// Chance is a random number from 0 to 1, so that clients which failed together do not return together.
	Chance float64
}

// Action is what the client is to do.
type Action int

// After any action but Wait, Finish and Fail the client asks for the next step at once.
const (
	// Wait until Step.Until, or the next event.
	Wait Action = iota
	// Greet connects to the server, or times a round trip on a connection that is open.
	Greet
	// Send sends the request, once there is a connection. The server may hold it for Step.Hold.
	Send
	// Ping asks for a sign of life. It has no event.
	Ping
	// Redial races a new connection against the server's silent one. It has no event.
	Redial
	// Drop ends the try at the server, which then has no event.
	Drop
	// Move makes the server the client's home.
	Move
	// Finish ends the call with the server's answer.
	Finish
	// Fail ends the call with its last failure, unless the client calls [Call.Prolong].
	Fail
)

// Step is one action.
type Step[S comparable] struct {
	Do     Action
	Server S
	Until  time.Time
	Hold   time.Duration
}

// visit is what has come of a call's tries at one server.
type visit struct {
	beganAt time.Time
	// failure is how the last try ended, at failedAt, or Look. The server has failed so since failingSince.
	failure                Kind
	failedAt, failingSince time.Time
	// moves is the client's count at failedAt. A failure from before its last move is no reason for another.
	moves int
	// restUntil is when it may be asked again, and askedUntil the end of the pause that it has asked for.
	restUntil, askedUntil time.Time
	// broke is set once an open connection has broken, replaced once a redial has won, and mayReturn until the try that follows either at once.
	broke, replaced, mayReturn bool
	// paid is set if the client has spent a token on moving here.
	paid bool
}

// Call owns one call, from its first dial to its answer. Calls that share a Memory must take their steps one at a time.
type Call[S comparable] struct {
	Terms
	memory  *Memory
	beganAt time.Time
	// ownDelay is the time for any answer, and delay the same or more while a copy is held back.
	ownDelay, delay time.Duration
	servers         []Server[S]
	// tries are those that are open, the oldest first.
	tries  []*try[S]
	visits map[S]*visit
	// then is a step that is decided already.
	then []Step[S]

	// troubleAt is when the first try failed, and failedAt the last. Patience ends at giveUpAt.
	troubleAt, failedAt, giveUpAt time.Time
	// pauseUntil holds all tries back after a server has had no room.
	pauseUntil  time.Time
	redialledAt time.Time
	refusals    int

	// now and chance are those of the step that is being made, and wakeAt is when that may change by itself.
	now, wakeAt time.Time
	chance      float64
	// sleepUntil is the end of the last Wait, and excused how much time the call has allowed for running late itself.
	sleepUntil time.Time
	excused    time.Duration
	// runsLate is set while it does so.
	runsLate bool
}

// NewCall returns a call that begins now.
func NewCall[S comparable](now time.Time, terms Terms, memory *Memory) *Call[S] {
	return &Call[S]{Terms: terms, memory: memory, beganAt: now, ownDelay: max(SlowFactor*memory.Pace.usual, LeastDelay), visits: map[S]*visit{}}
}

// Prolong has the call go on until a time, whatever its patience.
func (c *Call[S]) Prolong(until time.Time) { c.giveUpAt = latest(c.giveUpAt, until) }

// Renew forgets the call's failures, as when a stream has come further.
func (c *Call[S]) Renew() {
	c.troubleAt, c.failedAt, c.giveUpAt = time.Time{}, time.Time{}, time.Time{}
	for _, v := range c.visits {
		v.broke, v.replaced = false, false
	}
}

// Next takes in an event, and returns what to do.
func (c *Call[S]) Next(now time.Time, event Event[S]) Step[S] {
	c.now, c.wakeAt, c.chance = now, time.Time{}, event.Chance
	c.look(event.Servers)
	if t := c.tryAt(event.Server); event.Kind != Look && t != nil {
		c.take(t, event)
	}
	c.delay = c.ownDelay
	for _, t := range c.tries {
		if t.stage == greeted {
			c.retime(t)
			c.delay = max(c.delay, t.asksDelay)
		}
	}
	lateness := now.Sub(c.sleepUntil)
	wokeLate := event.Kind == Look && !c.sleepUntil.IsZero() && lateness > LeastDelay/copyGrowth
	c.sleepUntil = time.Time{}
	if len(c.then) > 0 {
		step := c.then[0]
		c.then = c.then[1:]
		return step
	}
	rules := []func() (Step[S], bool){c.endTry, c.ping, c.reconnect, c.leaveHome, c.giveUp, c.sendHeld, c.pingHeld, c.enter, c.redial}
	c.runsLate = wokeLate && len(c.tries) > 0 && c.excused < Limit/2
	if c.runsLate {
		// In a process that is short of cores, the answer may lie unread.
		c.excused += LeastDelay + min(lateness, LongestQuiet)
		c.wakeAt, rules = now.Add(LeastDelay), nil
	}
	if c.runsLate && c.Streamed {
		// A greeting by its other path costs no dial, and shows how long the process takes to read an answer.
		rules = append(rules, c.ping, c.sendHeld, c.pingHeld, c.enter)
	}
	for _, rule := range rules {
		if step, found := rule(); found {
			return step
		}
	}
	c.sleepUntil = c.wakeAt
	return Step[S]{Do: Wait, Until: c.wakeAt}
}

// reached reports whether a time has come. If not, the call wakes by then.
func (c *Call[S]) reached(at time.Time) bool {
	if c.now.Before(at) && (c.wakeAt.IsZero() || at.Before(c.wakeAt)) {
		c.wakeAt = at
	}
	return !c.now.Before(at)
}

func (c *Call[S]) home() S { return c.servers[0].ID }

func (c *Call[S]) tryAt(server S) *try[S] {
	for _, t := range c.tries {
		if t.ID == server {
			return t
		}
	}
	return nil
}

// look brings the tries up to date with their connections.
func (c *Call[S]) look(servers []Server[S]) {
	c.servers = servers
	for _, t := range c.tries {
		at := slices.IndexFunc(servers, func(s Server[S]) bool { return s.ID == t.ID })
		if at < 0 {
			continue
		}
		t.Server = servers[at]
		if t.stage == dialling && t.Connected {
			c.noteSent(t, latest(t.dueAt, t.ConnectedAt))
			c.ownDelay = max(c.ownDelay, min(SlowFactor*t.Handshake, c.Queue)) // a server that was slow over the handshake will be over the answer
		}
	}
}

// noteSent notes when a try's request has left.
func (c *Call[S]) noteSent(t *try[S], at time.Time) {
	t.stage, t.dueAt = sent, at.Add(t.wait)
	if c.Urgent {
		t.watched = t.wait
	}
}

// take notes the outcome of a try.
func (c *Call[S]) take(t *try[S], event Event[S]) {
	if event.Kind != Lost {
		c.memory.stranded = false
	}
	// While an election holds a key's other posts, every server asks it to come again in a moment. Each would cost a token.
	isBrief := event.Kind == Overloaded && event.Pause > 0 && event.Pause < LeastDelay
	switch {
	case event.Kind == Greeted:
		c.noteGreeting(t)
	case event.Kind == Answered:
		c.noteAnswer(t)
	case isBrief && t != c.tries[0] && c.now.Sub(t.beganAt) < leastStay:
		t.stage, t.dueAt, t.watched = greeted, c.now.Add(c.asked(event.Pause)), 0
	default:
		c.noteFailure(t, event.Kind, event.Pause)
	}
}

// noteGreeting has a slow greeting hold its copy back. It shows that the client's own link is full, or that other servers are as busy.
func (c *Call[S]) noteGreeting(t *try[S]) {
	took := c.now.Sub(t.beganAt)
	if t.ConnectedAt.After(t.beganAt) {
		took = min(took, t.Handshake) // the dial may have waited out an outage
	}
	delay := SlowFactor * took
	if c.Bytes >= Segment && took > max(c.ownDelay, c.crowdQueue()) { // no crowd explains it
		delay = copyGrowth * took // a full link drops packets, and TCP then waits for several round trips
	}
	t.stage, t.dueAt, t.asksDelay = greeted, c.now, min(delay, Limit)
	if delay > c.ownDelay && took <= c.crowdQueue() {
		t.retimeAt = c.now
	}
}

// retime goes by the ping that has followed a slow greeting, since a crowd's queue soon passes. Its answer is no event, so the call looks at doubling gaps.
func (c *Call[S]) retime(t *try[S]) {
	if t.retimeAt.IsZero() || t.pingedAt.IsZero() || !c.reached(t.retimeAt) {
		return
	}
	took := c.now.Sub(t.pingedAt)
	if !t.HeardAt.After(t.pingedAt) {
		t.retimeAt = c.now.Add(took)
		c.reached(t.retimeAt)
		return
	}
	t.asksDelay, t.retimeAt = min(t.asksDelay, SlowFactor*took), time.Time{}
}

func (c *Call[S]) noteAnswer(t *try[S]) {
	if took := c.now.Sub(t.dueAt); took >= 0 && !c.Single {
		c.memory.Pace.Note(took, t == c.tries[0] && len(c.tries) > 1)
	}
	if t.paid || c.visits[t.ID].paid {
		c.memory.Budget.giveBack()
	}
	home := c.visits[c.home()]
	beatHome := t.ID != c.home() && home != nil && (c.tryAt(c.home()) == nil || !home.beganAt.After(t.beganAt))
	if beatHome {
		c.then = append(c.then, Step[S]{Do: Move, Server: t.ID})
	}
	if beatHome || t.ID == c.home() {
		c.memory.noteService(c.now)
	}
	c.then = append(c.then, Step[S]{Do: Finish, Server: t.ID})
}

// asked returns a pause that a server has asked for, and up to half as long again.
func (c *Call[S]) asked(pause time.Duration) time.Duration {
	pause = min(pause, Limit)
	return pause + time.Duration(c.chance*float64(pause)/2)
}

// jitter returns half to all of a time.
func (c *Call[S]) jitter(d time.Duration) time.Duration {
	return d/2 + time.Duration(c.chance*float64(d)/2)
}

// noteFailure closes a try, and gives its server a rest.
func (c *Call[S]) noteFailure(t *try[S], failure Kind, asked time.Duration) {
	c.tries = slices.DeleteFunc(c.tries, func(other *try[S]) bool { return other == t })
	v := c.visits[t.ID]
	// On a path that stalls each request every redial succeeds, so only the first is no failure.
	isReplaced := !t.redialledAt.IsZero() && t.Connected
	if failure == Lost && (t.wasConnected && !v.broke || isReplaced && !v.replaced) && !c.Once {
		// A broken connection says little of its server, and a dial will show at once if that is down.
		v.broke, v.replaced = true, v.replaced || isReplaced
		v.mayReturn, v.failure, v.restUntil = true, Look, c.now
		return
	}
	if c.troubleAt.IsZero() {
		c.troubleAt = c.now
		c.Prolong(c.now.Add(c.Patience))
	}
	if v.failure != failure || v.moves != c.memory.moves {
		v.failingSince = c.now
	}
	v.failure, v.failedAt, v.moves, c.failedAt = failure, c.now, c.memory.moves, c.now
	if t.paid && failure != Overloaded {
		c.memory.Budget.giveBack() // a server that is out of service must not use up the way to one that is not
	}

	pause := min(FirstPause+c.now.Sub(c.troubleAt)/SlowFactor, LongestPause)
	if len(c.tries) > 0 {
		pause = max(pause, 2*leastStay)
	}
	switch {
	case failure == Lost:
		pause = max(pause, c.crowdPause())
	case failure == Overloaded && asked >= LongestPause: // the log's queue is full
		pause = max(pause, c.crowdQueue())
	}
	pause = max(c.jitter(pause), c.asked(asked))
	if c.Left > 0 {
		pause = min(pause, max(c.timeLeft()/leftParts, c.turn()))
	}
	v.restUntil, v.askedUntil = c.now.Add(pause), c.now.Add(asked)

	switch failure { //nolint:exhaustive // the other failures leave nothing more to note
	case Lost:
		c.memory.stranded = c.memory.stranded || c.count(Lost) >= len(c.servers) && c.now.Sub(t.beganAt) < LongestQuiet
	case Refused, Overloaded:
		c.noteRefusal(t.ID, failure, min(pause, max(c.asked(LongestPause), c.crowdQueue())))
	}
}

func (c *Call[S]) noteRefusal(server S, failure Kind, pause time.Duration) {
	c.refusals++
	if server == c.home() && c.memory.refusedAt.IsZero() {
		c.memory.refusedAt = c.now
	}
	if c.memory.troubleAt.IsZero() {
		c.memory.troubleAt = c.now
	}
	if failure == Overloaded && len(c.tries) == 0 {
		c.pauseUntil = c.now.Add(pause)
	}
}

// timeLeft returns the time to a post's deadline. Once that is past, an outage may have moved it, and the post has as long again.
func (c *Call[S]) timeLeft() time.Duration {
	if left := c.Left - c.now.Sub(c.beganAt); left > 0 {
		return left
	}
	return c.Left
}

// count returns how many servers have last failed in some way.
func (c *Call[S]) count(failure Kind) (servers int) {
	for _, v := range c.visits {
		if v.failure == failure {
			servers++
		}
	}
	return servers
}

// HomeLateAt returns when the answer that the home owes will be late, or zero if it owes none.
func (c *Call[S]) HomeLateAt(now time.Time) time.Time {
	if t := c.tryAt(c.home()); t != nil && now.After(t.dueAt) {
		return c.lateAt(t)
	}
	return time.Time{}
}

// Holds reports whether the call has a try at a server, as it still may after a refusal.
func (c *Call[S]) Holds(server S) bool { return c.tryAt(server) != nil }
