package client

import (
	"context"
	"errors"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
)

// errStop ends a stream whose reader wants no more.
var errStop = errors.New("the reader has stopped")

var errStreamEnded = errors.New("it ended the stream")

// receive hands take each message of one keeper's stream.
func receive[Q proto.Message, R any, P interface {
	*R
	proto.Message
}](ctx context.Context, c *Client, e *endpoint, request Q,
	open func(context.Context, Q) (*connect.ServerStreamForClient[R], error), take func(P) error) error {
	a := c.begin(ctx, e, request, 0)
	defer a.end()
	defer a.whileQuiet(a.requireService).Stop()
	stream, err := open(a.ctx, request)
	if err == nil {
		defer stream.Close()
		defer a.cancel(nil) // first, or Close would wait for the keeper to finish
		for err == nil && stream.Receive() {
			c.route.noteAnswer(e)
			a.report(P(stream.Msg()), nil)
			err = take(stream.Msg())
		}
		if errors.Is(err, errStop) {
			return err
		}
		err = errors.Join(err, stream.Err())
	}
	err = a.refusalFor(ctx, err)
	if err != nil {
		a.report(nil, err)
	}
	return err
}
