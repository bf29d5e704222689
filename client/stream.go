package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"sync"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// errStop ends a stream whose reader wants no more.
var errStop = errors.New("the reader has stopped")

var errStreamEnded = errors.New("it ended the stream")

// Facts yields every acceptance, verdict, resolution and settlement whose seq is
// cursor or more, in order, once each, as they are made. It carries on across keepers
// and outages of any length, so only ctx or a final refusal ends it, with an
// error. Two keepers have given each fact, unless only one serves.
func (c *Client) Facts(ctx context.Context, cursor uint64) iter.Seq2[*pb.Fact, error] {
	return func(yield func(*pb.Fact, error) bool) {
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		cursor, keepUp := cursor, sync.OnceFunc(func() { c.keepUpBeside(ctx) })
		take := func(e *endpoint, response *pb.StreamFactsResponse, from *factSender) error {
			err := c.yieldSeconded(ctx, response.GetFacts(), from, &cursor, yield)
			if errors.Is(err, errOtherFacts) {
				c.reject(e)
				return e.unavailable(err)
			}
			return err
		}
		follow := appeal[any]{ask: func(ctx context.Context, c *Client) (any, error) {
			return nil, c.failover(ctx, new(deadline), func(e *endpoint) (bool, error) {
				request := &pb.StreamFactsRequest{Cursor: cursor}
				if e.relay {
					err := c.pollFacts(ctx, e, &cursor, take)
					return cursor > request.GetCursor(), err
				}
				keepUp()
				from := &factSender{keepers: []uint64{e.keeper()}}
				err := receive(ctx, c, e, request, recordStreams.StreamFacts, func(response *pb.StreamFactsResponse) error {
					return take(e, response, from)
				})
				if err == nil {
					err = e.unavailable(errStreamEnded)
				}
				return cursor > request.GetCursor(), err
			})
		}}
		_, err := follow.decide(ctx, c)
		for Retryable(err) && c.only == 0 {
			if err = Pause(ctx, longestPause, err); err == nil {
				_, err = follow.decide(ctx, c)
			}
		}
		if !errors.Is(err, errStop) {
			yield(nil, err)
		}
	}
}

// yieldSeconded yields the facts that were sent from a cursor on, or the true ones in their place, and moves the cursor.
func (c *Client) yieldSeconded(ctx context.Context, sent []*pb.Fact, from *factSender, cursor *uint64, yield func(*pb.Fact, error) bool) error {
	for i, fact := range sent {
		if due := *cursor + uint64(i); fact.GetSeq() != due {
			return fmt.Errorf("it sent fact %d in place of %d", fact.GetSeq(), due)
		}
	}
	for i, fact := range sent {
		agreed, err := from.secondNext(ctx, c, sent[i:])
		if err != nil {
			return err
		}
		isTrue := proto.Equal(agreed, fact)
		*cursor++
		if !yield(agreed, nil) {
			return errStop
		}
		if !isTrue {
			return errOtherFacts
		}
	}
	return nil
}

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
