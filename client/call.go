package client

import (
	"cmp"
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const firstPause, longestPause = schedule.FirstPause, schedule.LongestPause

// Pause waits for half to all of d, so that clients which failed together do not return
// together. If refusal asks for longer, it waits for that time and up to half as long again.
func Pause(ctx context.Context, d time.Duration, refusal error) error {
	return retry.Wait(ctx, d, refusal)
}

// callOne sends a request until an endpoint answers. Each may hold it for waitMs before it is late.
// Send may run for several endpoints at once. It checks the answer too: one for which it returns an error that is no refusal counts for nothing.
func callOne[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	if claim, isClaim := request.(*pb.PostClaimRequest); isClaim && claim.GetClosing() {
		return byAllPaths(ctx, c, func(ctx context.Context, by *Client) (R, error) { return callByHome(ctx, by, request, waitMs, send) })
	}
	return callByHome(ctx, c, request, waitMs, send)
}

func callByHome[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (none R, _ error) {
	terms := c.terms(request)
	terms.Wait, terms.FollowsHome = heldFor(waitMs), waitMs > 0
	// Readers of facts are few. A crowd that did this would leave starved relays too soon: journal/waits-at-a-frozen-site.md.
	terms.Urgent = terms.FixedWait && c.cluster.members.Load().relayed()
	a, err := c.run(ctx, request, terms, func(a *attempt) error {
		response, err := send(a.ctx, a.endpoint)
		a.response = response
		return a.refusalFor(ctx, err)
	})
	if err != nil {
		return none, err
	}
	return a.response.(R), nil
}

// heldFor returns how long a server holds a request that asks for a wait.
func heldFor(waitMs int64) time.Duration {
	return time.Duration(min(max(waitMs, 0), schedule.Limit.Milliseconds())) * time.Millisecond
}

// stream runs try at one endpoint after another, on the caller's goroutine, until it ends with a final answer. It notes any progress in its attempt, which renews the patience.
func (c *Client) stream(ctx context.Context, request proto.Message, try func(context.Context, *endpoint) error) error {
	terms := c.terms(request)
	terms.Single, terms.Endless = true, true
	var last error
	_, err := c.run(ctx, request, terms, func(a *attempt) error {
		last = try(a.ctx, a.endpoint)
		return last
	})
	if errors.Is(last, errStop) {
		return last // the reader must get nothing more, even if the call had ended while it was busy
	}
	return err
}

// pinnedTo returns a client that makes each call once, at one endpoint.
func (c *Client) pinnedTo(e *endpoint) *Client {
	pinned := *c
	pinned.pinned, pinned.patient = e, false
	return &pinned
}

// sole returns the one endpoint that may answer, if the caller has chosen one. It is nil if that keeper is unknown.
func (c *Client) sole() (e *endpoint, chosen bool) {
	members := c.cluster.members.Load()
	// If the last relay has gone, only the keeper that a call names may answer it.
	if c.only == 0 && (c.named == 0 || members.relayed()) {
		return c.pinned, c.pinned != nil
	}
	keeper := cmp.Or(c.only, c.named)
	e = cmp.Or(c.pinned, members.find(keeper), c.cluster.leaving.members().find(c.only))
	if e == nil && c.byFile {
		e = c.cluster.listed.find(keeper)
	}
	if e != nil {
		e.kept.Do(e.use)
	}
	return e, true
}

// unobserved returns a client for calls that the caller has not made.
func (c *Client) unobserved() *Client {
	quiet := *c
	quiet.options.Observe = nil
	return &quiet
}

// leaveUnlessServed follows a call whose deadline has passed before its answer was late. Its request must not be sent again.
// So if the home has served no call by the time that it would be late, a call for the status finds the next call a better one.
func (c *Client) leaveUnlessServed(lateAt time.Time) {
	closed, home, abandonedAt := c.cluster.onClose.Wait(), c.route.current(), time.Now()
	if !home.connected() {
		c.cluster.noteOutcome(home, home.unavailable(errLate))
	}
	if c.cluster.closed.Load() || !c.route.seeking.CompareAndSwap(false, true) {
		return
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		wake.Sleep(ctx, time.Until(lateAt)+2*schedule.Limit, closed)
	}()
	go func() {
		defer cancel()
		defer c.route.seeking.Store(false)
		if sleep(ctx, time.Until(lateAt)); ctx.Err() == nil && c.route.leaveIdle(home, abandonedAt) {
			request := new(pb.GetStatusRequest)
			_, _ = callOne(ctx, c.unobserved(), request, 0, func(ctx context.Context, _ *endpoint) (*pb.GetStatusResponse, error) {
				return nil, attemptOf(ctx).lane().probe(ctx)
			})
		}
	}()
}

func sleep(ctx context.Context, d time.Duration) { wake.Sleep(ctx, d, nil) }
