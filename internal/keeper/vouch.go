package keeper

import (
	"context"
	"errors"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// VouchHash returns what the operator signs to vouch for a keeper's disk. It
// names one start of that keeper, so it cannot be replayed for another disk.
func VouchHash(network []byte, keeper uint64, startID []byte) []byte {
	return canon.New("vouch").Bytes(network).Uint(keeper).Bytes(startID).Sum()
}

// adminService serves the operator.
type adminService struct{ *Keeper }

func (s adminService) Vouch(ctx context.Context, r *pb.VouchRequest) (*pb.VouchResponse, error) {
	hash := VouchHash(s.signer.Network, s.ID(), s.startID)
	if err := protocol.CheckSignature(s.config.Network.GetOperatorKey(), hash, r.GetSignature()); err != nil {
		return nil, err
	}
	err := s.replica.Vouch(ctx)
	if errors.Is(err, replica.ErrEmptyDisk) {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "%v", err)
	} else if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "%v", err)
	}
	s.log.Warn("the operator has vouched for this keeper's disk")
	return new(pb.VouchResponse), nil
}
