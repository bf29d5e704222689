package client

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/paging"
	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/proof"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Statement yields the changes to a host's funds in epochs first to last, oldest
// first. With last 0 it runs through the open epoch. An error ends it.
func (c *Client) Statement(ctx context.Context, host string, first, last uint64) iter.Seq2[*pb.Line, error] {
	r := &pb.ListStatementRequest{Host: host, FirstEpoch: first, LastEpoch: last, OldestFirst: true, PageSize: pageSize}
	return StatementPages(ctx, r, c.ListStatement)
}

// StatementPages yields the lines of every page from a request's on. An error ends it.
func StatementPages(
	ctx context.Context, first *pb.ListStatementRequest,
	list func(context.Context, *pb.ListStatementRequest) (*pb.ListStatementResponse, error),
) iter.Seq2[*pb.Line, error] {
	var key []byte
	return paging.Items((*pb.ListStatementResponse).GetLines, func(token string) (*pb.ListStatementResponse, error) {
		r := proto.CloneOf(first)
		if token != "" {
			// A name may pass to another key between two pages.
			r.Host, r.PageToken = hex.EncodeToString(key), token
		}
		page, err := list(ctx, r)
		key = page.GetHost()
		return page, err
	})
}

// ListStatement returns one page of a host's statement. [Client.Statement] returns all.
func (c *Client) ListStatement(ctx context.Context, r *pb.ListStatementRequest) (*pb.ListStatementResponse, error) {
	return callUnary(ctx, c, r, envelope.Caller.ListStatement)
}

// ProveLines returns lines under the signature of a majority of keepers.
// It has verified that, and that they are the lines asked for.
func (c *Client) ProveLines(ctx context.Context, r *pb.ProveLinesRequest) (*pb.ProveLinesResponse, error) {
	asked := func(line *pb.Line, index uint32) bool {
		return line.GetEpoch() == r.GetEpoch() && bytes.Equal(line.GetHost(), r.GetHost()) && line.GetIndex() == index
	}
	return call(ctx, c, r, 0, func(ctx context.Context, e *endpoint) (*pb.ProveLinesResponse, error) {
		response, err := c.proofs(e).ProveLines(ctx, r)
		if err != nil {
			return nil, err
		}
		if err := proof.VerifyLines(c.Network(), response.GetStatement()); err != nil {
			return nil, fmt.Errorf("its proof is not valid: %w", err)
		}
		if !slices.EqualFunc(response.GetStatement().GetLines(), r.GetLines(), asked) {
			return nil, errors.New("its proof is of other lines")
		}
		return response, nil
	})
}
