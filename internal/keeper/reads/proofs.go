package reads

import (
	"context"
	"slices"

	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/prover"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Facts is the record as the prover reads it.
type Facts struct{ *Service }

// Count returns how many facts this keeper holds.
func (r Facts) Count() uint64 { return r.Latest.State().Facts }

// Roster returns the roster in force.
func (r Facts) Roster() *pb.Roster { return r.Latest.State().Roster }

// CatchUp waits for all that was committed before the call.
func (r Facts) CatchUp(ctx context.Context) error { return r.Health.Barrier(ctx) }

// Facts returns up to limit facts, and halts the keeper if they are damaged.
func (r Facts) Facts(from uint64, limit int) ([]*pb.Fact, error) {
	facts, err := r.Core.Facts(from, limit)
	return facts, r.Health.HaltIfCorrupt(err)
}

// Proofs is the ProofService. Each of its calls reads the disk, so it is refused once the keeper lags.
type Proofs struct {
	*Service
	Prover *prover.Prover
}

// reach comes before the prover's turn, for which a call may wait long while the bucket hangs.
func (s Proofs) reach(ctx context.Context, epoch uint64) error {
	if !s.Core.Store().Moved(epoch) {
		return nil
	}
	return serve.ReachBucket(ctx)
}

func (s Proofs) GetProof(ctx context.Context, r *pb.GetProofRequest) (*pb.GetProofResponse, error) {
	return health.UnlessLagging(s.Health, func() (*pb.GetProofResponse, error) {
		if len(r.GetFacts()) > 0 {
			oldest, _ := s.Core.EpochOfFact(slices.Min(r.GetFacts())) // the prover reports a failure
			if err := s.reach(ctx, oldest); err != nil {
				return nil, err
			}
		}
		return s.Prover.GetProof(ctx, r)
	})
}

func (s Proofs) ProveLines(ctx context.Context, r *pb.ProveLinesRequest) (*pb.ProveLinesResponse, error) {
	return health.UnlessLagging(s.Health, func() (*pb.ProveLinesResponse, error) {
		if err := s.reach(ctx, r.GetEpoch()); err != nil {
			return nil, err
		}
		return s.Prover.ProveLines(ctx, r)
	})
}

func (s Proofs) GetFeed(ctx context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
	return health.UnlessLagging(s.Health, func() (*pb.GetFeedResponse, error) { return s.Prover.GetFeed(ctx, r) })
}

func (s Proofs) GetHead(ctx context.Context, r *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	return health.UnlessLagging(s.Health, func() (*pb.GetHeadResponse, error) { return s.Prover.GetHead(ctx, r) })
}

func (s Proofs) GetPrefix(ctx context.Context, r *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error) {
	return health.UnlessLagging(s.Health, func() (*pb.GetPrefixResponse, error) { return s.Prover.GetPrefix(ctx, r) })
}
