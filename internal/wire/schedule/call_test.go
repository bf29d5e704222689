package schedule

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
)

// fault is how a server of a random case fails.
type fault int

const (
	sound fault = iota
	down
	frozen
	refusing
	// The longest wait of a post is promised only among the faults above.
	full
	dropping
	faults
)

// randomCase is one call among random servers.
type randomCase struct {
	*caller
	faultOf []fault
	tokens  int
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func newRandomCase(seed uint64) *randomCase {
	random, memory := rand.New(rand.NewPCG(seed, 0)), new(Memory)
	terms := Terms{
		Hosts: pick(random, 0, 25, 4000, 100_000), Servers: pick(random, 1, 2, 3, 6, 9, 30), Slowdown: 1, Bytes: pick(random, 100, 100, 20_000),
		Left: pick(random, 0, 4*time.Second, time.Minute), Patience: pick(random, time.Second, 10*time.Second, time.Minute),
		Queue: pick(random, LongestQuiet, Limit), Streamed: random.IntN(2) == 0,
	}
	terms.Single = terms.Left == 0 && random.IntN(4) == 0
	r := &randomCase{caller: &caller{world: newWorld(), chance: rand.New(rand.NewPCG(seed, 1))}, tokens: random.IntN(MostLost + 1)}
	memory.Pace.Note(0, false)
	for range MostLost - r.tokens {
		memory.Budget.Take(dawn)
	}
	worst, lucky := pick(random, full, faults), random.IntN(terms.Servers+1)
	for id := range terms.Servers {
		f := fault(random.IntN(int(worst)))
		if f = max(f, down); id == lucky {
			f = sound
		}
		r.faultOf = append(r.faultOf, f)
		l := &link{server: randomServer(random, f), Server: Server[int]{ID: id, Connected: random.IntN(3) == 0}}
		l.dead = l.Connected && (f == down || random.IntN(2) == 0)
		r.links = append(r.links, l)
	}
	r.call = NewCall[int](dawn, terms, memory)
	return r
}

func randomServer(random *rand.Rand, f fault) *server {
	pause := pick(random, 0, 100*time.Millisecond, time.Second, Limit)
	// No two events fall on one moment, since their order would be the world's choice.
	s := &server{trip: time.Millisecond + time.Duration(random.IntN(1e6)), down: f == down, frozen: f == frozen}
	s.serve = func(reply func(Kind, time.Duration), _ func() bool) {
		if kind, replies := map[fault]Kind{sound: Answered, refusing: Refused, full: Overloaded}[f]; replies {
			reply(kind, pause)
		}
	}
	return s
}

func (r *randomCase) run() {
	r.tell(Event[int]{})
	r.play(time.Hour)
}

func sweep(t *testing.T, check func(seed uint64, r *randomCase) (problem string)) {
	for seed := range uint64(testmode.Pick(100, 1000)) {
		r := newRandomCase(seed)
		r.run()
		if problem := check(seed, r); problem != "" {
			t.Fatalf("seed %d: %s\n%+v, faults %v:%v", seed, problem, r.call.Terms, r.faultOf, r.log[:min(len(r.log), 150)])
		}
	}
}

// The naive client needs no Step.Until: it asks again all the time. If that changed anything, some wait would be too long.
func TestAClientThatAsksAllTheTimeTakesTheSameSteps(t *testing.T) {
	sweep(t, func(seed uint64, r *randomCase) string {
		naive := newRandomCase(seed)
		var ask func()
		ask = func() {
			if naive.tell(Event[int]{}); naive.end == Wait {
				naive.after(7*time.Millisecond+naive.now.Sub(dawn)/16+1, ask)
			}
		}
		ask()
		naive.play(time.Hour)
		for i, step := range r.log {
			if i == len(naive.log) || naive.log[i] != step {
				r.log = slices.Concat(r.log[max(i-20, 0):i+1], naive.log[i:min(i+1, len(naive.log))])
				return "the last of these steps is the naive client's, in place of the one before"
			}
		}
		return ""
	})
}

// The naive model of a call: it is answered if a server is sound, and otherwise fails. docs/limits.md states the longest wait.
func TestAPostFindsTheSoundServerInTimeAndEveryCallEnds(t *testing.T) {
	sweep(t, func(_ uint64, r *randomCase) string {
		terms, hasSound := r.call.Terms, slices.Contains(r.faultOf, sound)
		longest := terms.Left*3/4 + time.Second + time.Duration(terms.Servers)*time.Second/2 + time.Duration(terms.Hosts)*100*time.Microsecond
		isPromised := hasSound && terms.Left > 0 && slices.Max(r.faultOf) < full
		switch {
		case r.end == Wait:
			return "the call has not ended in an hour"
		case r.end == Finish && r.faultOf[r.log[len(r.log)-1].server] != sound:
			return "it has taken an answer that nobody gave"
		case isPromised && (r.end != Finish || r.endedAt.Sub(dawn) > longest):
			return "the post had no answer within " + longest.String()
		case r.end == Fail && r.endedAt.Sub(dawn) < terms.Patience:
			return "it has failed before its patience was over"
		}
		return ""
	})
}

// Such a path passes small packets and loses large ones, so every redial succeeds.
func TestACallEndsThoughItsRequestStallsEveryNewConnection(t *testing.T) {
	for seed := range uint64(testmode.Pick(10, 100)) {
		r := newRandomCase(seed)
		for _, l := range r.links {
			l.down, l.frozen = false, false
			l.serve = func(func(Kind, time.Duration), func() bool) { l.dead = true }
		}
		r.run()
		if r.end != Fail || r.endedAt.Sub(dawn) < r.call.Patience {
			t.Fatalf("seed %d: the call has not failed between the end of its patience and an hour\n%+v:%v", seed, r.call.Terms, r.log[max(len(r.log)-30, 0):])
		}
	}
}

// The naive model of the repeats: a tally of who has the request, and who has asked for a pause.
func TestRepeatsKeepToTheirPausesAndNeverMeet(t *testing.T) {
	sweep(t, func(_ uint64, r *randomCase) string {
		has, notBefore := map[int]bool{}, map[int]time.Duration{}
		for _, l := range r.log {
			switch {
			case l.kind == Look && l.do == Send:
				if has[l.server] || r.call.Single && len(has) > 0 {
					return "the request is at one place too many"
				}
				if r.call.Left == 0 && l.at < notBefore[l.server] {
					return "a server is asked again before its pause is over"
				}
				has[l.server] = true
			case l.kind != Look || l.do == Drop:
				delete(has, l.server)
				notBefore[l.server] = l.at + l.pause
			}
		}
		return ""
	})
}

func promptServer(trip time.Duration) *server {
	return &server{trip: trip, serve: func(reply func(Kind, time.Duration), _ func() bool) { reply(Answered, 0) }}
}

func newCaller(w *world, terms Terms, memory *Memory, servers ...*server) *caller {
	terms.Servers, terms.Slowdown = len(servers), 1
	c := &caller{world: w, call: NewCall[int](w.now, terms, memory), chance: rand.New(rand.NewPCG(uint64(w.count), 2))}
	for id, s := range servers {
		c.links = append(c.links, &link{server: s, Server: Server[int]{ID: id, Connected: id < 2}})
	}
	return c
}

func TestAPromptAnswerTakesOneSend(t *testing.T) {
	c := newCaller(newWorld(), Terms{Queue: Limit}, new(Memory), promptServer(100*time.Millisecond), promptServer(0))
	c.tell(Event[int]{})
	if c.play(time.Hour); len(c.log) != 3 || c.end != Finish {
		t.Error(c.log)
	}
}

// Every server answers pings and keeps the request, so only the budget bounds the copies.
func TestCopiesAtServersThatShowLifeKeepToTheBudget(t *testing.T) {
	const calls, length = 50, 25 * time.Second
	w, memory, holder := newWorld(), new(Memory), &server{trip: time.Millisecond, serve: func(func(Kind, time.Duration), func() bool) {}}
	var all []*caller
	for range calls {
		c := newCaller(w, Terms{Queue: Limit}, memory, holder, holder, holder, holder)
		all = append(all, c)
		c.tell(Event[int]{})
	}
	w.play(length)
	copies := -calls
	for _, c := range all {
		copies += c.steps(Send)
	}
	if want := MostLost + int(length/LostEvery); copies != want {
		t.Errorf("%d copies were sent, want %d", copies, want)
	}
}

// A timer that runs late shows a process that is short of cores, or was stopped.
func TestACallThatRunsLateBlamesNoServerUntilItKeepsTimeAgain(t *testing.T) {
	for _, test := range []struct {
		lateness  time.Duration
		lateWakes int
		within    time.Duration
	}{{time.Hour, 1, time.Hour + time.Second}, {100 * time.Millisecond, 20, 8 * time.Second}, {100 * time.Millisecond, 1000, Limit}} {
		call := NewCall[int](dawn, Terms{Servers: 2, Slowdown: 1, Queue: Limit}, new(Memory))
		servers := []Server[int]{{ID: 0, Connected: true}, {ID: 1, Connected: true}}
		now, wakes := dawn, 0
		for step := (Step[int]{}); step.Server != 1 && wakes < 1000; {
			if step = call.Next(now, Event[int]{Servers: servers}); step.Do == Wait {
				if now, wakes = step.Until, wakes+1; wakes <= test.lateWakes {
					now = now.Add(test.lateness)
				}
			}
		}
		excused := min(time.Duration(test.lateWakes)*(LeastDelay+test.lateness), Limit/2)
		if took := now.Sub(dawn); took < excused || took > test.within {
			t.Errorf("%+v: it turned to another server after %v", test, took)
		}
	}
}

// Validators keep their cores busy from the seed on, and a site may freeze just then.
func TestAnUploadSoonLeavesAFrozenHomeByItsOtherPath(t *testing.T) {
	const home, unconnected, spare = 0, 1, 2
	for name, test := range map[string]struct{ lateness, greeting, within time.Duration }{
		"the path was lately left": {0, time.Millisecond, 3 * time.Second},
		"the process runs late":    {100 * time.Millisecond, 100 * time.Millisecond, 3 * time.Second},
		"the greeting is slow":     {0, 2 * time.Second, 7 * time.Second},
	} {
		terms := Terms{Hosts: 100_000, Servers: 20, Slowdown: 1, Bytes: 30 * Segment, Left: time.Minute, Queue: 20 * time.Second, Streamed: true}
		call, now := NewCall[int](dawn, terms, new(Memory)), dawn
		servers := []Server[int]{{ID: home, Connected: true}, {ID: unconnected}, {ID: spare, Connected: true}}
		for step := (Step[int]{}); step.Do != Send || step.Server == home; {
			event := Event[int]{Servers: servers}
			if step.Do == Greet {
				now, event.Kind, event.Server = now.Add(test.greeting), Greeted, step.Server
			}
			if step = call.Next(now, event); step.Do == Wait {
				now = step.Until.Add(test.lateness)
			}
		}
		if took := now.Sub(dawn); !call.Holds(spare) || took > test.within {
			t.Errorf("if %s, the copy leaves after %v; by the other path: %v", name, took, call.Holds(spare))
		}
	}
}

// Each call has a try open at the server that has just failed the other.
func TestTwoCallsDoNotMoveTheirClientToAndFro(t *testing.T) {
	memory, now := new(Memory), dawn
	servers := []Server[int]{{ID: 0, Connected: true}, {ID: 1, Connected: true}}
	moves := 0
	tell := func(c *Call[int], kind Kind, server int) {
		for e := (Event[int]{Kind: kind, Server: server}); moves < 10; e = (Event[int]{}) {
			e.Servers = servers
			switch c.Next(now, e).Do { //nolint:exhaustive // the other steps come to nothing
			case Wait:
				return
			case Move:
				servers, moves = []Server[int]{servers[1], servers[0]}, moves+1
			}
		}
	}
	terms := Terms{Servers: 2, Slowdown: 1, Queue: Limit, Patience: time.Minute}
	calls := []*Call[int]{NewCall[int](now, terms, memory), NewCall[int](now, terms, memory)}
	for ; now.Sub(dawn) <= LeastDelay; now = now.Add(LeastDelay / 2) {
		tell(calls[0], Look, 0)
		tell(calls[1], Look, 0)
	}
	now = dawn.Add(LeastDelay)
	tell(calls[1], Refused, 1)
	tell(calls[0], Refused, 0)
	for range 10 {
		tell(calls[1], Look, 0)
		tell(calls[0], Look, 0)
	}
	if moves != 1 {
		t.Errorf("the client moved %d times", moves)
	}
}

// On a full link each packet takes about a round trip, which the copy's own greeting shows.
func TestAnUploadThatMakesProgressIsNeitherDoubledNorCut(t *testing.T) {
	const bytes, packet = 22 << 10, 1400
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 2))
		trip := time.Duration(50+random.IntN(4000)) * time.Millisecond
		// Pings wait behind the upload, so only its packets bring signs of life.
		c := newCaller(newWorld(), Terms{Hosts: 60, Bytes: bytes, Queue: Limit}, new(Memory), &server{frozen: true}, promptServer(trip))
		home, at := c.links[0], time.Duration(0)
		for range bytes / packet {
			at += time.Duration(random.Float64() * 2.9 * float64(trip))
			c.after(at, func() { home.HeardAt = c.now })
		}
		c.tell(Event[int]{})
		if c.play(at); c.steps(Send) != 1 || slices.ContainsFunc(c.log, func(l logged) bool { return l.do == Drop && l.server == 0 }) {
			t.Fatalf("seed %d, with a round trip of %v:%v", seed, trip, c.log)
		}
	}
}

func TestACallStaysAwayFromTheServerThatItsClientHasJustFoundAtFault(t *testing.T) {
	const liar, honest = 1, 2
	call := NewCall[int](dawn, Terms{Servers: 2, Slowdown: 1, Patience: time.Minute, Queue: Limit, Single: true, Endless: true}, new(Memory))
	stepsAt := func(now time.Time, event Event[int]) (steps []Step[int]) {
		for step := call.Next(now, event); step.Do != Wait; step = call.Next(now, Event[int]{Servers: event.Servers}) {
			steps = append(steps, step)
			if step.Do == Drop || step.Do == Move {
				t.Fatalf("the call leaves its new home, which it has only begun to dial: %+v", steps)
			}
		}
		return steps
	}
	stepsAt(dawn, Event[int]{Servers: []Server[int]{{ID: liar, Connected: true}}})

	// The client has moved before the try that showed the lie has ended.
	foundAt := dawn.Add(time.Millisecond)
	moved := []Server[int]{{ID: honest}, {ID: liar, Connected: true, FaultAt: foundAt}}
	if steps := stepsAt(foundAt, Event[int]{Servers: moved}); len(steps) != 1 || steps[0].Do != Greet || steps[0].Server != honest {
		t.Fatalf("the call takes the steps %+v, and does not greet its new home", steps)
	}
	stepsAt(foundAt.Add(time.Microsecond), Event[int]{Kind: Refused, Server: liar, Servers: moved})
}

// A few lost packets make one greeting take seconds. Only a server that stays slow shows that the silent one may be just as busy.
func TestOneSlowGreetingInACrowdHoldsNoCopyBack(t *testing.T) {
	const slow = 8 * time.Second
	for trip, want := range map[time.Duration]time.Duration{time.Millisecond: LongestQuiet + slow + LeastDelay, slow: SlowFactor * slow} {
		terms := Terms{Hosts: 100_000, Servers: 2, Bytes: 8 * Segment, Queue: 20 * time.Second, Streamed: true}
		c := newCaller(newWorld(), terms, new(Memory), &server{frozen: true}, promptServer(slow))
		c.call.Servers, c.links[0].Connected, c.links[1].Connected = 20, true, true
		c.after(slow, func() { c.links[1].trip = trip })
		c.tell(Event[int]{})
		c.play(time.Minute)
		at := slices.IndexFunc(c.log, func(l logged) bool { return l.do == Send && l.server == 1 })
		if at < 0 || c.log[at].at < want || c.log[at].at > want+LeastDelay {
			t.Errorf("with a later round trip of %v, the copy should leave after %v:%v", trip, want, c.log)
		}
	}
}
