package client

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
)

// A caller's deadline may be shorter than a comparison. So the comparison outlives a call that its
// caller has abandoned, and moves the client for the next. Client.Close ends it.

// abandoned reports whether the caller has given up on a call that could have gone elsewhere, and has not closed the client.
func (a *attempt) abandoned() bool {
	return a.caller.Err() != nil && a.client.only == 0 && !a.client.cluster.closed.Load()
}

// compare runs a comparison until ctx ends, or for up to attemptLimit more if the call was abandoned.
func (a *attempt) compare(ctx context.Context) error {
	e, route := a.endpoint, a.client.route
	if !e.comparing.TryLock() {
		return nil // the call that has the lock hangs up on a silent endpoint, which ends this one too, or the next check has its turn
	}
	defer e.comparing.Unlock()
	longer, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() {
		if closed := e.cluster.onClose.Wait(); a.abandoned() && route.isHome(e) {
			defer route.afterLeaving(e, cancel)()
			wake.Sleep(longer, attemptLimit, closed)
		}
		cancel()
	})()
	start := time.Now()
	err := route.leaveIfSilent(longer, a.lane)
	switch {
	case ctx.Err() != nil && e.cluster.closed.Load():
		e.closeIfIdle() // Close took the probe for a call
	case a.abandoned() && time.Since(start) >= attemptLimit/2 && !a.lane().heardSince(start):
		route.leave(e) // as the call would have, since the next comparison would end at the same rivals
	}
	return err
}

// compareIfAbandoned makes the comparison that a call did not live to begin.
func (a *attempt) compareIfAbandoned() {
	if a.abandoned() && !a.lane().heardSince(a.start) && a.client.route.isHome(a.endpoint) {
		_ = a.compare(a.ctx) // there is no call left to give up
	}
}
