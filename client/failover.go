package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/hedge"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// The pause between a call's tries grows from firstPause to longestPause.
	firstPause   = 50 * time.Millisecond
	longestPause = 3 * time.Second
	// pauseGrowth keeps a pause near a quarter of the trouble so far, so hosts are back soon after a short outage.
	pauseGrowth = 1.25
	// overloadLimit is how long a call is refused as overloaded before the client tries another keeper, or half its patience if that is less.
	overloadLimit = 4 * time.Second
)

// Pause waits for half to all of d, so that clients which failed together do not return
// together. If refusal asks for longer, it waits for that time and up to half as long again.
func Pause(ctx context.Context, d time.Duration, refusal error) error {
	return retry.Wait(ctx, d, refusal)
}

// failures is what a call remembers from its first failure on.
type failures struct {
	due      *deadline
	giveUpAt time.Time
	// turnEndsAt is when the server that has last refused a post must give way to one that has not been tried.
	turnEndsAt time.Time
	// relays is the list that it began with, and searched is closed once the search for a later one, if any, is over.
	relays   *pb.RelayList
	searched <-chan struct{}
	soughtAt time.Time
	pauses   retry.Pauses
	// unpaused counts the tries since the last pause.
	unpaused int
	// closedPorts counts the tries in a row that found no server, and did not wait for one.
	closedPorts int
	// paid is set if it has spent a hedge on leaving the last server that had no room.
	paid bool
	// triedWarm is set once it has cut a stay short, for a server that needs no handshake.
	triedWarm bool
	// refusedBy are the servers that have said that they cannot serve it. No stay is cut short for them.
	refusedBy map[*endpoint]bool
	overload  overloadStay
}

func newFailures(due *deadline, patience time.Duration, relays *pb.RelayList) *failures {
	return &failures{
		due:       due,
		giveUpAt:  time.Now().Add(patience),
		relays:    relays,
		refusedBy: map[*endpoint]bool{},
		pauses:    retry.Pauses{InitialInterval: firstPause, MaxInterval: longestPause, Multiplier: pauseGrowth},
	}
}

func (f *failures) noteTry(e *endpoint, closedPort bool) {
	f.due.noteTry(e)
	f.closedPorts++
	if !closedPort {
		f.closedPorts = 0
	}
}

func (f *failures) hasRefused(e *endpoint) bool { return f.refusedBy[e] }

func (f *failures) over() bool { return time.Now().After(f.giveUpAt) }

// pause waits before the next try, and for least if a crowd is to spread its dials. Once pauses have grown as long as a stay, none is cut shorter
// by its jitter, or the client would sit out two of them with a keeper that cannot serve.
func (f *failures) pause(ctx context.Context, least time.Duration, refusal error) error {
	d, start := max(f.pauses.NextBackOff(), least), time.Now()
	longest := f.due.longestPause()
	if f.turnEndsAt.After(start) {
		longest = f.turnEndsAt.Sub(start)
	}
	pausing, cancel := context.WithTimeout(ctx, max(longest, least))
	defer cancel()
	if Pause(pausing, d, refusal) == nil && d >= moveEvery {
		sleep(pausing, moveEvery-time.Since(start))
	}
	return ctx.Err()
}

// failover runs try on one endpoint after another until it gives a final answer
// or patience runs out. Progress, as in a stream, renews the patience.
func (c *Client) failover(ctx context.Context, due *deadline, try func(*endpoint) (progress bool, err error)) error {
	c.cluster.closed.Store(false)
	if err := c.confirmRoster(ctx); err != nil {
		return err
	}
	var failed *failures
	for {
		e := c.next()
		if e == nil {
			return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the network has no keeper %d", cmp.Or(c.only, c.named))
		}
		wasConnected, start := e.connected(), time.Now()
		progress, err := try(e)
		c.cluster.noteOutcome(e, err)
		if err == nil {
			c.noteServed(e, failed)
		}
		if errors.Is(err, errKeeperGone) && !e.carrier {
			return c.askOtherRelays(ctx, e, try)
		}
		if !Retryable(err) || c.asksOnce(e) {
			return err
		}
		if failed == nil || progress || c.Relays() != failed.relays {
			failed = newFailures(due, c.options.Patience, c.Relays())
		}
		failed.noteTry(e, !wasConnected && !e.connected() && time.Since(start) <= hedge.LongestQuiet)
		atOnce := c.only == 0 && c.reroute(e, wasConnected, err, failed)
		// Every endpoint gets a try, however short the patience, unless they hang.
		hangs := time.Since(start) >= hedge.Limit/2 && failed.over()
		if atOnce && !hangs && failed.unpaused < len(c.cluster.members.Load().endpoints) {
			failed.unpaused++
			continue
		}
		if failed.over() && !c.mayFindServer(e, err, failed) {
			return err
		}
		failed.unpaused = 0
		if pb.ReasonOf(err) == pb.Reason_REASON_OVERLOADED {
			err = boundedPause(err, longestPause) // or one keeper could hold the call past its stay
		}
		if err := failed.pause(ctx, c.strand(failed), err); err != nil {
			return err
		}
	}
}

// mayFindServer reports whether a call whose patience is over goes on, for a server that it has not tried or does not know.
func (c *Client) mayFindServer(e *endpoint, err error, failed *failures) bool {
	return pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE && (failed.due.searches(c.route) || c.cluster.mayBeOutdated(e) && c.awaitsList(failed))
}

// awaitsList reports whether a search for a later list of relays may yet help a call.
func (c *Client) awaitsList(failed *failures) bool {
	if failed.searched == nil {
		failed.searched, failed.soughtAt = c.cluster.seek(), time.Now()
	}
	select {
	case <-failed.searched:
		return c.Relays() != failed.relays
	default:
		return time.Since(failed.soughtAt) < hedge.Limit/2
	}
}

// noteServed notes a call's success. Its failures may be nil.
func (c *Client) noteServed(e *endpoint, failed *failures) {
	c.route.noteAnswer(e)
	c.cluster.catchUp(e)
	if failed != nil && failed.paid {
		c.route.refundHedge()
	}
}

// strand notes it if every server's port is closed. It then returns the time over which the hosts are to spread their dials.
func (c *Client) strand(failed *failures) time.Duration {
	if failed.closedPorts < len(c.cluster.members.Load().endpoints) {
		return 0
	}
	c.route.stranded.Store(true)
	return min(time.Duration(c.signed.hosts())*hedge.QueueAnOpening, longestPause)
}

// asksOnly reports whether no other endpoint may answer in the place of e.
func (c *Client) asksOnly(e *endpoint) bool { return c.only != 0 || c.named != 0 && !e.relay }

// asksOnce reports whether a call ends with its first try at an endpoint.
func (c *Client) asksOnce(e *endpoint) bool {
	return c.only != 0 && !c.patient || c.named != 0 && !e.relay
}

// next returns the endpoint for a call's next try, or nil if the one keeper that may be asked is unknown.
func (c *Client) next() *endpoint {
	if c.only == 0 {
		// If the last relay has gone, only the keeper that a call names may answer it.
		if home := c.route.current(); home.relay || c.named == 0 {
			return home
		}
	}
	keeper := cmp.Or(c.only, c.named)
	e := cmp.Or(c.pinned, c.cluster.members.Load().find(keeper), c.cluster.leaving.members().find(c.only))
	if e == nil && c.byFile {
		e = c.cluster.listed.find(keeper)
	}
	if e != nil {
		e.kept.Do(e.use)
	}
	return e
}

// reroute moves the client if a failure calls for it, and reports whether the next try needs no pause.
func (c *Client) reroute(e *endpoint, wasConnected bool, err error, failed *failures) (atOnce bool) {
	switch {
	case pb.ReasonOf(err) == pb.Reason_REASON_OVERLOADED:
		failed.paid = c.route.leaveForWarm(e)
		if failed.paid {
			return true
		}
		servesNone := c.route.noteOverload(e)
		refusesThis := failed.overload.refused(time.Now(), e, min(overloadLimit, c.options.Patience/2, failed.due.longestPause()))
		if servesNone || refusesThis {
			c.route.leave(e)
		}
		return false
	case e.connected():
		failed.refusedBy[e] = true
		since, stay := c.route.noteRefusal(e)
		if failed.due.searches(c.route) {
			stay = min(stay, failed.due.turn)
			failed.turnEndsAt = since.Add(stay)
		}
		if time.Since(since) >= stay {
			failed.due.leave(c.route, e)
		} else if warm := slices.DeleteFunc(c.route.warm(e), failed.hasRefused); len(warm) > 0 && !failed.triedWarm {
			failed.triedWarm = true
			c.route.move(e, warm[0])
		}
	case wasConnected && !e.avoided():
		// A broken connection says little of its keeper, and a dial will show at once if that is down.
		return true
	default:
		failed.due.leave(c.route, e)
	}
	return c.route.current() != e
}

// overloadStay is a stay at a server that has no room. All keepers feed one log, so as a rule the others are as busy, and each stay is twice the last.
type overloadStay struct {
	server *endpoint
	since  time.Time
	length time.Duration
}

// refused notes a refusal, and reports whether it is time to leave.
func (s *overloadStay) refused(now time.Time, by *endpoint, first time.Duration) bool {
	if s.since.IsZero() || s.server != nil && s.server != by {
		s.since = now
	}
	s.server, s.length = by, max(s.length, first)
	if now.Sub(s.since) < s.length {
		return false
	}
	s.server, s.since, s.length = nil, now, min(2*max(s.length, overloadLimit), idleLimit)
	return true
}
