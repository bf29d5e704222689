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

func (s *Intake) PostInstruction(ctx context.Context, r *pb.PostInstructionRequest) (*pb.PostInstructionResponse, error) {
	result := s.postOne(ctx, &pb.Command{Kind: &pb.Command_Instruction{Instruction: r.GetInstruction()}})
	return new(pb.PostInstructionResponse), result.Err
}

func (s *Intake) PostEnrolment(ctx context.Context, r *pb.PostEnrolmentRequest) (*pb.PostEnrolmentResponse, error) {
	result := s.postOne(ctx, &pb.Command{Kind: &pb.Command_Enrolment{Enrolment: r.GetEnrolment()}})
	return new(pb.PostEnrolmentResponse), result.Err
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
