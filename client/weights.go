package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/proof"
	"kestrelgrid.example/assay/proof/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ProveWeight returns a verified proof of the weight that an epoch's settlement left a host with, and the host's row.
// If that is nil, the proof shows that its key has no weight. Epoch 0 is the last settled one.
// Which that is, and the key of a name that no row has, are two keepers' word.
func (c *Client) ProveWeight(ctx context.Context, epoch uint64, host string) (*pb.Proof, *pb.WeightRow, error) {
	epoch, err := c.orLastSettled(ctx, epoch)
	if err != nil {
		return nil, nil, err
	}
	host = protocol.CanonicalHost(host)
	proven, err := c.proveWeight(ctx, &pb.ProveWeightRequest{Epoch: epoch, Host: host})
	if _, isKey := protocol.ParseKey(host); !isKey && pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND {
		if named, accountErr := c.Wary().GetAccount(ctx, &pb.GetAccountRequest{Host: host}); accountErr == nil {
			proven, err = c.proveWeight(ctx, &pb.ProveWeightRequest{Epoch: epoch, Host: hex.EncodeToString(named.GetAccount().GetKey())})
		}
	}
	return proven.GetProof(), weights.OwnRow(proven.GetProof().GetWeight()), err
}

func (c *Client) proveWeight(ctx context.Context, r *pb.ProveWeightRequest) (*pb.ProveWeightResponse, error) {
	key, isKey := protocol.ParseKey(r.GetHost())
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ProveWeightResponse, error) {
		response, err := c.proofs(e).ProveWeight(ctx, r)
		if err != nil {
			return nil, err
		}
		p := response.GetProof().GetWeight()
		row, err := weights.Verify(c.Network(), p)
		switch {
		case err != nil:
			return nil, fmt.Errorf("its proof is not valid: %w", err)
		case p.GetTable().GetHead().GetEpoch() != r.GetEpoch():
			return nil, errors.New("its proof is of another epoch")
		case isKey && !bytes.Equal(p.GetKey(), key[:]), !isKey && (row == nil || row.GetName() != r.GetHost()):
			return nil, errors.New("its proof is of another host")
		}
		return &pb.ProveWeightResponse{Proof: &pb.Proof{Version: proof.Version, Weight: p}}, nil
	})
}

// pagesAtOnce is how many pages of weights are under way at a time.
const pagesAtOnce = 4

// Weights returns a verified proof of all the weights that an epoch's settlement left, and its rows in order of key.
// Epoch 0 is as for [Client.ProveWeight].
func (c *Client) Weights(ctx context.Context, epoch uint64) (*pb.Proof, []*pb.WeightRow, error) {
	epoch, err := c.orLastSettled(ctx, epoch)
	if err != nil {
		return nil, nil, err
	}
	first, err := c.listWeights(ctx, &pb.ListWeightsRequest{Epoch: epoch})
	if err != nil {
		return nil, nil, err
	}
	pages := make([]*pb.WeightPage, weights.Pages(first.GetTable().GetHead()))
	pages[0] = first
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(pagesAtOnce)
	for i := 1; i < len(pages); i++ {
		group.Go(func() (err error) {
			pages[i], err = c.listWeights(ctx, &pb.ListWeightsRequest{Epoch: epoch, Index: uint64(i) * weights.RowsAPage})
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, nil, err
	}
	return &pb.Proof{Version: proof.Version, WeightPages: pages}, weights.Rows(pages), nil
}

func (c *Client) listWeights(ctx context.Context, r *pb.ListWeightsRequest) (*pb.WeightPage, error) {
	answer, err := call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ListWeightsResponse, error) {
		response, err := c.proofs(e).ListWeights(ctx, r)
		if err != nil {
			return nil, err
		}
		page := response.GetPage()
		if err := weights.VerifyPage(c.Network(), page); err != nil {
			return nil, fmt.Errorf("its page is not valid: %w", err)
		}
		if page.GetTable().GetHead().GetEpoch() != r.GetEpoch() || page.GetIndex() != r.GetIndex() {
			return nil, errors.New("its page is not the one asked for")
		}
		return response, nil
	})
	return answer.GetPage(), err
}

// orLastSettled takes no one keeper's word for which epoch was settled last, since the proof of an earlier one would verify too.
func (c *Client) orLastSettled(ctx context.Context, epoch uint64) (uint64, error) {
	if epoch > 0 {
		return epoch, nil
	}
	open, err := c.Wary().GetEpoch(ctx, new(pb.GetEpochRequest))
	return max(open.GetEpoch().GetNumber(), 2) - 1, err
}
