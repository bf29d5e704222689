package keeper

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// factsGap is the least time between two messages to a subscriber that is up
// to date, so that it is woken once for many entries.
const factsGap = 5 * time.Millisecond

const factsPerMessage = 512

// checkCursor refuses a cursor past the next fact, once a quorum has confirmed that.
func (k *Keeper) checkCursor(ctx context.Context, cursor uint64) error {
	_, err := confirmed(ctx, k, func() (none any, _ error) {
		if made := k.announced.Load().facts; cursor > made {
			return none, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the cursor is %d, and the record has only %d facts", cursor, made)
		}
		return none, nil
	})
	return err
}

// StreamFacts starts with an empty message, which shows that the stream is open.
func (s recordService) StreamFacts(ctx context.Context, r *pb.StreamFactsRequest, stream *connect.ServerStream[pb.StreamFactsResponse]) error {
	cursor := r.GetCursor()
	if err := s.checkCursor(ctx, cursor); err != nil {
		return err
	}
	if err := stream.Send(new(pb.StreamFactsResponse)); err != nil {
		return err
	}
	for {
		made := s.events.facts.wait()
		if cursor >= s.announced.Load().facts {
			gap := time.After(factsGap)
			if _, err := s.await(ctx, made, nil); err != nil {
				return err
			}
			<-gap
			continue
		}
		facts, err := s.factsFrom(ctx, cursor)
		if err != nil {
			return err
		}
		if err := stream.Send(&pb.StreamFactsResponse{Facts: facts}); err != nil {
			return err
		}
		cursor += uint64(len(facts))
	}
}

func (k *Keeper) factsFrom(ctx context.Context, cursor uint64) ([]*pb.Fact, error) {
	return readInTurn(ctx, k, func() ([]*pb.Fact, error) { return k.core.Facts(cursor, factsPerMessage) })
}

// needArchived waits until a settled epoch is in the archive. A keeper whose
// archive hangs may apply entries for two more epochs, so the wait is bounded.
func (k *Keeper) needArchived(ctx context.Context, number uint64) error {
	_, err := confirmed(ctx, k, func() (any, error) { return nil, serve.CheckSettled(number, k.openEpoch()) })
	if err != nil {
		return err
	}
	for timeout := time.After(serve.MaxWait); ; {
		archived := k.events.archived.wait()
		if number <= k.archived.Load() {
			return nil
		}
		woken, err := k.await(ctx, archived, timeout)
		if err != nil {
			return err
		}
		if !woken {
			return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper has not archived epoch %d yet", number)
		}
	}
}

func (s recordService) Export(
	ctx context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse],
) error {
	if err := s.needArchived(ctx, r.GetEpoch()); err != nil {
		return err
	}
	if !r.GetWithoutOpenings() {
		if err := s.awaitProofs(ctx, r.GetEpoch()); err != nil {
			return err
		}
	}
	return s.core.Export(r.GetEpoch(), !r.GetWithoutOpenings(), func(item *pb.ExportResponse) error {
		for _, message := range pb.SplitExportItem(item) {
			if err := stream.Send(message); err != nil {
				return err
			}
		}
		return nil
	})
}
