package reads

import (
	"context"

	"kestrelgrid.example/assay/internal/keeper/health"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// GetModule needs a quorum only to say that there is no such module.
func (s *Service) GetModule(ctx context.Context, r *pb.GetModuleRequest) (*pb.GetModuleResponse, error) {
	return health.Confirmed(ctx, s.Health, func() (*pb.GetModuleResponse, error) {
		module := s.Core.View().Module(r.GetPuzzle())
		if module == nil {
			return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "%.80q is not the module of the open or the next epoch", r.GetPuzzle())
		}
		return protocol.ModulePart(module, r), nil
	})
}
