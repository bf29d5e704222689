package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errOtherFacts = errors.New("two keepers have other facts than it sent")

// secondFacts returns the next facts on which two keepers agree, given some that the keepers in by have sent. It returns no more than those.
// If they are invented, it waits for the true ones. One keeper's word stands only if no other serves.
func (c *Client) secondFacts(ctx context.Context, sent []*pb.Fact, by []uint64) ([]*pb.Fact, error) {
	type message = *pb.StreamFactsResponse
	c = c.unobserved()
	request := &pb.StreamFactsRequest{Cursor: sent[0].GetSeq(), Once: true}
	ask := func(ctx context.Context, keeper *Client) (message, error) {
		for pauses := retry.Doubling(firstPause, time.Second); ; sleep(ctx, pauses.NextBackOff()) {
			next, err := callOne(ctx, keeper, request, 0, func(ctx context.Context, e *endpoint) (message, error) { return nextFacts(ctx, e, request) })
			if err != nil || len(next.GetFacts()) > 0 {
				return &pb.StreamFactsResponse{Facts: asMany(next.GetFacts(), sent)}, err
			}
		}
	}
	first := ruling[message]{answer: &pb.StreamFactsResponse{Facts: sent}, by: by}
	if agreed, settled := secondedByOne(ctx, c, appeal[message]{ask: ask}, first); settled {
		return agreed.GetFacts(), nil
	}
	// A keeper that lacks a fact is silent, so only its status tells it from one that is down.
	agreed, err := secondedByAny(ctx, c, ask, c.noOtherServes)
	return agreed.GetFacts(), err
}

// nextFacts waits for the first facts from a cursor on. A relay gives up after a while, with none.
func nextFacts(ctx context.Context, e *endpoint, request *pb.StreamFactsRequest) (*pb.StreamFactsResponse, error) {
	if e.passesOn() {
		return envelope.Caller(askKeeper).NextFacts(ctx, request)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := recordStreams.StreamFacts(ctx, request)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer cancel() // first, since a keeper of version 5 never ends the stream
	for stream.Receive() {
		if len(stream.Msg().GetFacts()) > 0 {
			return stream.Msg(), nil
		}
	}
	return nil, cmp.Or(stream.Err(), errStreamEnded)
}

func (c *Client) noOtherServes(ctx context.Context, keeper uint64) bool {
	return !slices.ContainsFunc(c.statusesOfOthers(ctx, keeper), Serves) && ctx.Err() == nil
}
