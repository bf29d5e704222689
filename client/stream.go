package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// errStop ends a stream whose reader wants no more.
var errStop = errors.New("the reader has stopped")

// Facts yields every verdict, resolution and settlement whose seq is cursor or
// more, in order, once each, as they are made. It carries on across keepers
// and outages of any length, so only ctx or a final refusal ends it, with an
// error.
func (c *Client) Facts(ctx context.Context, cursor uint64) iter.Seq2[*pb.Fact, error] {
	return func(yield func(*pb.Fact, error) bool) {
		cursor := cursor
		take := func(response *pb.StreamFactsResponse) error {
			for _, fact := range response.GetFacts() {
				if fact.GetSeq() != cursor {
					return fmt.Errorf("it sent fact %d in place of %d", fact.GetSeq(), cursor)
				}
				cursor++
				if !yield(fact, nil) {
					return errStop
				}
			}
			return nil
		}
		follow := func(e *endpoint) (bool, error) {
			request := &pb.StreamFactsRequest{Cursor: cursor}
			if e.relay {
				err := c.pollFacts(ctx, e, &cursor, take)
				return cursor > request.GetCursor(), err
			}
			err := receive(ctx, c, e, request, recordStreams.StreamFacts, take)
			if err == nil {
				err = e.unavailable(errors.New("it ended the stream"))
			}
			return cursor > request.GetCursor(), err
		}
		err := c.failover(ctx, follow)
		for Retryable(err) && c.only == 0 {
			if err = Pause(ctx, longestPause, err); err == nil {
				err = c.failover(ctx, follow)
			}
		}
		if !errors.Is(err, errStop) {
			yield(nil, err)
		}
	}
}

// Export yields all that is needed to recompute a settled epoch. Every keeper
// sends the same items, so after a failure it goes on from another. If one
// no longer holds the epoch's openings, it asks the others. An error ends it.
func (c *Client) Export(ctx context.Context, epoch uint64) iter.Seq2[*pb.ExportResponse, error] {
	return c.export(ctx, &pb.ExportRequest{Epoch: epoch})
}

// ExportWithoutOpenings is Export less the outputs and proofs of openings,
// which keepers hold only for recent epochs.
func (c *Client) ExportWithoutOpenings(ctx context.Context, epoch uint64) iter.Seq2[*pb.ExportResponse, error] {
	return c.export(ctx, &pb.ExportRequest{Epoch: epoch, WithoutOpenings: true})
}

func (c *Client) export(ctx context.Context, request *pb.ExportRequest) iter.Seq2[*pb.ExportResponse, error] {
	return func(yield func(*pb.ExportResponse, error) bool) {
		var joiner pb.ExportJoiner
		for message, err := range c.ExportMessages(ctx, request) {
			if err != nil {
				yield(nil, err)
				return
			}
			if item := joiner.Add(message); item != nil && !yield(item, nil) {
				return
			}
		}
	}
}

// ExportMessages yields an export as keepers send it, with a large checkpoint in parts. It holds one message at a time.
func (c *Client) ExportMessages(ctx context.Context, request *pb.ExportRequest) iter.Seq2[*pb.ExportResponse, error] {
	return func(yield func(*pb.ExportResponse, error) bool) {
		yielded := 0
		resume := func(e *endpoint) (bool, error) {
			before, seen := yielded, 0
			err := receive(ctx, c, e, request, recordStreams.Export, func(message *pb.ExportResponse) error {
				seen++
				if seen <= before {
					return nil
				}
				yielded++
				if !yield(message, nil) {
					return errStop
				}
				return nil
			})
			return yielded > before, err
		}
		err := c.failover(ctx, resume)
		if pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND && c.only == 0 {
			err = c.searchKeepers(resume)
		}
		if err != nil && !errors.Is(err, errStop) {
			yield(nil, err)
		}
	}
}

// searchKeepers tries each keeper once for something that only some still hold.
func (c *Client) searchKeepers(try func(*endpoint) (bool, error)) error {
	var missing, unasked error
	for _, e := range c.cluster.members.Load().endpoints {
		_, err := try(e)
		switch {
		case pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
			missing = err
		case Retryable(err):
			unasked = err
		default:
			return err
		}
	}
	if missing == nil || unasked == nil {
		return cmp.Or(missing, unasked)
	}
	return pb.Refuse(pb.Reason_REASON_NOT_FOUND, "%v; another keeper may have them, but %v", missing, unasked)
}

// receive hands take each message of one keeper's stream.
func receive[Q proto.Message, R any, P interface {
	*R
	proto.Message
}](ctx context.Context, c *Client, e *endpoint, request Q,
	open func(context.Context, Q) (*connect.ServerStreamForClient[R], error), take func(P) error) error {
	a := c.begin(ctx, e, request, 0, true)
	defer a.end()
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
