package reads

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	factsPerMessage = 512
	// factsPerAnswer is more than a stream's message holds, since each answer costs a round trip.
	factsPerAnswer = 8 * factsPerMessage
	// While a record is unpacked, a claim's outputs and slots take as much memory as rowsAClaim rows of its checkpoints.
	rowsAClaim = 2
	// An export waits up to proofsPatience for an epoch's proofs, and looks for them every proofsPoll.
	proofsPatience, proofsPoll = 20 * time.Second, 20 * time.Millisecond
)

// checkCursor refuses a cursor past the next fact, once a quorum has confirmed that.
func (s *Service) checkCursor(ctx context.Context, cursor uint64) error {
	_, err := health.Confirmed(ctx, s.Health, func() (none any, _ error) {
		if made := s.Latest.State().Facts; cursor > made {
			return none, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the cursor is %d, and the record has only %d facts", cursor, made)
		}
		return none, nil
	})
	return err
}

// StreamFacts starts with an empty message, which shows that the stream is open.
func (s *Service) StreamFacts(ctx context.Context, r *pb.StreamFactsRequest, stream *connect.ServerStream[pb.StreamFactsResponse]) error {
	cursor := r.GetCursor()
	if err := s.checkCursor(ctx, cursor); err != nil {
		return err
	}
	if err := stream.Send(new(pb.StreamFactsResponse)); err != nil {
		return err
	}
	for {
		made := s.Latest.OnFact.Wait()
		if cursor >= s.Latest.State().Facts {
			if _, err := s.Health.Await(ctx, made, nil); err != nil {
				return err
			}
			continue
		}
		if r.GetOnce() {
			answer, err := s.NextFacts(ctx, r)
			if err != nil {
				return err
			}
			return stream.Send(answer)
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

// NextFacts is one message of StreamFacts. It is empty if there is no fact at the cursor yet.
func (s *Service) NextFacts(ctx context.Context, r *pb.StreamFactsRequest) (*pb.StreamFactsResponse, error) {
	answer := new(pb.StreamFactsResponse)
	if err := s.checkCursor(ctx, r.GetCursor()); err != nil {
		return nil, err
	}
	for cursor := r.GetCursor(); cursor < s.Latest.State().Facts && len(answer.GetFacts()) < factsPerAnswer; {
		facts, err := s.factsFrom(ctx, cursor)
		if err != nil {
			return nil, err
		}
		answer.Facts = append(answer.Facts, facts...)
		cursor += uint64(len(facts))
	}
	return answer, nil
}

func (s *Service) factsFrom(ctx context.Context, cursor uint64) ([]*pb.Fact, error) {
	return readInTurn(ctx, s, func(reach reach) ([]*pb.Fact, error) {
		number, err := s.Core.EpochOfFact(cursor)
		if err == nil {
			err = reach(number)
		}
		if err != nil {
			return nil, err
		}
		return s.Core.Facts(cursor, factsPerMessage)
	})
}

// needArchived waits until a settled epoch is in the archive. A keeper whose
// archive hangs may apply entries for two more epochs, so the wait is bounded.
func (s *Service) needArchived(ctx context.Context, number uint64) error {
	_, err := health.Confirmed(ctx, s.Health, func() (any, error) { return nil, serve.CheckSettled(number, s.Latest.OpenEpoch()) })
	if err != nil {
		return err
	}
	for timeout := time.After(serve.MaxWait); ; {
		archived := s.Latest.OnArchive.Wait()
		if number <= s.Latest.Archived() {
			return nil
		}
		woken, err := s.Health.Await(ctx, archived, timeout)
		if err != nil {
			return err
		}
		if !woken {
			return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper has not archived epoch %d yet", number)
		}
	}
}

// awaitProofs gives the keeper time to complete an archived epoch. An export says so if it has not.
func (s *Service) awaitProofs(ctx context.Context, epoch uint64) error {
	ctx, cancel := context.WithTimeout(ctx, proofsPatience)
	defer cancel()
	for {
		lacks, err := s.Core.LacksProofs(epoch)
		if !lacks || !wake.Sleep(ctx, proofsPoll, nil) {
			return err
		}
	}
}

func (s *Service) Export(ctx context.Context, r *pb.ExportRequest, stream *connect.ServerStream[pb.ExportResponse]) error {
	if err := s.needArchived(ctx, r.GetEpoch()); err != nil {
		return err
	}
	if !r.GetWithoutOpenings() {
		if err := s.Health.Storage.ExpectOpenings(r.GetEpoch()); err != nil {
			return err
		}
		if err := s.awaitProofs(ctx, r.GetEpoch()); err != nil {
			return err
		}
	}
	rows, err := s.Core.Store().CheckpointRows(r.GetEpoch())
	if err != nil {
		return err
	}
	epoch, err := s.Core.Epoch(r.GetEpoch())
	if err != nil {
		return err
	}
	release, err := serve.AwaitRoomForCheckpoints(ctx, rows+rowsAClaim*uint64(epoch.Summary().GetCounts().GetClaims()))
	if err != nil {
		return err
	}
	defer release()
	return serve.SendExport(ctx, r, stream.Send, func(take func(*pb.ExportResponse) error) error {
		return s.Core.Export(r.GetEpoch(), !r.GetWithoutOpenings(), take)
	})
}
