package customers

import (
	"context"
	"encoding/hex"
	"time"

	"kestrelgrid.example/assay/client"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Pause is the time between two steps.
const Pause = 100 * time.Millisecond

// Play posts a crowd's steps until ctx ends. It drops all errors, since the judge reads from the log what came of each.
func (c *Crowd) Play(ctx context.Context, keepers *client.Client) {
	account := func(key []byte) *pb.Account {
		answer, _ := keepers.GetAccount(ctx, &pb.GetAccountRequest{Host: hex.EncodeToString(key)})
		return answer.GetAccount()
	}
	for client.Pause(ctx, Pause, nil) == nil {
		now, err := keepers.GetSettings(ctx, &pb.GetSettingsRequest{WithAddressKeys: true})
		if err != nil {
			continue
		}
		switch step := c.Next(Record{now.GetEpoch(), now.GetIndex(), now.GetPayoutDelayMs(), len(now.GetAddressKeys()), account}); {
		case step.GetInstruction() != nil:
			_, _ = keepers.PostInstruction(ctx, &pb.PostInstructionRequest{Instruction: step.GetInstruction()})
		case step.GetEnrolment() != nil:
			_, _ = keepers.PostEnrolment(ctx, &pb.PostEnrolmentRequest{Enrolment: step.GetEnrolment()})
		default:
			_, _ = keepers.CarryOut(ctx, &pb.PostOrderRequest{Order: step.GetOrder(), OwnerOrder: step.GetOwnerOrder()})
		}
	}
}
