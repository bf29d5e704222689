package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/wire/envelope"
	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// leastPage is the fewest facts that a sound keeper gives at once, if it has them.
const leastPage = 64

// Facts yields every acceptance, verdict, resolution and settlement whose seq is
// cursor or more, in order, once each, as they are made. It carries on across keepers
// and outages of any length, so only ctx or a final refusal ends it, with an
// error. Two keepers have given each fact, unless only one serves.
func (c *Client) Facts(ctx context.Context, cursor uint64) iter.Seq2[*pb.Fact, error] {
	return func(yield func(*pb.Fact, error) bool) {
		// A keeper that lacks a fact is silent, so only its status tells it from one that is down.
		alone := func(ctx context.Context, o opinion[*pb.StreamFactsResponse]) bool {
			return !slices.ContainsFunc(c.statusesOfOthers(ctx, o.keeper), Serves) && ctx.Err() == nil && ifReachable[*pb.StreamFactsResponse](c)(ctx, o)
		}
		ctx, stop := context.WithCancel(ctx)
		defer stop()
		c.keepUpBeside(ctx)
		// madeTo is the furthest cursor that any keeper has shown.
		var madeTo atomic.Uint64
		for cursor := cursor; ; {
			request, known := &pb.StreamFactsRequest{Cursor: cursor, Once: true}, madeTo.Swap(cursor)
			ask := func(ctx context.Context, keeper *Client) (*pb.StreamFactsResponse, error) {
				next, err := keeper.awaitFacts(ctx, request)
				end := cursor + uint64(len(next.GetFacts()))
				madeTo.Store(max(madeTo.Load(), end))
				// Keepers agree as far as the shorter page goes. So one that gives few of the facts that are known must let others answer first.
				if err == nil && end < min(known, cursor+leastPage) {
					sleep(ctx, 2*secondWait)
				}
				return next, err
			}
			next, err := confirm(ctx, c, ask, need[*pb.StreamFactsResponse]{alone: alone, held: envelope.FactsWait, twoAtOnce: true})
			if Retryable(err) && c.only == 0 {
				err = Pause(ctx, longestRound, err)
			}
			if err != nil {
				yield(nil, err)
				return
			}
			for _, fact := range next.GetFacts() {
				if cursor++; !yield(fact, nil) {
					return
				}
			}
		}
	}
}

// awaitFacts returns the first facts from a cursor on, as soon as a keeper has any.
func (c *Client) awaitFacts(ctx context.Context, r *pb.StreamFactsRequest) (*pb.StreamFactsResponse, error) {
	for {
		pause := time.After(firstRound)
		next, keeper, err := whoAnswers(ctx, c, func(ctx context.Context, c *Client) (*pb.StreamFactsResponse, error) {
			return callOne(ctx, c, r, envelope.FactsWait.Milliseconds(), func(ctx context.Context, e *endpoint) (*pb.StreamFactsResponse, error) {
				next, err := nextFacts(ctx, e, r)
				return next, cmp.Or(err, checkOrder(next.GetFacts(), r.GetCursor()))
			})
		})
		if err != nil || len(next.GetFacts()) > 0 {
			speakers.Note(ctx, keeper)
			return next, err
		}
		<-pause
	}
}

func checkOrder(facts []*pb.Fact, cursor uint64) error {
	for i, fact := range facts {
		if due := cursor + uint64(i); fact.GetSeq() != due {
			return fmt.Errorf("it sent fact %d in place of %d", fact.GetSeq(), due)
		}
	}
	return nil
}

// nextFacts is one request of awaitFacts. It ends with no facts after a while.
func nextFacts(ctx context.Context, e *endpoint, r *pb.StreamFactsRequest) (*pb.StreamFactsResponse, error) {
	if e.passesOn() {
		return envelope.Caller(askKeeper).NextFacts(ctx, r)
	}
	waiting, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := recordStreams.StreamFacts(waiting, r)
	if err != nil {
		return nil, err
	}
	defer stream.Close()
	defer cancel() // first, or closing would wait for the keeper
	// The first message shows that the keeper serves.
	for stream.Receive() {
		if len(stream.Msg().GetFacts()) > 0 {
			return stream.Msg(), nil
		}
		defer time.AfterFunc(envelope.FactsWait, cancel).Stop()
	}
	if waiting.Err() != nil && ctx.Err() == nil {
		return new(pb.StreamFactsResponse), nil
	}
	return nil, cmp.Or(stream.Err(), errStreamEnded)
}
