package client

import (
	"context"
	"errors"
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
	// A handshake may wait in a queue, so only a probe shows how fast the keeper runs.
	overdue := !a.stream && start.After(a.start.Add(a.wait)) && a.lane().connected()
	err := route.leaveIfSilent(longer, a.lane)
	if overdue && !errors.Is(err, errSilent) && a.leaveIfStarved(start) {
		return errLate
	}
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

// debt says since when every call to an endpoint has run into its deadline.
type debt struct {
	endpoint *endpoint
	since    time.Time
}

// leaveIfNeverInTime holds a run of short calls to the limit of one long one, for an endpoint that answers only probes.
func (a *attempt) leaveIfNeverInTime() {
	e, route := a.endpoint, a.client.route
	last := route.debt.Load()
	owes := last != nil && last.endpoint == e
	switch err := a.caller.Err(); {
	case err == nil && owes:
		route.debt.Store(nil)
	case !errors.Is(err, context.DeadlineExceeded) || !a.abandoned() || a.stream || time.Since(a.start) < a.wait || !route.isHome(e):
	case !owes:
		route.debt.Store(&debt{e, a.start.Add(a.wait)})
	case time.Since(last.since) >= attemptLimit+a.upload:
		route.debt.Store(nil)
		route.leave(e)
	}
}
