package schedule

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
)

// world plays clients and servers on a list of timed events.
type world struct {
	now    time.Time
	events events
	count  int
}

type timed struct {
	at     time.Time
	number int
	do     func()
}

type events []timed

func (e events) Len() int      { return len(e) }
func (e events) Swap(i, j int) { e[i], e[j] = e[j], e[i] }
func (e events) Less(i, j int) bool {
	return e[i].at.Before(e[j].at) || e[i].at.Equal(e[j].at) && e[i].number < e[j].number
}
func (e *events) Push(x any) { *e = append(*e, x.(timed)) }
func (e *events) Pop() any {
	last := (*e)[len(*e)-1]
	*e = (*e)[:len(*e)-1]
	return last
}

var dawn = time.Unix(1e9, 0)

func newWorld() *world { return &world{now: dawn} }

func (w *world) after(d time.Duration, do func()) {
	w.count++
	heap.Push(&w.events, timed{w.now.Add(d), w.count, do})
}

func (w *world) play(until time.Duration) {
	for len(w.events) > 0 && w.events[0].at.Sub(dawn) <= until {
		next := heap.Pop(&w.events).(timed)
		w.now = next.at
		next.do()
	}
}

// server is how one server behaves.
type server struct {
	// trip is the time for a round trip, and for a handshake.
	trip time.Duration
	// A server that is down refuses dials. One that is frozen accepts them, and says nothing.
	down, frozen bool
	// serve takes a request. It may call reply once, and can ask whether the client still waits.
	serve func(reply func(Kind, time.Duration), awaited func() bool)
}

// link is a client's way to a server.
type link struct {
	Server[int]
	*server
	// dead is set if its connection has died in silence.
	dead bool
	// open counts the changes of its try, so that a late event can tell that it is for an earlier one.
	open int
}

// logged is a step, or an event that a call has been told of.
type logged struct {
	at     time.Duration
	do     Action
	kind   Kind
	server int
	pause  time.Duration
}

func (l logged) String() string {
	if l.kind != Look {
		return fmt.Sprintf("\n%v: %s at %d", l.at, []string{"", "greeted", "answered", "refused", "overloaded", "lost", "denied"}[l.kind], l.server)
	}
	return fmt.Sprintf("\n%v: %s %d", l.at, []string{"", "GREET", "SEND", "PING", "REDIAL", "DROP", "MOVE", "FINISH", "FAIL"}[l.do], l.server)
}

// caller makes one call, as package client does. Its links are in the order of choice.
type caller struct {
	*world
	call   *Call[int]
	links  []*link
	chance *rand.Rand
	log    []logged
	wakes  int
	// end is Finish or Fail once the call is over.
	end     Action
	endedAt time.Time
}

func (c *caller) linkOf(id int) *link {
	return c.links[slices.IndexFunc(c.links, func(l *link) bool { return l.ID == id })]
}

func (c *caller) steps(do Action) (count int) {
	for _, l := range c.log {
		if l.kind == Look && l.do == do {
			count++
		}
	}
	return count
}

func (c *caller) tell(e Event[int]) {
	if c.end != Wait {
		return
	}
	if e.Kind != Look {
		c.log = append(c.log, logged{at: c.now.Sub(dawn), kind: e.Kind, server: e.Server, pause: e.Pause})
		e.Chance = c.chance.Float64()
	}
	for steps := 0; c.end == Wait; steps, e = steps+1, (Event[int]{}) {
		if steps > 10*len(c.links)+10 {
			panic(fmt.Sprint("the call takes step after step:", c.log))
		}
		for _, l := range c.links {
			e.Servers = append(e.Servers, l.Server)
		}
		step := c.call.Next(c.now, e)
		if step.Do == Wait {
			c.sleep(step.Until)
			return
		}
		c.log = append(c.log, logged{at: c.now.Sub(dawn), do: step.Do, server: step.Server})
		c.carryOut(step)
	}
}

func (c *caller) sleep(until time.Time) {
	c.wakes++
	if wake := c.wakes; !until.IsZero() {
		c.after(until.Sub(c.now), func() {
			if wake == c.wakes {
				c.tell(Event[int]{})
			}
		})
	}
}

func (c *caller) carryOut(step Step[int]) {
	if step.Do == Finish || step.Do == Fail {
		c.end, c.endedAt = step.Do, c.now
		return
	}
	l := c.linkOf(step.Server)
	switch step.Do { //nolint:exhaustive // the others are handled above
	case Greet:
		tell := c.open(l)
		c.connect(l, tell, true, func() { tell(Greeted, 0) })
	case Send:
		tell, try := c.open(l), l.open
		c.connect(l, tell, false, func() {
			c.roundTrip(l, func() { l.serve(tell, func() bool { return c.end == Wait && l.open == try }) })
		})
	case Ping:
		c.roundTrip(l, func() {})
	case Redial:
		if l.dead && !l.frozen && !l.down {
			c.after(2*l.trip, func() {
				wasDead := l.dead
				if l.dead, l.ConnectedAt, l.HeardAt = false, c.now, c.now; wasDead && l.open%2 == 1 {
					c.open(l)(Lost, 0)
				}
			})
		}
	case Drop:
		l.open++
	case Move:
		at := slices.Index(c.links, l)
		c.links = slices.Concat([]*link{l}, c.links[1:at], c.links[at+1:], c.links[:1])
	}
}

// open begins a stage of a try, and returns the function that ends it. A link's count is odd meanwhile.
func (c *caller) open(l *link) func(Kind, time.Duration) {
	l.open += 1 + l.open%2
	try := l.open
	return func(kind Kind, pause time.Duration) {
		if l.open != try {
			return
		}
		if l.open++; kind != Lost {
			l.HeardAt = c.now
		}
		c.tell(Event[int]{Kind: kind, Server: l.ID, Pause: pause})
	}
}

func (c *caller) connect(l *link, tell func(Kind, time.Duration), greets bool, then func()) {
	switch {
	case l.Connected && greets:
		c.roundTrip(l, then)
	case l.Connected:
		then()
	case l.down:
		c.after(l.trip, func() { tell(Lost, 0) })
	case l.frozen:
		l.Accepted = true
	default:
		l.Accepted = true
		c.after(l.trip, func() {
			l.Accepted, l.Connected, l.ConnectedAt, l.HeardAt, l.Handshake = false, true, c.now, c.now, l.trip
			c.tell(Event[int]{})
			then()
		})
	}
}

func (c *caller) roundTrip(l *link, then func()) {
	if !l.dead && !l.frozen && !l.down {
		c.after(l.trip, func() {
			l.HeardAt = c.now
			then()
		})
	}
}
