package client

import (
	"context"
	"encoding/hex"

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

// Instruct dates and signs a host's instruction, and has it carried out once.
func (c *Client) Instruct(ctx context.Context, host protocol.Signer, parts *pb.Instruction) error {
	follows, err := c.lastInstruction(ctx, host)
	if err != nil {
		return err
	}
	for {
		now, err := c.GetSettings(ctx, new(pb.GetSettingsRequest))
		if err != nil {
			return err
		}
		instruction := proto.CloneOf(parts)
		instruction.Epoch, instruction.Follows = now.GetEpoch().GetNumber(), follows
		_, refusal := c.PostInstruction(ctx, &pb.PostInstructionRequest{Instruction: host.Instruction(instruction)})
		// The epoch may have just settled. Every try follows the same instruction, so only one of them can count.
		if pb.ReasonOf(refusal) != pb.Reason_REASON_TOO_LATE {
			return refusal
		}
	}
}

func (c *Client) lastInstruction(ctx context.Context, host protocol.Signer) ([]byte, error) {
	ask := &pb.GetAccountRequest{Host: hex.EncodeToString(host.Public())}
	return agreement[[]byte]{
		ask: func(ctx context.Context, keeper *Client) ([]byte, error) {
			answer, err := keeper.GetAccount(ctx, ask)
			return answer.GetAccount().GetPayee().GetLastInstruction(), err
		},
		gist:    hex.EncodeToString,
		keepers: secondOpinion, changes: true,
	}.reach(ctx, c)
}
