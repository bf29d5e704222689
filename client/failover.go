package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// The pause between a call's tries grows from firstPause to longestPause.
	firstPause   = 50 * time.Millisecond
	longestPause = 3 * time.Second
	// pauseGrowth keeps a pause near a quarter of the trouble so far, so hosts are back soon after a short outage.
	pauseGrowth = 1.25
	// overloadLimit is how long a call is refused as overloaded before the client tries another keeper, or half its patience if that is less.
	// All keepers feed one log, so as a rule the others are as busy.
	overloadLimit = 4 * time.Second
	// overloadDoublings is how often that time doubles in a run of short calls which no endpoint serves.
	overloadDoublings = 4
)

// Pause waits for half to all of d, so that clients which failed together do not return
// together. If refusal asks for longer, it waits for that time and up to half as long again.
func Pause(ctx context.Context, d time.Duration, refusal error) error {
	return retry.Wait(ctx, d, refusal)
}

// failures is what a call remembers from its first failure on.
type failures struct {
	giveUpAt time.Time
	pauses   retry.Pauses
	// unpaused counts the tries since the last pause.
	unpaused int
	// leaveAt is when an overloaded endpoint is left, and overloadMoves how many the call has left.
	leaveAt       time.Time
	overloadMoves int
}

func newFailures(patience time.Duration) *failures {
	return &failures{
		giveUpAt: time.Now().Add(patience), leaveAt: time.Now().Add(min(overloadLimit, patience/2)),
		pauses: retry.Pauses{InitialInterval: firstPause, MaxInterval: longestPause, Multiplier: pauseGrowth},
	}
}

func (f *failures) over() bool { return time.Now().After(f.giveUpAt) }

// pause waits before the next try. Once pauses have grown as long as a stay, none is cut shorter
// by its jitter, or the client would sit out two of them with a keeper that cannot serve.
func (f *failures) pause(ctx context.Context, refusal error) error {
	d, start := f.pauses.NextBackOff(), time.Now()
	if err := Pause(ctx, d, refusal); err != nil || d < stayAfterMove {
		return err
	}
	sleep(ctx, stayAfterMove-time.Since(start))
	return ctx.Err()
}

// failover runs try on one endpoint after another until it gives a final answer
// or patience runs out. Progress, as in a stream, renews the patience.
func (c *Client) failover(ctx context.Context, try func(*endpoint) (progress bool, err error)) error {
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
		wasConnected, relays, start := e.connected(), c.Relays(), time.Now()
		progress, err := try(e)
		c.cluster.noteOutcome(e, err)
		if err == nil {
			c.route.noteAnswer(e)
		}
		if errors.Is(err, errKeeperGone) {
			return c.askOtherRelays(ctx, e, try)
		}
		if !Retryable(err) || c.asksOnce(e) {
			return err
		}
		if failed == nil || progress || c.Relays() != relays {
			failed = newFailures(c.options.Patience)
		}
		atOnce := c.only == 0 && c.reroute(e, wasConnected, err, failed)
		// Every endpoint gets a try, however short the patience, unless they hang.
		hangs := time.Since(start) >= attemptLimit/2 && failed.over()
		if atOnce && !hangs && failed.unpaused < len(c.cluster.members.Load().endpoints) {
			failed.unpaused++
			continue
		}
		if failed.over() {
			unserved := c.cluster.mayBeOutdated(e) && pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE
			if !unserved || !c.cluster.foundOtherRelays(ctx, relays) {
				return err
			}
			failed = nil
			continue
		}
		failed.unpaused = 0
		if err := failed.pause(ctx, err); err != nil {
			c.noteCutShort(e, err)
			return err
		}
	}
}

// noteCutShort lets calls add up whose deadlines are too short for any one of them to leave an overloaded endpoint.
func (c *Client) noteCutShort(e *endpoint, err error) {
	if c.only == 0 && errors.Is(err, context.DeadlineExceeded) {
		c.route.leaveIfLongOverloaded(e)
	}
}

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
	e := cmp.Or(c.cluster.members.Load().find(keeper), c.cluster.leaving.members().find(c.only))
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
		c.route.noteOverload(e)
		if time.Now().After(failed.leaveAt) {
			failed.overloadMoves++
			failed.leaveAt = time.Now().Add(overloadLimit << failed.overloadMoves)
			c.route.leave(e)
		}
		return false
	case e.connected():
		mayLeave := c.route.noteRefusal(e)
		if mayLeave {
			c.route.leave(e)
		}
	case wasConnected && !e.avoided():
		// A broken connection says little of its keeper, and a dial will show at once if that is down.
		return true
	default:
		c.route.leave(e)
	}
	return c.route.current() != e
}
