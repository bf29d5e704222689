package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// ProveOutcome returns a verified proof of a claim's acceptance, verdict and resolution, as far
// as it has them, and of its epoch's settlement once that is made. Epoch 0 is the open one.
// Facts hold keys, so for a host given by name the key is a keeper's word.
func (c *Client) ProveOutcome(ctx context.Context, epoch uint64, host string) (*pb.Proof, error) {
	// Settlement is asked about first, so that a claim of a settled epoch comes with all its facts.
	summary, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
	if err != nil {
		return nil, err
	}
	e, request := summary.GetEpoch(), new(pb.GetProofRequest)
	outcome, err := c.GetVerdict(ctx, &pb.GetVerdictRequest{Epoch: e.GetNumber(), Host: host})
	if err != nil {
		return nil, err
	}
	for _, f := range []*pb.Fact{outcome.GetAcceptance(), outcome.GetVerdict(), outcome.GetResolution()} {
		if f != nil {
			request.Facts = append(request.Facts, f.GetSeq())
		}
	}
	if len(request.GetFacts()) == 0 {
		return nil, pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the claim of host %q has no verdict yet", host)
	}
	if e.GetPhase() == pb.Phase_PHASE_SETTLED {
		next, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: e.GetNumber() + 1})
		if err != nil {
			return nil, err
		}
		// The settlement is an epoch's last fact.
		request.Facts = append(request.Facts, next.GetEpoch().GetFirstFact()-1)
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

// isOutcome reports whether facts are the acceptance or verdict of the claim asked for, then only facts of that claim or its settlement.
func isOutcome(facts []*pb.Fact, epoch uint64, host string) bool {
	first := facts[0]
	if key, isKey := protocol.ParseKey(protocol.CanonicalHost(host)); isKey && !bytes.Equal(key[:], first.GetHost()) {
		return false
	}
	leads := protocol.IsVerdict(first.GetOutcome()) || first.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED
	return leads && (epoch == 0 || epoch == first.GetEpoch()) && !slices.ContainsFunc(facts, func(f *pb.Fact) bool {
		return f.GetEpoch() != first.GetEpoch() || f.GetOutcome() != pb.Outcome_OUTCOME_SETTLED && !bytes.Equal(f.GetHost(), first.GetHost())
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

func (c *Client) proofs(e *endpoint) assayv1connect.ProofServiceClient {
	if e.relay {
		return envelope.Caller(askKeeper)
	}
	return callForUnsigned
}
