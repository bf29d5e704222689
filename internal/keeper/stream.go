package keeper

import (
	"context"
	"time"

	"connectrpc.com/connect"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// factsGap is the least time between two messages to a subscriber that is up
// to date, so that it is woken once for many entries.
const factsGap = 5 * time.Millisecond

// StreamFacts starts with an empty message, which shows that the stream is open.
func (s recordService) StreamFacts(ctx context.Context, r *pb.StreamFactsRequest, stream *connect.ServerStream[pb.StreamFactsResponse]) error {
	cursor, err := confirmed(ctx, s.Keeper, func() (uint64, error) {
		if made := s.core.Position().Facts; r.GetCursor() > made {
			return 0, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the cursor is %d, and the record has only %d facts", r.GetCursor(), made)
		}
		return r.GetCursor(), nil
	})
	if err != nil {
		return err
	}
	if err := stream.Send(new(pb.StreamFactsResponse)); err != nil {
		return err
	}
	for {
		made := s.events.facts.wait()
		if cursor >= s.core.Position().Facts {
			gap := time.After(factsGap)
			if _, err := s.await(ctx, made, nil); err != nil {
				return err
			}
			<-gap
			continue
		}
		message := new(pb.StreamFactsResponse)
		err := s.reading(ctx, func() (err error) {
			message.Facts, err = s.core.Facts(cursor, factsPerMessage)
			return err
		})
		if err == nil {
			err = stream.Send(message)
		}
		if err != nil {
			return err
		}
		cursor += uint64(len(message.GetFacts()))
	}
}

// needSettled refuses an epoch that is not settled.
func (k *Keeper) needSettled(ctx context.Context, number uint64) error {
	_, err := confirmed(ctx, k, func() (uint64, error) {
		if open := k.core.Position().Open; number == 0 || number >= open {
			return 0, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "only a settled epoch can be downloaded or exported, and the open one is %d", open)
		}
		return number, nil
	})
	return err
}

func (s recordService) Export(ctx context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	number := r.GetEpoch()
	err := s.needSettled(ctx, number)
	for err == nil {
		archived := s.events.archived.wait()
		if number <= s.core.Position().Archived {
			return s.core.Export(number, !r.GetWithoutOpenings(), stream.Send)
		}
		_, err = s.await(ctx, archived, nil)
	}
	return err
}
