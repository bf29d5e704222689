package admin

import (
	"context"
	"errors"

	"kestrelgrid.example/assay/internal/consensus"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (s *Service) Vouch(ctx context.Context, r *pb.VouchRequest) (*pb.VouchResponse, error) {
	hash := protocol.SnapshotVouchHash(protocol.NetworkID(s.Network), s.Identity.ID(), s.StartID, r.GetSnapshot())
	if err := s.CheckOperator(ctx, r.GetSuccessions(), hash, r.GetSignature()); err != nil {
		return nil, err
	}
	err := s.VouchForDisk(ctx, r.GetSnapshot())
	if errors.Is(err, consensus.ErrEmptyDisk) || errors.Is(err, consensus.ErrOldDisk) {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "%v", err)
	}
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%v", err)
	}
	s.Logger.Warn("the operator has vouched for this keeper's disk")
	return new(pb.VouchResponse), nil
}
