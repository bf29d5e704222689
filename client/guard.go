package client

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"
)

const (
	// lateAfter is how long an answer may be overdue, with nothing arriving, before its endpoint is probed.
	lateAfter = time.Second
	// longestProbeGap is the most that the time between one attempt's probes grows to.
	longestProbeGap = 4 * time.Second
	// attemptLimit is how long an endpoint that is alive may take over one answer, or over a dial.
	// It outlasts a keeper's queue of handshakes.
	attemptLimit = 30 * time.Second
	// silenceLimit is how long a probe waits when the call may go to no other endpoint.
	silenceLimit = 5 * time.Second
)

var (
	errSilent   = errors.New("it does not answer")
	errNotReady = errors.New("it has no quorum, or has fallen behind")
	errLeft     = errors.New("the client has left it")
	errLate     = errors.New("it is slow to answer")
)

// guard watches one attempt. A plain timeout would either be slow to leave a
// paused keeper, or make the clients of a busy one send all again.
// An attempt that is answered in time costs it one timer.
type guard struct {
	// ctx is bound to the endpoint, and ends with the reason when the attempt is given up.
	ctx      context.Context
	cancel   context.CancelCauseFunc
	timer    *time.Timer
	client   *Client
	endpoint *endpoint
	start    time.Time
	// wait is how long the endpoint may hold the attempt. A stream may last for ever.
	wait   time.Duration
	stream bool
	// patience is how much longer a relay may take before the client looks for a faster one.
	patience   time.Duration
	stayBehind func() bool
}

// guard starts to watch an attempt. The caller must release it once.
func (c *Client) guard(ctx context.Context, e *endpoint, request proto.Message, wait time.Duration, stream bool) *guard {
	e.use()
	g := &guard{client: c, endpoint: e, start: time.Now(), wait: wait, stream: stream}
	if e.relay {
		g.patience = c.witness.patienceFor(request)
	}
	g.ctx, g.cancel = context.WithCancelCause(e.bind(ctx))
	if wait > 0 && c.only == 0 {
		// A poll moves with its client, which would otherwise hold two connections until the poll ended.
		g.stayBehind = c.route.afterLeaving(e, func() { g.cancel(errLeft) })
	}
	first := lateAfter
	if wait > 0 && e.connected() {
		first += wait
	}
	g.timer = time.AfterFunc(first, func() { g.cancel(g.watch()) })
	return g
}

func (g *guard) release() {
	if g.stayBehind != nil {
		g.stayBehind()
	}
	g.timer.Stop()
	g.cancel(nil)
	g.endpoint.release()
}

// watch returns the reason to give the attempt up, or nil once the attempt has ended.
func (g *guard) watch() error {
	g.endpoint.use()
	defer g.endpoint.release()
	ctx, due := g.ctx, g.start.Add(g.wait)
	if !g.stream {
		limit := attemptLimit + 2*g.patience
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadlineCause(ctx, due.Add(limit), errLate)
		defer cancel()
	}
	gap, wasUnready := lateAfter, false
	for ctx.Err() == nil {
		awaitOwnBacklog(ctx, time.Now())
		// On a slow link a probe would wait behind other answers, so any byte is a sign of life.
		quiet := g.endpoint.quietFor()
		if quiet < lateAfter && g.endpoint.connected() {
			sleep(ctx, max(lateAfter-quiet, time.Until(due)))
			continue
		}
		err := g.check(ctx)
		// A keeper holds its calls through a short election, so it has to be unready twice.
		unready := errors.Is(err, errNotReady)
		if err != nil && (!unready || wasUnready) {
			return err
		}
		wasUnready = unready
		sleep(ctx, max(gap, g.client.route.trustLeft(), time.Until(due.Add(lateAfter))))
		gap = min(2*gap, longestProbeGap)
	}
	return context.Cause(ctx)
}

// check returns errSilent or errNotReady if a probe shows it, and otherwise nil.
func (g *guard) check(ctx context.Context) error {
	e := g.endpoint
	if g.client.only != 0 {
		start := time.Now()
		limited, cancel := context.WithTimeout(ctx, silenceLimit)
		defer cancel()
		_ = e.examine(limited) // a call to one keeper may be for one that is not ready
		if ctx.Err() == nil && e.quietFor() >= silenceLimit && time.Since(start) >= silenceLimit {
			return errSilent
		}
		return nil
	}
	if !e.contested.TryLock() {
		return nil // the call that has the lock hangs up on a silent endpoint, which ends this one too
	}
	defer e.contested.Unlock()
	return g.client.route.contest(ctx, e)
}

// examine returns once the endpoint has answered or failed, with errNotReady if it says so.
// Of one that is being dialled it asks no more than the handshake.
func (e *endpoint) examine(ctx context.Context) error {
	if !e.connected() {
		_, _ = e.open(ctx) // a failed dial fails the call by itself
		return nil
	}
	ready, err := e.probe(ctx)
	if err == nil && !ready {
		return errNotReady
	}
	return nil
}

// sleep returns after d, or when ctx ends.
func sleep(ctx context.Context, d time.Duration) {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-ctx.Done():
	case <-timer.C:
	}
}
