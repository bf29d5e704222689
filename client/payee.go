package client

import (
	"context"
	"encoding/hex"
	"fmt"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// PostInstruction says how a host is paid. Two keepers have given its answer or refusal.
func (c *Client) PostInstruction(ctx context.Context, r *pb.PostInstructionRequest) (*pb.PostInstructionResponse, error) {
	r = proto.CloneOf(r) // slower keepers are still asked after the call has returned
	return postAndConfirm(ctx, c, func(ctx context.Context, c *Client) (*pb.PostInstructionResponse, error) {
		return callUnary(ctx, c, r, envelope.Caller.PostInstruction)
	})
}

// PostEnrolment makes a new host a machine. Two keepers have given its answer or refusal.
func (c *Client) PostEnrolment(ctx context.Context, r *pb.PostEnrolmentRequest) (*pb.PostEnrolmentResponse, error) {
	r = proto.CloneOf(r)
	return postAndConfirm(ctx, c, func(ctx context.Context, c *Client) (*pb.PostEnrolmentResponse, error) {
		return callUnary(ctx, c, r, envelope.Caller.PostEnrolment)
	})
}

// postAndConfirm makes a post whose answer is empty, and then repeats it at every keeper, as PostOrder does.
func postAndConfirm[T any](ctx context.Context, c *Client, post func(context.Context, *Client) (T, error)) (T, error) {
	first, firstErr := post(ctx, c)
	if c.isAlone() || firstErr != nil && !isFinalRefusal(firstErr) {
		return first, firstErr
	}
	return agreement[T]{ask: post, gist: func(T) string { return "" }, keepers: secondOpinion}.reach(ctx, c)
}

// Instruct dates and signs a host's instruction, and has it carried out once. It rests on no one keeper's word.
func (c *Client) Instruct(ctx context.Context, host protocol.Signer, parts *pb.Instruction) error {
	before, err := c.ConfirmAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(host.Public())})
	if err != nil {
		return err
	}
	for {
		epoch, err := c.confirmOpenEpoch(ctx)
		if err != nil {
			return err
		}
		instruction := proto.CloneOf(parts)
		instruction.Epoch, instruction.Follows = epoch, before.GetAccount().GetPayee().GetLastInstruction()
		_, refusal := c.PostInstruction(ctx, &pb.PostInstructionRequest{Instruction: host.Instruction(instruction)})
		// The epoch may have just settled. Every try follows the same instruction, so only one of them can count.
		if pb.ReasonOf(refusal) != pb.Reason_REASON_TOO_LATE {
			return refusal
		}
	}
}

func (c *Client) confirmOpenEpoch(ctx context.Context) (uint64, error) {
	return agreement[uint64]{
		ask: func(ctx context.Context, keeper *Client) (uint64, error) {
			now, err := keeper.GetSettings(ctx, new(pb.GetSettingsRequest))
			return now.GetEpoch().GetNumber(), err
		},
		gist:    func(epoch uint64) string { return fmt.Sprint(epoch) },
		keepers: secondOpinion, changes: true,
	}.reach(ctx, c)
}
