package reads

import (
	"context"

	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/prover"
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
	Prover *prover.Prover
	Health *health.Monitor
}

func (s Proofs) GetProof(ctx context.Context, r *pb.GetProofRequest) (*pb.GetProofResponse, error) {
	return health.UnlessLagging(s.Health, func() (*pb.GetProofResponse, error) { return s.Prover.GetProof(ctx, r) })
}

func (s Proofs) ProveLines(ctx context.Context, r *pb.ProveLinesRequest) (*pb.ProveLinesResponse, error) {
	return health.UnlessLagging(s.Health, func() (*pb.ProveLinesResponse, error) { return s.Prover.ProveLines(ctx, r) })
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
