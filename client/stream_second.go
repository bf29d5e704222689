package client

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

var errOtherFacts = errors.New("two keepers have other facts than it sent")

// factSender is the source of one stream, or of one answer through a relay.
type factSender struct {
	keepers []uint64
	// ahead has the next facts as another keeper gave them, so that one round trip confirms all the messages that came during the last.
	ahead []*pb.Fact
}

// secondNext returns the first of the facts that were sent, or the true one in its place.
func (s *factSender) secondNext(ctx context.Context, c *Client, sent []*pb.Fact) (agreed *pb.Fact, err error) {
	if len(s.ahead) == 0 || !proto.Equal(s.ahead[0], sent[0]) {
		if s.ahead, err = c.secondFacts(ctx, sent, s.keepers); err != nil {
			return nil, err
		}
	}
	agreed, s.ahead = s.ahead[0], s.ahead[1:]
	return agreed, nil
}

// secondFacts returns the next facts, given some that the keepers in by have sent. Two keepers agree on the first, and on any other that by sends too.
// If they are invented, it waits for the true ones. One keeper's word stands only if no other serves.
func (c *Client) secondFacts(ctx context.Context, sent []*pb.Fact, by []uint64) ([]*pb.Fact, error) {
	type message = *pb.StreamFactsResponse
	c = c.unobserved()
	request := &pb.StreamFactsRequest{Cursor: sent[0].GetSeq(), Once: true}
	ask := func(ctx context.Context, keeper *Client) (message, error) {
		for pauses := retry.Doubling(firstPause, time.Second); ; sleep(ctx, pauses.NextBackOff()) {
			next, err := callOne(ctx, keeper, request, 0, func(ctx context.Context, e *endpoint) (message, error) { return nextFacts(ctx, e, request) })
			if err != nil || len(next.GetFacts()) > 0 {
				return &pb.StreamFactsResponse{Facts: next.GetFacts()}, err
			}
		}
	}
	first := ruling[message]{answer: &pb.StreamFactsResponse{Facts: sent}, by: by}
	second := first.answer
	askOne := func(ctx context.Context, keeper *Client) (message, error) {
		answer, err := ask(ctx, keeper)
		if err == nil {
			second = answer
		}
		return answer, err
	}
	if _, settled := secondedByOne(ctx, c, appeal[message]{ask: askOne}, first); settled {
		return second.GetFacts(), nil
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
