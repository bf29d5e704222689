package posts

import (
	"bytes"
	"context"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func (s *Intake) PostOrder(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	if IsRecall(r) {
		return s.recall(ctx, r.GetRecall())
	}
	result := s.postOne(ctx, OrderCommand(r))
	return OrderResponse(result), result.Err
}

// IsRecall reports whether a request only names an order.
func IsRecall(r *pb.PostOrderRequest) bool {
	return r.GetRecall() != nil && r.GetOrder() == nil && r.GetOwnerOrder() == nil
}

// recall answers as a repeat of the order would be: from a quorum read, and once the backups have it.
func (s *Intake) recall(ctx context.Context, named *pb.OrderRecall) (*pb.PostOrderResponse, error) {
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return nil, err
	}
	first, others := view.PastOrders(named.GetId())
	for _, past := range append(others, first) {
		if past == nil || !bytes.Equal(past.GetContentHash(), named.GetContentHash()) {
			continue
		}
		if err := s.awaitBackups(ctx); err != nil {
			return nil, err
		}
		return &pb.PostOrderResponse{Repeated: true, Short: past.GetShort()}, nil
	}
	return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "no order with that content has been carried out under the ID %.200q", named.GetId())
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
