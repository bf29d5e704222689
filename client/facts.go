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

const (
	// leastPage is the fewest facts that a sound keeper gives at once, if it has them.
	leastPage = 64
	// pageWait is how long a keeper has to fill a short page. Others are asked meanwhile.
	pageWait = 2 * secondWait
)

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
			from, known := cursor, madeTo.Swap(cursor)
			ask := func(ctx context.Context, keeper *Client) (*pb.StreamFactsResponse, error) {
				facts, err := keeper.awaitPage(ctx, from, min(known, from+leastPage))
				madeTo.Store(max(madeTo.Load(), from+uint64(len(facts))))
				return &pb.StreamFactsResponse{Facts: facts}, err
			}
			next, err := confirmUnless(ctx, c, ask, need{held: envelope.FactsWait, awaitsNews: true, twoAtOnce: true}, waiver[*pb.StreamFactsResponse]{alone: alone})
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

// awaitPage returns one keeper's facts from a cursor on, once they reach dueTo or pageWait has passed since the first.
// Keepers agree only as far as the shorter page goes, so one that gave few facts at once would set the reader's pace.
// But a sound one is often a moment behind another, and must cost the reader no more than that moment.
func (c *Client) awaitPage(ctx context.Context, cursor, dueTo uint64) ([]*pb.Fact, error) {
	facts, keeper, err := c.awaitFacts(ctx, cursor)
	speakers.Note(ctx, keeper)
	if err != nil {
		return nil, err
	}
	filling, stop := context.WithCancel(ctx)
	defer stop()
	defer time.AfterFunc(pageWait, stop).Stop()
	for cursor+uint64(len(facts)) < dueTo && filling.Err() == nil {
		rest, giver, err := c.awaitFacts(filling, cursor+uint64(len(facts)))
		if err == nil && giver == keeper {
			facts = slices.Concat(facts, rest)
		} else {
			<-filling.Done()
		}
	}
	return facts, nil
}

// awaitFacts returns the first facts from a cursor on, as soon as a keeper has any, and that keeper.
func (c *Client) awaitFacts(ctx context.Context, cursor uint64) (_ []*pb.Fact, keeper uint64, _ error) {
	r := &pb.StreamFactsRequest{Cursor: cursor, Once: true}
	for {
		pause := time.After(firstRound)
		next, keeper, err := whoAnswers(ctx, c, func(ctx context.Context, c *Client) (*pb.StreamFactsResponse, error) {
			return callOne(ctx, c, r, envelope.FactsWait.Milliseconds(), func(ctx context.Context, e *endpoint) (*pb.StreamFactsResponse, error) {
				next, err := nextFacts(ctx, e, r)
				return next, cmp.Or(err, checkOrder(next.GetFacts(), r.GetCursor()))
			})
		})
		if err != nil || len(next.GetFacts()) > 0 {
			return next.GetFacts(), keeper, err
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
