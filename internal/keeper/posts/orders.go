package posts

import (
	"context"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func (s *Intake) PostOrder(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	result := s.postOne(ctx, OrderCommand(r))
	return OrderResponse(result), result.Err
}

// OrderCommand returns the command of a request. That of a request with two orders is empty, and so is refused.
func OrderCommand(r *pb.PostOrderRequest) *pb.Command {
	switch {
	case r.GetOwnerOrder() == nil:
		return &pb.Command{Kind: &pb.Command_Order{Order: r.GetOrder()}}
	case r.GetOrder() == nil:
		return &pb.Command{Kind: &pb.Command_OwnerOrder{OwnerOrder: r.GetOwnerOrder()}}
	}
	return new(pb.Command)
}

// OrderResponse returns the answer to an order that was not refused.
func OrderResponse(result ledger.Result) *pb.PostOrderResponse {
	return &pb.PostOrderResponse{Repeated: !result.Changes, Short: result.Short}
}
