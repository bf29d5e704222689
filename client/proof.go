package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// ProveOutcome returns a verified proof of a claim's verdict, of any resolution,
// and of its epoch's settlement once that is made. Epoch 0 is the open one.
// Facts hold keys, so for a host given by name the key is a keeper's word.
func (c *Client) ProveOutcome(ctx context.Context, epoch uint64, host string) (*pb.Proof, error) {
	outcome, err := c.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: epoch, Host: host})
	if err != nil {
		return nil, err
	}
	verdict := outcome.GetVerdict()
	if verdict == nil {
		return nil, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the claim of host %q has no verdict yet", host)
	}
	summary, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: verdict.GetEpoch()})
	if err != nil {
		return nil, err
	}
	e, request := summary.GetEpoch(), &pb.GetProofRequest{Facts: []uint64{verdict.GetSeq()}}
	settled := e.GetPhase() == pb.Phase_PHASE_SETTLED
	if settled && verdict.GetOutcome() == pb.Outcome_OUTCOME_UNDECIDED && outcome.GetResolution() == nil {
		// The epoch settled between the two questions.
		if outcome, err = c.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: e.GetNumber(), Host: host}); err != nil {
			return nil, err
		}
	}
	if outcome.GetResolution() != nil {
		request.Facts = append(request.Facts, outcome.GetResolution().GetSeq())
	}
	if settled {
		// Each claim has a verdict and each undecided one a resolution, and the settlement follows.
		request.Facts = append(request.Facts, e.GetFirstFact()+uint64(e.GetCounts().GetClaims())+uint64(e.GetCounts().GetUndecided()))
	}
	response, err := c.GetProof(ctx, request)
	if err != nil {
		return nil, err
	}
	if !isOutcome(proof.Facts(response.GetProof()), epoch, host) {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "a keeper gave facts that are not those of host %q in this epoch", host)
	}
	return response.GetProof(), nil
}

// isOutcome reports whether facts are a verdict on the claim asked for, then only facts of that claim or its settlement.
func isOutcome(facts []*pb.Fact, epoch uint64, host string) bool {
	verdict := facts[0]
	if key, isKey := protocol.ParseKey(host); isKey && !bytes.Equal(key[:], verdict.GetHost()) {
		return false
	}
	return protocol.IsVerdict(verdict.GetOutcome()) && (epoch == 0 || epoch == verdict.GetEpoch()) && !slices.ContainsFunc(facts, func(f *pb.Fact) bool {
		return f.GetEpoch() != verdict.GetEpoch() || f.GetOutcome() != pb.Outcome_OUTCOME_SETTLED && !bytes.Equal(f.GetHost(), verdict.GetHost())
	})
}

// GetProof returns facts with a proof that a majority of keepers signed them.
// It has verified the proof, and that it is of the facts asked for.
func (c *Client) GetProof(ctx context.Context, r *pb.GetProofRequest) (*pb.GetProofResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetProofResponse, error) {
		response, err := c.proofs(e).GetProof(ctx, r)
		if err != nil {
			return nil, err
		}
		if _, err := proof.Verify(c.Network(), response.GetProof()); err != nil {
			return nil, fmt.Errorf("its proof is not valid: %w", err)
		}
		if !slices.EqualFunc(proof.Facts(response.GetProof()), r.GetFacts(), func(f *pb.Fact, seq uint64) bool { return f.GetSeq() == seq }) {
			return nil, errors.New("its proof is of other facts")
		}
		return response, nil
	})
}

// GetHead returns one keeper's signed head, unverified. [proof.Watcher] checks heads.
func (c *Client) GetHead(ctx context.Context, r *pb.GetHeadRequest) (*pb.GetHeadResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetHeadResponse, error) {
		return c.proofs(e).GetHead(ctx, r)
	})
}

// GetPrefix returns what a larger tree holds as its first facts, unverified.
func (c *Client) GetPrefix(ctx context.Context, r *pb.GetPrefixRequest) (*pb.GetPrefixResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.GetPrefixResponse, error) {
		return c.proofs(e).GetPrefix(ctx, r)
	})
}

// maxProofAnswer is several times the largest proof.
const maxProofAnswer = 64 << 10

func (c *Client) proofs(e *endpoint) assayv1connect.ProofServiceClient {
	return assayv1connect.NewProofServiceClient(e, "https://"+e.address, connect.WithReadMaxBytes(maxProofAnswer))
}
