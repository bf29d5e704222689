// Package hedge decides when a call that is late goes to a further server too. It has no clock, goroutine or I/O:
// the client shows it what has happened, and does what it says. docs/limits.md states the rules, and journal/hedge.md why.
package hedge

import "time"

// These set the times.
const (
	// LeastDelay is the least time that a server has for an answer.
	LeastDelay = 250 * time.Millisecond
	// An answer is late after SlowFactor times as long as answers, or a handshake, have just taken.
	SlowFactor = 3
	// All hosts post at the same moments. So a server may be silent for quietAHost, for each host that it serves, up to LongestQuiet.
	quietAHost   = 50 * time.Microsecond
	LongestQuiet = 2 * time.Second
	// An opening takes 8-core keepers a fifth of QueueAnOpening. A server that answers probes may keep a call for
	// queueAHost, for each host of the network, since all feed one log.
	QueueAnOpening, queueAHost = 200 * time.Microsecond, 2 * time.Millisecond
	// Wave and Search explain these.
	waves, searchParts = 4, 4
	// Segment is the bytes that TCP carries in one round trip at the least.
	Segment = 1 << 10
	// Limit is how long a server may be silent before its try has failed. It outlasts a keeper's queue of handshakes.
	Limit = 30 * time.Second
)

// Stage is how far a try has come.
type Stage int

// A try passes the stages in this order.
const (
	Dialling Stage = iota
	// Shaking: the server's machine has accepted the dial, and the handshake is pending.
	Shaking
	// Connected: the request is held back until the other tries are late.
	Connected
	Sent
)

// Try is what is known of a call at one server.
type Try struct {
	Stage   Stage
	BeganAt time.Time
	// Handshake is how long a connected try took to connect, or to be greeted on a connection that it found open.
	Handshake time.Duration
	// The answer is owed from DueAt on.
	DueAt time.Time
	// HeardAt is when a byte last arrived on its connection, and ProbedAt when a probe last asked for one.
	HeardAt, ProbedAt time.Time
	// Downloading is set once whole segments have arrived from its server.
	Downloading bool
}

// OwedFrom returns the time from which the server has owed a handshake or an answer.
func (one Try) OwedFrom() time.Time {
	if one.Stage == Sent {
		return one.DueAt
	}
	return one.BeganAt
}

// answersProbes reports whether the server has been probed, and has shown life since the answer fell due.
func (one Try) answersProbes() bool { return !one.ProbedAt.IsZero() && one.HeardAt.After(one.DueAt) }

// Terms say how long servers may take over one call.
type Terms struct {
	// Delay is the time for any answer, and quiet how much longer a crowd may keep a server silent.
	Delay, quiet time.Duration
	// queue is how long the request may wait in line behind a crowd's. For that long, probes tell a queue from silence.
	queue time.Duration
	// Patience is the longest that signs of life put a hedge off, apart from the upload. A relay can fake them.
	Patience time.Duration
	// Left is how long the request still counts, if that is positive.
	Left    time.Duration
	servers int
	// Segments is the size of the request.
	Segments int
	// Cold stands in for quiet in dials that all hosts may make at once: a client's first, and those after it has lost every server.
	Cold time.Duration
	// Moved is set if it has just left a server. So have all others of that server, and their handshakes queue.
	Moved bool
}

// Crowd is how many hosts may call at one moment, and over how many servers they spread.
type Crowd struct{ Hosts, Servers int }

// NewTerms returns the terms for a request of some bytes.
func NewTerms(pace Pace, crowd Crowd, size int, patience time.Duration) Terms {
	return Terms{
		Delay: max(SlowFactor*pace.usual, LeastDelay), Patience: patience, servers: crowd.Servers, Segments: size / Segment,
		quiet: min(time.Duration(crowd.Hosts/crowd.Servers)*quietAHost, LongestQuiet), queue: time.Duration(crowd.Hosts) * queueAHost,
	}
}

// Wave returns how many silent servers count as one: a quarter of the others. The more servers there are, the more one site has.
func (t Terms) Wave() int { return max((t.servers+waves-2)/waves, 1) }

// Search returns the time that a request with a deadline has for each of these: tokens, greetings, and a silent connection.
func (t Terms) Search() (_ time.Duration, bounded bool) { return t.Left / searchParts, t.Left > 0 }

// Greeting returns the longest that a dial, a handshake or a probe in their place may be silent before it is late.
// None waits in the log's queue, and a server says so if its own holds one up.
func (t Terms) Greeting() time.Duration { return t.silence(t.servers) }

// Redial returns how long an open connection may leave a probe unanswered before a new one is raced against it.
// All may be silent because the client's link is full, which that fills further, so it comes later than the next greeting.
func (t Terms) Redial() time.Duration { return t.silence(1) }

func (t Terms) silence(sharedBy int) time.Duration {
	share := 2 * LongestQuiet / time.Duration(t.Wave())
	if search, bounded := t.Search(); bounded {
		share = min(share, search/time.Duration(sharedBy))
	}
	return min(max(share, 2*(LeastDelay+t.quiet)), 2*LongestQuiet)
}

// Longest returns the most time that a try may take, however lively its server is: Limit for each segment of the request, and for the answer.
func (t Terms) Longest() time.Duration { return 2*t.Patience + time.Duration(1+t.Segments)*Limit }

// Step is what to do next about a call. Tries are named by their index.
type Step struct {
	Probe, Send []int
	// Hedge is set if every try is late, and AnyLate if one is.
	Hedge, AnyLate bool
	// WakeAt is when the step may change by itself, or zero.
	WakeAt time.Time
}

// Reached reports whether a time has come. If not, the step is to be made again by then.
func (s *Step) Reached(now, at time.Time) bool {
	if now.Before(at) && (s.WakeAt.IsZero() || at.Before(s.WakeAt)) {
		s.WakeAt = at
	}
	return !now.Before(at)
}

// Next returns the step for a call whose open tries are given, the oldest first.
func (t Terms) Next(now time.Time, tries []Try) Step {
	// A slow handshake shows that the client's own link is full, or that other servers are as busy.
	for _, held := range tries {
		switch {
		case held.Stage != Connected:
		case t.Segments > 0 && held.Handshake > t.Delay:
			// A full link drops packets, and TCP then waits for several round trips. A copy would fill it further.
			t.Delay = SlowFactor * SlowFactor * held.Handshake
		default:
			t.Delay = max(t.Delay, SlowFactor*held.Handshake)
		}
	}
	s, maySend := Step{Hedge: true}, true
	for i, one := range tries {
		if one.Stage == Connected {
			continue
		}
		if probeAt, due := t.probeAt(one, tries[:i]); due && s.Reached(now, probeAt) {
			s.Probe, one.ProbedAt = append(s.Probe, i), now
		}
		late := s.Reached(now, t.lateAt(one, tries[:i]))
		s.AnyLate, s.Hedge = s.AnyLate || late, s.Hedge && late
		maySend = maySend && (late || one.Stage != Sent)
	}
	for i, held := range tries {
		if held.Stage != Connected {
			continue
		}
		s.Hedge = false
		if maySend && s.Send == nil {
			s.Send = []int{i}
		}
	}
	return s
}

// probeAt returns when to ask a silent server for a sign of life, if the request may still be in a queue, or is a copy.
func (t Terms) probeAt(one Try, earlier []Try) (_ time.Time, due bool) {
	quietFrom := latest(one.DueAt, one.HeardAt)
	mayQueue := one.Stage == Sent && t.queue > LeastDelay && quietFrom.Before(one.DueAt.Add(t.queue))
	newCopy := one.Stage == Sent && len(earlier) > 0 && one.ProbedAt.IsZero()
	lateAt := t.lateAt(one, earlier)
	return quietFrom.Add(lateAt.Sub(quietFrom) / 2), (mayQueue || newCopy) && lateAt.After(quietFrom) && !one.ProbedAt.After(quietFrom)
}

// lateAt returns when a try is late. Each earlier wave that is stuck at the same stage makes a common cause more likely, and this one's time longer.
func (t Terms) lateAt(one Try, earlier []Try) time.Time {
	allowed := t.Delay + t.quiet
	switch {
	case t.Cold > 0 && one.Stage != Sent:
		allowed = t.Delay + t.Cold
	case one.Stage == Dialling:
		allowed = t.Delay // the server's kernel answers, whatever the crowd
	}
	growth := time.Duration(SlowFactor)
	switch {
	case one.Stage == Sent:
		growth *= SlowFactor // a further copy costs more than a further dial
	case one.Stage == Shaking && t.Moved:
		allowed *= 2
	}
	longest, stuck := max(allowed, Limit), 0
	switch {
	case one.Stage != Sent && t.Cold == 0:
		longest = t.Greeting()
	case one.Stage == Sent && !one.answersProbes():
		longest = max(allowed, t.Greeting()*3/2)
	}
	for _, other := range earlier {
		if other.Stage == one.Stage {
			stuck++
		}
	}
	for range stuck / t.Wave() {
		allowed = min(growth*allowed, longest)
	}
	allowed = min(allowed, longest)
	// A server that has shown life for some time may be silent for twice as long, so the gaps between probes double.
	alive := max(one.HeardAt.Sub(one.OwedFrom()), 0)
	silentAt := one.OwedFrom().Add(SlowFactor*alive + allowed)
	// A client that is short of cores sends its probe late, and the server must still have time to answer it.
	silentAt = latest(silentAt, one.ProbedAt.Add(allowed/2))
	// A few bytes may belong to any call. They count only for one that may be in a queue, or on a full link.
	held := t.Patience
	if one.Stage == Sent && t.Segments == 0 && !one.Downloading {
		held = min(held, t.queue)
	}
	heldAt := one.OwedFrom().Add(max(held, allowed) + time.Duration(t.Segments)*t.Delay)
	return earliest(silentAt, heldAt)
}

// GiveUpAt returns when a try has failed.
func (t Terms) GiveUpAt(one Try) time.Time {
	silentAt := latest(one.DueAt, one.HeardAt).Add(Limit)
	return earliest(silentAt, one.DueAt.Add(t.Longest()))
}

func earliest(a, b time.Time) time.Time { return a.Add(min(b.Sub(a), 0)) }
func latest(a, b time.Time) time.Time   { return a.Add(max(b.Sub(a), 0)) }
