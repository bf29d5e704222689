package frames

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/emptypb"

	"kestrelgrid.example/assay/internal/support/bounded"
)

// unreadParts is how many of a stream's messages wait for its caller. The connection's other calls must not wait for it.
const unreadParts = 8

var errUnread = errors.New("the stream's messages were not read in time")

// Stream sends a request, and decodes each part of its answer into a message before it calls take. A part may have limit bytes.
// It returns nil if the server ends the stream.
func (c *Client) Stream(ctx context.Context, procedure string, request, part proto.Message, limit int64, take func() error) error {
	w := waiter{limit: limit, done: make(chan reply, 1), parts: make(chan *Buffer, unreadParts)}
	call, err := c.begin(ctx, procedure, request, w)
	if err != nil {
		return err
	}
	for err == nil {
		select {
		case body := <-w.parts:
			err = takePart(body, part, take)
		case end := <-w.done:
			for len(w.parts) > 0 && err == nil {
				err = takePart(<-w.parts, part, take)
			}
			if end.err != nil {
				c.send(Signal(Cancel, call)) // the server may not know that the stream is over
			}
			return cmp.Or(err, end.decode(new(emptypb.Empty)))
		case <-ctx.Done():
			err = ctx.Err()
		}
	}
	c.cancel(call)
	return err
}

func takePart(body *Buffer, part proto.Message, take func() error) error {
	err := bounded.Answer.Unmarshal(body.Bytes, part)
	body.Release()
	if err != nil {
		return err
	}
	return take()
}

// deliverPart never waits for the caller. A part for a call that is no stream ends that call too.
func (c *Client) deliverPart(call uint32, w waiter, body *Buffer) {
	select {
	case w.parts <- body:
	default:
		body.Release()
		c.finish(call, w, reply{err: errUnread})
	}
}
