package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/schedule"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// PostClaim makes or raises a claim. If the answer has an acknowledgement, that has been checked, here as in PostOpening and PostBallot.
func (c *Client) PostClaim(ctx context.Context, r *pb.PostClaimRequest) (*pb.PostClaimResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.PostClaimResponse, error) {
		response, err := e.unary().PostClaim(ctx, r)
		if err == nil {
			response.Acknowledgement = c.cluster.proven(&pb.Command{Kind: &pb.Command_Claim{Claim: r.GetClaim()}}, nil, response.GetAcknowledgement())
		}
		return response, err
	})
}

// PostOpening opens a sealed claim.
func (c *Client) PostOpening(ctx context.Context, r *pb.PostOpeningRequest) (*pb.PostOpeningResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.PostOpeningResponse, error) {
		caller := e.unary()
		if c.options.SealOpenings {
			caller = askKeeper
		}
		response, err := caller.PostOpening(ctx, r)
		if err == nil {
			response.Acknowledgement = c.cluster.proven(&pb.Command{Kind: &pb.Command_Opening{Opening: r.GetOpening()}}, nil, response.GetAcknowledgement())
		}
		return response, err
	})
}

// PostGoodbye takes a key out of the weight table when the open epoch settles. Two keepers have given its answer or refusal.
func (c *Client) PostGoodbye(ctx context.Context, r *pb.PostGoodbyeRequest) (*pb.PostGoodbyeResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.PostGoodbye)
}

// postOrder returns one keeper's answer to an order.
func (c *Client) postOrder(ctx context.Context, r *pb.PostOrderRequest) (*pb.PostOrderResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.PostOrderResponse, error) {
		response, err := e.unary().PostOrder(ctx, r)
		if response.GetRepeated() && attemptOf(ctx).isCopy {
			sleep(ctx, schedule.LeastDelay) // it may repeat this very call, whose first answer would say so
		}
		return response, err
	})
}

// GetBriefs returns what a validator needs to check claims.
func (c *Client) GetBriefs(ctx context.Context, r *pb.GetBriefsRequest) (*pb.GetBriefsResponse, error) {
	if c.only == 0 && c.cluster.members.Load().relayed() && r.GetRound() == protocol.SecondRound {
		if none := c.signed.awaitCalls(ctx, r.GetEpoch(), time.Duration(r.GetWaitMs())*time.Millisecond); none {
			return new(pb.GetBriefsResponse), nil
		}
	}
	return call(ctx, c, r, r.GetWaitMs(), func(ctx context.Context, e *endpoint) (*pb.GetBriefsResponse, error) {
		if e.relay {
			return briefsThroughRelay(ctx, r)
		}
		request := r
		if a := attemptOf(ctx); a.wait != heldFor(r.GetWaitMs()) {
			request = proto.CloneOf(r)
			request.WaitMs = a.wait.Milliseconds()
		}
		return e.unary().GetBriefs(ctx, request)
	})
}

// GetProgress says which claims of the open epoch still need votes.
func (c *Client) GetProgress(ctx context.Context, r *pb.GetProgressRequest) (*pb.GetProgressResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetProgressResponse, error) {
		if e.relay {
			return callRelay(ctx, callForUnsigned.GetProgress, r)
		}
		return e.unary().GetProgress(ctx, r)
	})
}

// PostBallot casts votes. The receipt that it returns is for this ballot, has
// a fate for each vote, and is signed by one of the keepers.
func (c *Client) PostBallot(ctx context.Context, r *pb.PostBallotRequest) (*pb.PostBallotResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.PostBallotResponse, error) {
		response, err := e.unary().PostBallot(ctx, r)
		rejectIfFalseBriefs(ctx, r.GetBallot(), response.GetReceipt(), err)
		if err != nil {
			return nil, err
		}
		response.Acknowledgement = c.cluster.proven(&pb.Command{Kind: &pb.Command_Ballot{Ballot: r.GetBallot()}}, response.GetReceipt(), response.GetAcknowledgement())
		return response, c.checkReceipt(r.GetBallot(), response.GetReceipt())
	})
}

func (c *Client) checkReceipt(ballot *pb.Ballot, receipt *pb.Receipt) error {
	network := c.cluster.networkID
	if !bytes.Equal(receipt.GetBallotHash(), protocol.BallotHash(network, ballot)) || len(receipt.GetFates()) != len(ballot.GetVotes())/vote.Size {
		return errors.New("its receipt is for another ballot")
	}
	if err := protocol.CheckReceipt(network, c.Keepers(), receipt); err != nil {
		return fmt.Errorf("its receipt is not valid: %w", err)
	}
	return nil
}
