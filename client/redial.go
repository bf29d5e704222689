package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	tcp "kestrelgrid.example/assay/internal/support/dial"
	"kestrelgrid.example/assay/internal/wire/hedge"
)

// A TCP forwarder accepts a dial even while it cannot reach its server, and may never pass it on. So brief dials run
// beside a handshake that has brought no byte. That one goes on, as it may have a place in a starved server's backlog.

// backlogSilence is how long a dial may lie in that backlog before any runs beside it. Earlier ones would swamp such a server.
const backlogSilence = hedge.Limit / 2

// redials spaces the brief dials to all servers.
type redials struct {
	// turn admits one at a time, so that each server gets its own.
	turn   chan struct{}
	lastAt atomic.Pointer[time.Time]
}

// areDue reports whether a dial has outlasted a backlog, or another has just done so.
func (r *redials) areDue(dial *pendingDial) bool {
	lastAt := r.lastAt.Load()
	return time.Since(dial.beganAt) > backlogSilence || lastAt != nil && time.Since(*lastAt) < backlogSilence
}

// awaitDial returns once a dial has ended, or else with the error of ctx.
func (l *link) awaitDial(ctx context.Context, dial *pendingDial) error {
	redials, every := &l.cluster.redials, l.cluster.slowdown()*tcp.RedialEvery
	look := time.NewTimer(time.Until(dial.beganAt.Add(every)))
	defer look.Stop()
	var turn chan<- struct{}
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-dial.done:
			return nil
		case <-look.C:
			turn = redials.turn
		case turn <- struct{}{}:
			turn = nil
			look.Reset(every)
			if !redials.areDue(dial) || !l.isSilent(dial) || !l.holdsUpCall(ctx, dial) {
				<-redials.turn
				continue
			}
			redials.lastAt.Store(new(time.Now()))
			time.AfterFunc(every, func() { <-redials.turn })
			brief := newDial(dial.ctx, tcp.RedialEvery, dial.protocols)
			brief.beside = dial
			go l.connect(brief)
		}
	}
}

// isSilent reports whether a dial was accepted, and has brought no byte. A server sends some while it holds a handshake in its queue.
func (l *link) isSilent(dial *pendingDial) bool {
	acceptedAt := dial.acceptedAt.Load()
	if acceptedAt == nil || tcp.HasUnread(*dial.socket.Load()) {
		return false
	}
	return time.Duration(l.heardAt(dial.overHTTP()).Load()) <= acceptedAt.Sub(l.born)
}

// holdsUpCall reports whether a call depends on a dial. A hedge does not if some server has spoken since:
// that is no outage, and in an overload further dials would add to the load.
func (l *link) holdsUpCall(ctx context.Context, dial *pendingDial) bool {
	a, bound := ctx.Value(boundAttempt{}).(*attempt)
	spoke := func(e *endpoint) bool { return e.quietFor() < time.Since(dial.beganAt) }
	return bound && (!a.hedged || !slices.ContainsFunc(l.cluster.members.Load().endpoints, spoke))
}
