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
	err := c.failover(ctx, func(e *endpoint) (bool, error) {
		g := c.guard(ctx, e, wait, false)
		defer g.release()
		response, err := send(g.ctx, e)
		err = g.judge(ctx, err)
		if err == nil {
			answer = response
		}
		c.observe(Attempt{Keeper: e.id, Request: request, Response: response, Err: err, Start: g.start})
		return false, err
	})
	return answer, err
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
