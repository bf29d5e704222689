package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"
)

// call sends a request that a keeper may hold for waitMs before it is late.
func call[R proto.Message](ctx context.Context, c *Client, request proto.Message, waitMs int64,
	send func(context.Context, *endpoint) (R, error)) (R, error) {
	wait := time.Duration(max(waitMs, 0)) * time.Millisecond
	var answer R
	err := c.failover(ctx, func(e *endpoint) (_ bool, err error) {
		answer, err = attempt(ctx, c, e, request, wait, send)
		return false, err
	})
	return answer, err
}

// attempt sends a request to one endpoint.
func attempt[R proto.Message](ctx context.Context, c *Client, e *endpoint, request proto.Message, wait time.Duration,
	send func(context.Context, *endpoint) (R, error)) (none R, _ error) {
	g := c.guard(ctx, e, request, wait, false)
	defer g.release()
	response, err := send(context.WithValue(g.ctx, boundGuard{}, g), e)
	err = g.judge(ctx, err)
	c.observe(Attempt{Keeper: e.keeper(), Request: request, Response: response, Err: err, Start: g.start})
	if err != nil {
		return none, err
	}
	return response, nil
}

func (c *Client) observe(a Attempt) {
	if c.options.Observe == nil {
		return
	}
	if a.End = time.Now(); a.Err != nil {
		a.Response = nil
	}
	c.options.Observe(a)
}
