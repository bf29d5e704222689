package client

import (
	"context"
	"errors"
	"iter"

	"kestrelgrid.example/assay/internal/support/paging"
	"kestrelgrid.example/assay/internal/wire/agree"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Books returns the network's totals at the end of an epoch, or so far in the open one, which 0 stands for. Two keepers have given the same.
func (c *Client) Books(ctx context.Context, epoch uint64) (*pb.Books, error) {
	agreed, err := confirm(ctx, c, asking((*Client).ListFigures, &pb.ListFiguresRequest{Epochs: []uint64{epoch}}), need{})
	if err != nil {
		return nil, err
	}
	return agreed.Answer().GetFigures()[0].GetBooks(), nil
}

// Figures returns the figures of each of some epochs.
func (c *Client) Figures(ctx context.Context, epochs []uint64) (figures []*pb.Figures, _ error) {
	for len(figures) < len(epochs) {
		rest := epochs[len(figures):]
		answer, err := c.ListFigures(ctx, &pb.ListFiguresRequest{Epochs: rest[:min(len(rest), protocol.MaxFigures)]})
		if err != nil {
			return nil, err
		}
		figures = append(figures, answer.GetFigures()...)
	}
	return figures, nil
}

// ListFigures returns the figures of the first of some epochs, and at least of one. [Client.Figures] returns all.
func (c *Client) ListFigures(ctx context.Context, r *pb.ListFiguresRequest) (*pb.ListFiguresResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ListFiguresResponse, error) {
		answer, err := e.unary().ListFigures(ctx, dated(ctx, r))
		if n := len(answer.GetFigures()); err == nil && (n == 0 || n > len(r.GetEpochs())) {
			return nil, errors.New("its figures are not those asked for")
		}
		return answer, err
	})
}

// Orders yields the operator's orders that were carried out in epochs first to last, oldest first.
// With last 0 it runs through the open epoch. An error ends it.
func (c *Client) Orders(ctx context.Context, first, last uint64) iter.Seq2[*pb.OrderSummary, error] {
	return paging.Items((*pb.ListOrdersResponse).GetOrders, func(token string) (*pb.ListOrdersResponse, error) {
		return c.ListOrders(ctx, &pb.ListOrdersRequest{FirstEpoch: first, LastEpoch: last, PageSize: pageSize, PageToken: token})
	})
}

// ListOrders returns one page of past orders. [Client.Orders] returns all.
func (c *Client) ListOrders(ctx context.Context, r *pb.ListOrdersRequest) (*pb.ListOrdersResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ListOrdersResponse, error) {
		page, err := e.unary().ListOrders(ctx, dated(ctx, r))
		if err == nil && !agree.Advances(r, page) {
			return nil, errors.New("its page of orders ends before it begins")
		}
		return page, err
	})
}

// SumLines returns one page of what accounts' lines add up to, in at most [protocol.MaxSummedEpochs] settled epochs.
func (c *Client) SumLines(ctx context.Context, r *pb.SumLinesRequest) (*pb.SumLinesResponse, error) {
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.SumLinesResponse, error) {
		return e.unary().SumLines(ctx, r)
	})
}
