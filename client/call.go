package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/hedge"
)

// callOne sends a request until an endpoint answers. Each may hold it for waitMs before it is late.
// Send may run for several endpoints at once. It checks the answer too: one for which it returns an error that is no refusal wins no race.
func callOne[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	wait := heldFor(waitMs)
	if ctx.Value(urgent{}) != nil && c.only == 0 && c.named == 0 {
		return callUrgently(context.WithValue(ctx, urgent{}, nil), c, request, wait, send)
	}
	return callHome(ctx, c, request, wait, send)
}

// heldFor returns how long a server holds a request that asks for a wait.
func heldFor(waitMs int64) time.Duration {
	return time.Duration(min(max(waitMs, 0), hedge.Limit.Milliseconds())) * time.Millisecond
}

// callHome is call without standbys.
func callHome[R proto.Message](ctx context.Context, c *Client, request proto.Message, wait time.Duration,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	due := c.deadlineOf(request)
	return callBy(ctx, c, due, func(e *endpoint) (R, error) {
		if c.asksOnly(e) {
			return callOnce(ctx, c, e, request, wait, send)
		}
		return callHedged(ctx, c, due, e, request, wait, send)
	})
}

// callBy is failover for a call with one answer.
func callBy[R any](ctx context.Context, c *Client, due *deadline, try func(*endpoint) (R, error)) (answer R, _ error) {
	err := c.failover(ctx, due, func(e *endpoint) (_ bool, err error) {
		answer, err = try(e)
		return false, err
	})
	return answer, err
}

// callHedged sends a request to one endpoint, and to others too if that is late.
func callHedged[R proto.Message](ctx context.Context, c *Client, due *deadline, e *endpoint, request proto.Message, wait time.Duration,
	send func(context.Context, *endpoint) (R, error)) (none R, _ error) {
	r := race{ctx: ctx, client: c, due: due, request: request, send: func(ctx context.Context, e *endpoint) (proto.Message, error) { return send(ctx, e) }}
	response, err := r.run(e, wait)
	if err != nil {
		return none, err
	}
	return response.(R), nil
}

// callOnce sends a request to one endpoint alone.
func callOnce[R proto.Message](ctx context.Context, c *Client, e *endpoint, request proto.Message, wait time.Duration,
	send func(context.Context, *endpoint) (R, error)) (none R, _ error) {
	a := c.begin(ctx, e, request, wait)
	defer a.end()
	limit := c.signed.terms(request, history{}).Longest()
	defer time.AfterFunc(wait+limit, func() { a.cancel(errLate) }).Stop()
	defer a.whileQuiet(a.requireService).Stop()
	response, err := send(a.ctx, e)
	err = a.refusalFor(ctx, err)
	a.report(response, err)
	if err != nil {
		return none, err
	}
	return response, nil
}
