package client

import (
	"cmp"
	"context"
	"errors"
	"iter"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Export yields all that is needed to recompute a settled epoch. Every keeper
// sends the same items, so after a failure it goes on where it was cut. If one
// no longer holds the epoch's openings, it asks the others. An error ends it.
// Through a relay it ends with no error only if it is whole. Its content is one server's word: see [Client.CheckCheckpoint] and [Client.EachServer].
func (c *Client) Export(ctx context.Context, epoch uint64) iter.Seq2[*pb.ExportResponse, error] {
	return c.export(ctx, &pb.ExportRequest{Epoch: epoch})
}

// ExportWithoutOpenings is Export less the proofs of openings, which keepers hold
// only for recent epochs. Under rules 1 and 2 it lacks their outputs too.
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
// Through relays a request may skip nothing, since only the whole export shows that none of it was left out.
func (c *Client) ExportMessages(ctx context.Context, request *pb.ExportRequest) iter.Seq2[*pb.ExportResponse, error] {
	return func(yield func(*pb.ExportResponse, error) bool) {
		yielded, relayed := uint64(0), newRelayedExport(c, request, yield)
		var pieces exportPieces
		resume := func(ctx context.Context, e *endpoint) error {
			switch {
			case e.relay && yielded == 0 && request.GetSkip() == 0:
				return relayed.resume(ctx, e)
			case e.relay || relayed.yielded > 0:
				return ErrExportAgain // the first relay has come, or the last has gone
			}
			rest := restOf(request, yielded, nil)
			return pieces.receive(ctx, rest, func(message *pb.ExportResponse) error {
				if startsOver(rest, message) {
					yield(nil, ErrExportAgain)
					return errStop
				}
				yielded++
				if !yield(message, nil) {
					return errStop
				}
				return nil
			})
		}
		err := c.stream(ctx, request, resume)
		if (isKeepersRefusal(err) || relayed.refused) && c.only == 0 && c.pinned == nil {
			err = c.searchKeepers(ctx, request, resume)
		}
		if err != nil && !errors.Is(err, errStop) {
			yield(nil, err)
		}
	}
}

// restOf asks for what follows some messages of the answer to a request. Their digest may be nil.
func restOf(request *pb.ExportRequest, received uint64, digest []byte) *pb.ExportRequest {
	if received == 0 {
		return request
	}
	rest := proto.CloneOf(request)
	rest.Skip += received
	rest.SkippedDigest = digest
	return rest
}

// startsOver reports whether a server has skipped nothing though it was asked to, as one before version 5 does.
func startsOver(request *pb.ExportRequest, message *pb.ExportResponse) bool {
	return request.GetSkip() > 0 && message.GetNetwork() != nil
}

// searchKeepers tries each keeper once for something that only some still hold. No relay's refusal ends the search, as none is signed.
func (c *Client) searchKeepers(ctx context.Context, request *pb.ExportRequest, try func(context.Context, *endpoint) error) error {
	var missing, unasked error
	for _, e := range c.cluster.members.Load().endpoints {
		err := c.pinnedTo(e).stream(ctx, request, try)
		switch {
		case Retryable(err):
			unasked = err
		case isRefusal(err), pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND:
			missing = err
		default:
			return err
		}
	}
	if missing == nil || unasked == nil {
		return cmp.Or(missing, unasked)
	}
	return pb.Refuse(pb.ReasonOf(missing), "%v; another keeper may have them, but %v", missing, unasked)
}
