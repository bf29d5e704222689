package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
)

// callUnary is call for a request that is answered at once, and whose answer needs no further step.
func callUnary[Q, R proto.Message](ctx context.Context, c *Client, request Q, method func(envelope.Caller, context.Context, Q) (R, error)) (R, error) {
	return call(ctx, c, request, 0, func(ctx context.Context, e *endpoint) (R, error) { return method(e.unary(), ctx, request) })
}

// call sends a request to one endpoint after another. Each may hold it for waitMs before it is late.
func call[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	wait := time.Duration(max(waitMs, 0)) * time.Millisecond
	var answer R
	err := c.failover(ctx, func(e *endpoint) (_ bool, err error) {
		answer, err = callOnce(ctx, c, e, request, wait, send)
		return false, err
	})
	return answer, err
}

// callOnce sends a request to one endpoint.
func callOnce[R proto.Message](ctx context.Context, c *Client, e *endpoint, request proto.Message, wait time.Duration,
	send func(context.Context, *endpoint) (R, error)) (none R, _ error) {
	a := c.begin(ctx, e, request, wait, false)
	defer a.end()
	response, err := send(a.ctx, e)
	err = a.refusalFor(ctx, err)
	a.report(response, err)
	if err != nil {
		return none, err
	}
	a.noteAnswerTime()
	return response, nil
}
