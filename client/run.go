package client

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/schedule"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

type event = schedule.Event[*endpoint]

// run carries out the steps of one call, and decides nothing. Whichever goroutine has an event takes the next steps.
// The caller's own sends the request if it is free, so a prompt answer costs one timer.
type run struct {
	ctx     context.Context
	client  *Client
	request proto.Message
	// send makes one attempt. It may run for several at once, unless the call is single.
	send func(*attempt) error
	// wake tells the caller's goroutine of its next attempt, or of the end. others counts the attempts' other goroutines.
	wake   chan struct{}
	others sync.WaitGroup

	mu    sync.Mutex
	call  *schedule.Call[*endpoint]
	open  map[*endpoint]*attempt
	timer *time.Timer
	// queued is the attempt that the caller's goroutine is to make, and busy is set until it has.
	queued *attempt
	busy   bool
	// last is the attempt that has answered, or failed last.
	last *attempt
	over bool
	// askedKeepers are those to which attempts through relays have addressed the request.
	askedKeepers []uint64
	// shuffle, if set, seeds an order of the servers that no relay can foresee.
	shuffle uint64
	search  callSearch
}

// run makes a call, and returns the attempt that has ended it. Its error is the call's.
func (c *Client) run(ctx context.Context, request proto.Message, terms schedule.Terms, send func(*attempt) error) (*attempt, error) {
	c.cluster.closed.Store(false)
	if err := cmp.Or(c.confirmRoster(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	sole, isSole := c.sole()
	memory := &c.route.memory
	if isSole && sole == nil {
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the network has no keeper %d", cmp.Or(c.only, c.named))
	} else if isSole {
		terms.Sole, terms.Once, terms.Left, memory = true, !c.patient, 0, new(schedule.Memory)
	}
	r := &run{ctx: ctx, client: c, request: request, send: send, wake: make(chan struct{}, 1), open: map[*endpoint]*attempt{}}
	r.search.relays = c.Relays()
	defer r.end() // a stream's reader may panic
	r.mu.Lock()
	c.route.locked(func() { r.call, c.route.runs[r] = schedule.NewCall[*endpoint](time.Now(), terms, memory), true })
	r.advance(event{})
	r.mu.Unlock()
	for a, over := r.awaitTurn(); !over; a, over = r.awaitTurn() {
		r.exchange(a, true)
	}
	r.end()
	if r.last == nil || Retryable(r.last.err) && ctx.Err() != nil {
		return nil, ctx.Err()
	}
	if !Retryable(r.last.err) {
		r.report(r.last)
		speakers.Note(ctx, cmp.Or(r.last.signer, r.last.endpoint.keeper()))
	}
	return r.last, r.last.err
}

// awaitTurn returns the caller's next attempt, unless the call is over.
func (r *run) awaitTurn() (_ *attempt, over bool) {
	for {
		select {
		case <-r.wake:
		case <-r.ctx.Done():
		}
		r.mu.Lock()
		r.endIfAbandoned()
		a, over := r.queued, r.over
		r.queued = nil
		r.mu.Unlock()
		if a != nil && over {
			a.end()
		}
		if a != nil || over {
			return a, over
		}
	}
}

// end withdraws the open attempts, and waits for them, so that none reads the request after the call.
func (r *run) end() {
	r.mu.Lock()
	r.finish()
	r.mu.Unlock()
	r.others.Wait()
	r.client.route.locked(func() { delete(r.client.route.runs, r) })
}

func (r *run) finish() {
	r.over = true
	for e := range r.open {
		r.drop(e, errOvertaken)
	}
	for _, timer := range []*time.Timer{r.timer, r.search.silence} {
		if timer != nil {
			timer.Stop()
		}
	}
	r.signal()
}

func (r *run) signal() {
	select {
	case r.wake <- struct{}{}:
	default:
	}
}

func (r *run) endIfAbandoned() {
	if r.over || r.ctx.Err() == nil {
		return
	}
	var lateAt time.Time
	r.client.route.locked(func() { lateAt = r.call.HomeLateAt(time.Now()) })
	if !lateAt.IsZero() && !r.call.Sole && errors.Is(r.ctx.Err(), context.DeadlineExceeded) {
		r.client.leaveUnlessServed(lateAt)
	}
	r.last = nil
	r.finish()
}

// look takes the steps that are due after a wait, or a move of the client.
func (r *run) look() {
	runtime.Gosched() // Go runs timers ahead of the network, so the answer may have arrived
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.endIfAbandoned(); !r.over {
		r.search.watch(r)
		r.advance(event{})
	}
}

// advance takes steps until one has only to wait. The caller holds the lock.
func (r *run) advance(e event) {
	c := r.client
	if relays := c.Relays(); relays != r.search.relays {
		r.search.relays, r.search.done = relays, nil
		r.call.Renew()
	}
	for _, a := range r.open {
		if a.progressed.Swap(false) {
			r.call.Renew()
		}
	}
	for ; !r.over; e = (event{}) {
		e.Servers, e.Chance = r.servers(e.Kind), rand.Float64()
		var step schedule.Step[*endpoint]
		c.route.locked(func() { step = r.call.Next(time.Now(), e) })
		switch server := step.Server; step.Do {
		case schedule.Wait:
			r.sleepUntil(step.Until)
			return
		case schedule.Greet:
			a := r.attemptAt(server)
			r.others.Go(func() { r.greet(a) })
		case schedule.Send:
			r.dispatch(r.attemptAt(server), step.Hold)
		case schedule.Ping:
			r.open[server].ping()
		case schedule.Redial:
			go r.open[server].lane().redial()
		case schedule.Drop:
			late := &attempt{endpoint: server, err: server.unavailable(errLate)}
			r.last = cmp.Or(r.last, late)
			c.cluster.noteOutcome(server, late.err)
			server.avoid()
			r.drop(server, errLate)
		case schedule.Move:
			c.route.move(e.Servers[0].ID, server)
		case schedule.Finish:
			r.finish()
		case schedule.Fail:
			if !r.search.prolongs(r) {
				r.finish()
			}
		}
	}
}

func (r *run) sleepUntil(at time.Time) {
	switch {
	case at.IsZero():
	case r.timer == nil:
		r.timer = time.AfterFunc(time.Until(at), r.look)
	default:
		r.timer.Reset(time.Until(at))
	}
}

// servers says how things stand. Until something is late or has failed, only the home matters.
func (r *run) servers(kind schedule.Kind) (servers []schedule.Server[*endpoint]) {
	isPrompt := r.timer == nil && r.last == nil || kind == schedule.Answered
	choices := r.client.choices(!isPrompt)
	if r.shuffle != 0 {
		others := choices[1:]
		rand.New(rand.NewPCG(r.shuffle, 0)).Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	}
	for _, e := range choices {
		if a := r.open[e]; a != nil {
			servers = append(servers, a.facts())
		} else {
			servers = append(servers, lane{endpoint: e}.facts())
		}
	}
	return servers
}

// attemptAt returns the attempt at a server, which has been greeted or begins now.
func (r *run) attemptAt(e *endpoint) *attempt {
	if r.open[e] == nil {
		a := r.client.begin(r.ctx, e, r.request, 0)
		a.run, a.isCopy, r.open[e] = r, len(r.open) > 0, a
	}
	r.open[e].running = true
	return r.open[e]
}

func (r *run) drop(e *endpoint, why error) {
	a := r.open[e]
	delete(r.open, e)
	a.cancel(why)
	if !a.running {
		a.end()
	}
}

func (r *run) dispatch(a *attempt, hold time.Duration) {
	a.wait, a.start = hold, time.Now()
	if r.busy && !r.call.Single {
		r.others.Go(func() { r.exchange(a, false) })
		return
	}
	if r.queued != nil {
		r.queued.end() // it was dropped while the stream's reader was busy
	}
	r.queued, r.busy = a, true
	r.signal()
}

func (r *run) greet(a *attempt) {
	kind := schedule.Greeted
	if err := a.greet(); err != nil {
		a.err = a.endpoint.unavailable(err)
		kind = a.outcome()
	}
	if a.err != nil && a.ctx.Err() == nil {
		a.report(nil, a.err)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.take(a, kind)
}

func (r *run) exchange(a *attempt, byCaller bool) {
	a.err = r.send(a)
	kind := a.outcome()
	if kind != schedule.Answered {
		r.report(a)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.busy = r.busy && (!byCaller || r.queued != nil)
	r.take(a, kind)
}

// take tells the schedule of an attempt's outcome. The caller holds the lock.
func (r *run) take(a *attempt, kind schedule.Kind) {
	e, wasOpen := a.endpoint, r.open[a.endpoint] == a
	if kind != schedule.Answered || r.ctx.Err() != nil && errors.Is(a.err, r.ctx.Err()) {
		r.endIfAbandoned()
	}
	if a.progressed.Swap(false) {
		r.call.Renew()
	}
	switch {
	case r.over || !wasOpen && kind != schedule.Answered:
		a.end()
		return
	case kind == schedule.Greeted:
		a.running = false
		r.advance(event{Kind: kind, Server: e})
		return
	}
	r.client.cluster.noteOutcome(e, a.err)
	if kind == schedule.Denied && r.shuffle == 0 {
		r.shuffle = rand.Uint64() | 1
	}
	if r.last == nil || kind == schedule.Answered || !errors.Is(r.last.err, errKeeperGone) {
		r.last = a
	}
	if !wasOpen {
		a.end()
		r.finish()
		return
	}
	delete(r.open, e)
	defer a.end() // after any move or repeat, which keeps its connection open
	refusal, _ := errors.AsType[*pb.Refusal](a.err)
	r.advance(event{Kind: kind, Server: e, Pause: heldFor(refusal.GetRetryAfterMs())})
	if !r.over && r.open[e] == nil && r.call.Holds(e) {
		r.attemptAt(e).running = false
	}
}

// report tells the observer of an attempt. A stream tells it of each message.
func (r *run) report(a *attempt) {
	if !r.call.Endless {
		a.report(a.response, a.err)
	}
}
