package client

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	tcp "kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/wire/hedge"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// race is one request at a first endpoint, and at those that package hedge adds. The first answer counts.
// A prompt answer costs it one timer: only a call that is late gets a goroutine that supervises it.
type race struct {
	ctx     context.Context
	client  *Client
	due     *deadline
	request proto.Message
	send    func(context.Context, *endpoint) (proto.Message, error)
	terms   hedge.Terms
	first   *entrant

	// The rest is the supervisor's.
	open   []*entrant
	events chan *entrant
	// restUntil is when each endpoint that has failed may be tried again.
	restUntil map[*endpoint]time.Time
	// doubted is set once a refusal by another endpoint has had the first one probed.
	doubted bool
	// redialled is set once others have been late or have refused, which leaves a new connection to the first.
	redialled atomic.Bool
}

// entrant is one attempt of a race. Its goroutine sets the outcome, and then hands it to the supervisor.
type entrant struct {
	*attempt
	hedge.Try
	// paid is set if it has taken a token, and running while a goroutine has it.
	paid, running bool
	response      proto.Message
	err           error
	roundTrip     time.Duration
}

// run returns the first answer, or else the first endpoint's failure. That endpoint may hold the request for wait.
func (r *race) run(e *endpoint, wait time.Duration) (proto.Message, error) {
	c, a := r.client, r.client.begin(r.ctx, e, r.request, wait)
	first := &entrant{attempt: a, running: true, Try: hedge.Try{Stage: hedge.Sent, BeganAt: a.start, DueAt: a.start.Add(wait)}}
	past := c.route.history(e)
	r.first, r.terms, r.events = first, c.signed.terms(r.request, past), make(chan *entrant)
	r.terms.Left = r.due.left
	if wait == 0 {
		first.DueAt = first.DueAt.Add(-past.owed)
	}
	lookAfter := r.terms.Delay / 2
	if e.connected() {
		lookAfter = max(lookAfter+first.DueAt.Sub(a.start), 0)
	}
	decided := make(chan *entrant)
	late := time.AfterFunc(lookAfter, func() { decided <- r.supervise(a.start.Add(lookAfter)) })
	r.exchange(first)
	// A new connection ends the calls on the old one, which must not cost the server its turn.
	if r.due.left > 0 && r.redialled.Load() && a.ctx.Err() == nil && pb.ReasonOf(first.err) == pb.Reason_REASON_UNAVAILABLE {
		first.report(nil, first.err)
		r.exchange(first)
	}
	outcome := first
	if late.Stop() {
		r.conclude(first)
	} else {
		r.events <- first
		outcome = <-decided
	}
	return outcome.response, outcome.err
}

func (r *race) exchange(n *entrant) {
	n.response, n.err = r.send(n.ctx, n.endpoint)
	n.err = n.refusalFor(r.ctx, n.err)
}

// supervise carries out the steps of the hedge until the race has an outcome.
func (r *race) supervise(wakeAt time.Time) *entrant {
	r.open, r.restUntil = []*entrant{r.first}, map[*endpoint]time.Time{}
	r.due.noteTry(r.first.endpoint)
	var seeking *time.Timer
	for moved := r.client.route.changes(); ; {
		if n := r.awaitEvent(wakeAt, moved); n != nil {
			if outcome := r.take(n); outcome != nil {
				return outcome
			}
		}
		moved = r.client.route.changes()
		s := r.advance()
		wakeAt = s.WakeAt
		if s.AnyLate && seeking == nil {
			seeking = r.client.cluster.seekIfSilent(r.first.endpoint)
			defer seeking.Stop()
		}
	}
}

func (n *entrant) hasConnection() bool { return n.endpoint.connected() }

// awaitEvent returns an entrant that has connected or ended, or nil if it is time for another step.
func (r *race) awaitEvent(wakeAt time.Time, moved <-chan struct{}) *entrant {
	select {
	case n := <-r.events:
		return n
	case <-moved:
		return nil
	case <-time.After(time.Until(wakeAt)):
	}
	// In a process that is short of cores the answer may lie unread, so a late timer is waited out.
	// One that was only stopped for a while keeps time again at once, which ends that wait.
	for left := hedge.Backlog(lateness(wakeAt)); ; {
		step := min(left, hedge.LeastDelay)
		wakeAt = time.Now().Add(step)
		select {
		case n := <-r.events:
			return n
		case <-time.After(step):
		}
		if step == left {
			return r.awaitReading()
		}
		late := lateness(wakeAt)
		left = min(left-step-late, hedge.Backlog(late))
	}
}

// lateness returns how late a timer has run. That includes a turn through the run queue, since Go runs timers ahead of the network.
func lateness(dueAt time.Time) time.Duration {
	runtime.Gosched()
	return time.Since(dueAt)
}

// awaitReading waits until each connection with unread bytes has been read once, or an entrant has an event.
// So a server that keeps sending puts nothing off.
func (r *race) awaitReading() *entrant {
	for _, open := range r.open {
		l, start := open.lane(), time.Now()
		for tcp.HasUnread(l.socket()) && !l.heardAt().After(start) && time.Since(start) < hedge.Limit {
			select {
			case n := <-r.events:
				return n
			case <-time.After(time.Millisecond + time.Since(start)):
			}
		}
	}
	return nil
}

// advance makes steps until one has only to wait.
func (r *race) advance() hedge.Step {
	now, tries := time.Now(), make([]hedge.Try, len(r.open))
	for i, n := range r.open {
		wasShaking := n.Stage == hedge.Shaking
		n.look(n == r.first)
		if wasShaking && n.Stage == hedge.Sent { // a server that was slow over the handshake will be over the answer
			r.terms.Delay = max(r.terms.Delay, min(hedge.SlowFactor*time.Duration(n.endpoint.handshakeTook.Load()), r.terms.Patience))
		}
		tries[i] = n.Try
	}
	s := r.terms.Next(now, tries)
	for _, i := range s.Probe {
		n := r.open[i]
		n.ProbedAt = now
		n.lane().ping(n.ctx)
	}
	for _, i := range s.Send {
		r.dispatch(r.open[i])
	}
	if s.Send != nil || s.AnyLate && (r.first.ctx.Err() == nil || r.searches()) && r.addEntrant(now, &s) {
		return r.advance()
	}
	s.Reached(now, now.Add(hedge.Limit))
	for _, n := range r.open {
		if n.running && s.Reached(now, r.terms.GiveUpAt(n.Try)) {
			n.endpoint.avoid()
			n.cancel(errLate)
		}
	}
	return s
}

func (r *race) searches() bool { return r.ctx.Err() == nil && r.due.searches(r.client.route) }

// look brings a try up to date with its connection. The first sends its request as soon as it has one.
func (n *entrant) look(first bool) {
	n.HeardAt = n.lane().heardAt()
	n.Downloading = time.Duration(n.endpoint.heardSegment.Load()) > n.start.Sub(n.endpoint.born)
	switch {
	case !first && n.Stage >= hedge.Connected:
	case first && n.lane().connected():
		n.Stage = hedge.Sent
	case n.endpoint.inHandshake() || n.endpoint.connected():
		n.Stage = hedge.Shaking
	default:
		n.Stage = hedge.Dialling
	}
}

// addEntrant adds an entrant if the step and the budget allow one. A late call may always follow its client to a new home.
func (r *race) addEntrant(now time.Time, s *hedge.Step) bool {
	route := r.client.route
	home := route.current()
	others := slices.Concat(route.warm(home), route.others(home))
	if r.searches() {
		others = slices.DeleteFunc(others, func(e *endpoint) bool { return !r.due.awaits(e) })
	}
	for _, e := range slices.Insert(others, 0, home) {
		entered := slices.ContainsFunc(r.open, func(n *entrant) bool { return n.endpoint == e })
		// If the last relay has gone, only the keeper that a call names may answer it.
		if entered || r.client.named != 0 && !e.relay || !s.Reached(now, r.restUntil[e]) {
			continue
		}
		if e == home {
			r.enter(e, false)
			return true
		}
		if !s.Hedge {
			return false
		}
		if r.inWave() && r.newestIsSilent(now, s) {
			r.enter(e, false)
			return true
		}
		paid, readyAt := route.payForHedge(now, e)
		if !s.Reached(now, readyAt) && (r.mustPay(readyAt) || !r.newestIsSilent(now, s)) {
			return false
		}
		r.enter(e, paid)
		return true
	}
	if s.Hedge && !r.doubted {
		r.redialFirst()
	}
	return false
}

// redialFirst races a new connection against the first endpoint's, once, if that stays silent.
func (r *race) redialFirst() {
	if first := r.first; first.running && first.Stage == hedge.Sent && !r.redialled.Swap(true) {
		go first.lane().test(first.ctx, r.terms.Redial())
	}
}

// mustPay reports whether even a hedge from a silent server waits for the next token.
// Each wave does, but for a lone first server, and unless the request has no time for that.
func (r *race) mustPay(tokenAt time.Time) bool {
	search, bounded := r.terms.Search()
	if bounded && tokenAt.After(r.due.beganAt.Add(search)) {
		return false
	}
	return len(r.open) > 1 || r.open[0] != r.first || r.first.Stage != hedge.Sent
}

// inWave reports whether the last token also covers the next entrant, if the one before is silent.
func (r *race) inWave() bool { return (len(r.open)-1)%r.terms.Wave() != 0 }

// newestIsSilent reports whether the last entrant has left its greeting unanswered, or a ping, of which it gets ever fewer.
// The budget spares servers that are busy, and must not keep a call among those that are dead.
func (r *race) newestIsSilent(now time.Time, s *hedge.Step) bool {
	n := r.open[len(r.open)-1]
	if n.Stage != hedge.Sent {
		return n.HeardAt.Before(n.BeganAt) || s.Reached(now, n.HeardAt.Add(n.HeardAt.Sub(n.BeganAt)+r.terms.Greeting()))
	}
	if answered := !n.HeardAt.Before(n.ProbedAt); answered {
		if !n.ProbedAt.IsZero() && !s.Reached(now, n.ProbedAt.Add(n.ProbedAt.Sub(n.DueAt))) {
			return false
		}
		n.ProbedAt = now
		n.lane().ping(n.ctx)
	}
	// A copy's probe has had its time before the copy is late.
	return n != r.first && !n.HeardAt.After(n.DueAt) || s.Reached(now, n.ProbedAt.Add(r.terms.Delay))
}

// enter connects to a further endpoint. A poll that is late waits no longer there, unless its wait is not the client's to choose.
func (r *race) enter(e *endpoint, paid bool) {
	var wait time.Duration
	if _, fixed := r.request.(*pb.StreamFactsRequest); fixed {
		wait = r.first.wait
	}
	a := r.client.begin(r.ctx, e, r.request, wait)
	a.hedged = true
	r.due.noteTry(e)
	n := &entrant{attempt: a, paid: paid, running: true, Try: hedge.Try{BeganAt: a.start, DueAt: a.start}}
	r.open = append(r.open, n)
	limit := r.terms.Redial()
	go func() {
		n.err = a.refusalFor(r.ctx, n.greet(limit))
		r.events <- n
	}()
}

// greet times a round trip: a handshake, or else a probe. So no copy goes to a server that hangs, or over a link that is full.
func (n *entrant) greet(limit time.Duration) error {
	if n.hasConnection() {
		if n.roundTrip = n.lane().test(n.ctx, limit); n.hasConnection() {
			return n.ctx.Err()
		}
	}
	_, err := n.endpoint.open(n.ctx)
	n.roundTrip = min(time.Since(n.start), time.Duration(n.endpoint.handshakeTook.Load()))
	return err
}

// dispatch sends the request of an entrant that has connected.
func (r *race) dispatch(n *entrant) {
	n.Stage, n.running, n.start = hedge.Sent, true, time.Now()
	n.DueAt = n.start.Add(n.wait)
	go func() {
		r.exchange(n)
		for n.mayRepeat() && Pause(n.ctx, firstPause, n.err) == nil {
			n.report(nil, n.err)
			r.exchange(n)
		}
		r.events <- n
	}()
}

// mayRepeat reports whether a copy has been asked to come again in a moment, as while an election holds its key's other posts.
// Every server would say the same, and each would cost a token.
func (n *entrant) mayRepeat() bool {
	if pb.ReasonOf(n.err) != pb.Reason_REASON_OVERLOADED || time.Since(n.start) > moveEvery {
		return false
	}
	askedMs := refusalOf(n.err).GetRetryAfterMs()
	return askedMs > 0 && askedMs < hedge.LeastDelay.Milliseconds()
}

// take handles an entrant's event, and returns the race's outcome if it has one.
func (r *race) take(n *entrant) (outcome *entrant) {
	n.running = false
	if n != r.first && n.Stage != hedge.Sent && n.err == nil {
		n.Stage, n.Handshake = hedge.Connected, n.roundTrip
		if r.ctx.Err() == nil {
			return nil
		}
		n.err = r.ctx.Err()
	}
	r.open = slices.DeleteFunc(r.open, func(other *entrant) bool { return other == n })
	endsRace := errors.Is(n.err, errKeeperGone) || errors.Is(context.Cause(n.ctx), errLeft)
	if !Retryable(n.err) || n == r.first && endsRace {
		r.withdrawOthers()
		r.conclude(n)
		return n
	}
	r.noteFailure(n)
	defer r.conclude(n)
	// Dials are not waited for once a server has spoken, so that the client sits out an election on one connection.
	spoke := n == r.first || n.Stage == hedge.Sent && pb.ReasonOf(n.err) == pb.Reason_REASON_UNAVAILABLE
	awaited := func(other *entrant) bool { return other.hasConnection() || time.Since(other.start) < r.due.turn }
	if len(r.open) == 0 || spoke && !r.searches() && !slices.ContainsFunc(r.open, awaited) {
		r.client.route.move(r.first.endpoint, n.endpoint)
		r.avoidHungDials()
		r.withdrawOthers()
		return r.first
	}
	return nil
}

// avoidHungDials keeps the call's next race from trying the same servers again.
func (r *race) avoidHungDials() {
	for _, n := range r.open {
		if min(time.Since(n.start), n.endpoint.quietFor()) > hedge.LongestQuiet {
			n.endpoint.avoid()
		}
	}
}

// noteFailure gives an endpoint a rest. If it was the client's home and cannot be reached, an entrant that is still open takes that place.
func (r *race) noteFailure(n *entrant) {
	route, asked := r.client.route, time.Duration(refusalOf(n.err).GetRetryAfterMs())*time.Millisecond
	r.restUntil[n.endpoint] = time.Now().Add(max(moveEvery, asked, time.Since(r.first.BeganAt)/hedge.SlowFactor))
	if n.paid && pb.ReasonOf(n.err) != pb.Reason_REASON_OVERLOADED && n.ctx.Err() == nil {
		route.refundHedge() // a server that is out of service must not use up the way to one that is not
	}
	if len(r.open) > 0 && n == r.first && !n.hasConnection() {
		route.move(n.endpoint, r.open[len(r.open)-1].endpoint)
	}
	// The caller is to hear of a refusal in good time. Only an upload may rightly be silent for long.
	if first := r.first; n.Stage == hedge.Sent && first.running && r.terms.Segments == 0 && !r.doubted {
		r.doubted = true
		if r.due.left > 0 {
			r.redialFirst() // it may be the one sound server, and this its one turn
		}
		go func() {
			if err := first.requireLife(); err != nil {
				first.endpoint.avoid()
				first.cancel(err)
			}
		}()
	}
}

// withdrawOthers ends the open entrants, and waits for them, so that none reads the request after the call.
func (r *race) withdrawOthers() {
	running := 0
	for _, n := range r.open {
		n.cancel(errOvertaken)
		if n.running {
			running++
		}
	}
	for range running {
		<-r.events
	}
	for _, n := range r.open {
		if n == r.first || n.Stage == hedge.Sent {
			n.report(n.response, n.err)
		}
		n.end()
	}
}

// conclude ends an entrant, and tells the route what it has shown.
func (r *race) conclude(n *entrant) {
	defer n.end()
	n.report(n.response, n.err)
	c, first, now := r.client, r.first, time.Now()
	overdue := now.Sub(first.start) - first.wait
	switch {
	case r.ctx.Err() != nil:
		if overdue > 0 && errors.Is(r.ctx.Err(), context.DeadlineExceeded) {
			c.noteAbandoned(first.lane(), overdue)
		}
		return
	case Retryable(n.err):
		return
	}
	took := now.Sub(n.start) - n.wait
	// The first server may be losing packets, and hold the next call for longer. So it does not beat a copy that has only just left.
	for _, rival := range r.open {
		young := rival.Stage == hedge.Sent && now.Sub(rival.start) < hedge.LeastDelay
		if answered := rival.answered.Load(); n == first && (young || answered) {
			n = rival
			n.paid = n.paid && answered // only an answer earns the token back
		}
	}
	if took >= 0 {
		c.route.noteAnswerTime(took, n == first && len(r.open) > 0)
	}
	if n == first {
		return
	}
	if n.paid {
		c.route.refundHedge()
	}
	first.endpoint.avoid()
	c.route.move(first.endpoint, n.endpoint)
	for _, beaten := range r.open {
		c.route.move(beaten.endpoint, n.endpoint)
	}
	c.route.noteAnswer(n.endpoint)
	if first.endpoint.relay && overdue >= r.terms.Patience {
		c.route.demote(first.endpoint)
	}
}
