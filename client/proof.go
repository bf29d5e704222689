package client

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
)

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
	return assayv1connect.NewProofServiceClient(&http.Client{Transport: c.cluster.transport}, "https://"+e.address, connect.WithReadMaxBytes(maxProofAnswer))
}
