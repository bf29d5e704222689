package client

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	// lookEvery is how often an attempt that is overdue is looked at.
	lookEvery = time.Second
	// attemptLimit is how long a keeper may take over one answer when there is no better one.
	attemptLimit = 30 * time.Second
	// An attempt is probed for when it is firstProbe late, and again whenever it is probeGrowth times later.
	firstProbe  = lookEvery / 2
	probeGrowth = 3
	// flowingBytes between two looks show a link that is busy, not a keeper that is slow.
	flowingBytes = 8 << 10
)

var (
	errUnresponsive = errors.New("it does not answer, or has no quorum")
	errLate         = errors.New("it is slow to answer")
)

// guard watches one attempt. A plain timeout would either be slow to leave a
// paused keeper, or make the clients of a busy one send all again.
type guard struct {
	// ctx ends with errUnresponsive or errLate when the attempt should be given up.
	ctx    context.Context
	cancel context.CancelCauseFunc
	// unsubscribe stops listening for the keeper's silence.
	unsubscribe func() bool
	client      *Client
	keeper      *endpoint
	start       time.Time
	// wait is how long the keeper may hold the attempt. It has no meaning for a stream.
	wait   time.Duration
	stream bool
	// wasEstablished and firstReceived describe the link at the start.
	wasEstablished bool
	firstReceived  int64
	// probeAfter is the lateness at which the keeper is next probed. Only look uses it.
	probeAfter time.Duration

	mu     sync.Mutex
	timer  *time.Timer
	lookAt time.Time
	// moved is the link's count at the last look, and busyAt when it had last grown by flowingBytes.
	moved  int64
	busyAt time.Time
}

// guard starts to watch an attempt. The caller must release it.
func (c *Client) guard(ctx context.Context, e *endpoint, wait time.Duration, stream bool) *guard {
	g := &guard{
		client: c, keeper: e, start: time.Now(), wait: wait, stream: stream,
		wasEstablished: e.state().established(), firstReceived: e.received.Load(),
	}
	g.ctx, g.cancel = context.WithCancelCause(ctx)
	// What one call finds out spares a long poll the rest of its wait.
	g.unsubscribe = e.onSilence(func() {
		if wait > 0 && c.only == 0 && c.hasBetter(e) {
			g.cancel(errUnresponsive)
		}
	})
	first := lookEvery
	// A client in trouble does not sit out a long poll to learn that this keeper is gone too.
	if g.wasEstablished && c.grades.untroubled() {
		first += wait
		g.probeAfter = firstProbe
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lookAt = g.start.Add(first)
	g.timer = time.AfterFunc(first, g.look)
	return g
}

func (g *guard) release() {
	g.unsubscribe()
	g.cancel(nil)
	g.mu.Lock()
	defer g.mu.Unlock()
	g.timer.Stop()
}

func (g *guard) look() {
	g.measure()
	if g.ctx.Err() != nil {
		return
	}
	if reason := g.reasonToLeave(); reason != nil {
		g.cancel(reason)
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.lookAt = time.Now().Add(lookEvery)
	g.timer.Reset(lookEvery)
}

func (g *guard) reasonToLeave() error {
	c, e, lateness := g.client, g.keeper, g.lateness()
	switch {
	case !e.state().established():
		// Leaving costs nothing: no request has been sent, and the dial goes on.
		if lateness > dialHold {
			e.mark(silent)
			return errUnresponsive
		}
	case g.stream || c.only != 0:
		// With no answer due, or no other keeper to compare, all that matters is that it is there.
		if lateness > 0 && !e.alive() {
			return errUnresponsive
		}
	case c.grades.intolerable(lateness) && c.hasBetter(e):
		if e.received.Load() == g.firstReceived {
			e.mark(silent)
		}
		return errLate
	case lateness >= g.probeAfter && (!c.grades.untroubled() || !c.hasBetter(e)):
		// A client that would put up with a slow keeper still does not wait for one that is gone.
		g.probeAfter = max(probeGrowth*lateness, firstProbe)
		if !e.alive() && c.hasOther(e) {
			return errUnresponsive
		}
	}
	return nil
}

// measure notes what might make an answer late through no fault of the keeper's.
func (g *guard) measure() {
	g.mu.Lock()
	lookAt := g.lookAt
	g.mu.Unlock()
	g.client.cluster.own.measure(lookAt)
	moved := g.keeper.moved.Load()

	g.mu.Lock()
	defer g.mu.Unlock()
	if g.moved > 0 && moved-g.moved >= flowingBytes {
		g.busyAt = time.Now()
	}
	g.moved = moved
}

// lateness returns how long the keeper has kept the attempt waiting: for a connection, or else for an answer.
func (g *guard) lateness() time.Duration {
	link := g.keeper.state()
	late := time.Since(g.start)
	if link.established() {
		late = min(late, time.Since(link.establishedAt)) - g.wait
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	return max(min(late, time.Since(g.busyAt))-g.client.cluster.own.delay(), 0)
}
