package client

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/wire/hedge"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// secondOpinion is how many keepers make an answer more than one faulty keeper's word.
const secondOpinion = 2

// agreement is a question to which several keepers must give the same answer. journal/payouts-on-four-keepers.md has the reasons.
type agreement[T any] struct {
	ask func(context.Context, *Client) (T, error)
	// gist returns the part of an answer that must be the same. All final refusals are alike.
	gist func(T) string
	// keepers is how many must give an answer. A refusal moves nothing, so it takes secondOpinion at most.
	keepers int
	// changes is set if a keeper that has answered may answer otherwise later.
	changes bool
}

// confirm makes a look-up until two keepers give answers with the same gist.
func confirm[R, T any](ctx context.Context, c *Client, lookUp func(*Client, context.Context, R) (T, error), request R, gist func(T) string) (T, error) {
	ask := func(ctx context.Context, keeper *Client) (T, error) { return lookUp(keeper, ctx, request) }
	return agreement[T]{ask: ask, gist: gist, keepers: secondOpinion, changes: true}.reach(ctx, c)
}

// opinion is what one keeper has said. Its gist is empty unless that is an answer.
type opinion[T any] struct {
	keeper uint64
	answer T
	gist   string
	err    error
}

func (o opinion[T]) isFinal() bool { return o.err == nil || isFinalRefusal(o.err) }

func isFinalRefusal(err error) bool {
	reason := pb.ReasonOf(err)
	return reason != pb.Reason_REASON_UNSPECIFIED && reason != pb.Reason_REASON_TOO_EARLY && !Retryable(err)
}

// isAlone reports whether only one keeper can answer the client.
func (c *Client) isAlone() bool { return c.only != 0 || c.named != 0 || len(c.Keepers()) == 1 }

// reach asks every keeper, and returns the first answer or refusal that enough of them give.
func (a agreement[T]) reach(ctx context.Context, c *Client) (none T, _ error) {
	if c.isAlone() {
		return a.ask(ctx, c)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	keepers, opinions := c.Keepers(), make(chan opinion[T])
	a.keepers = min(a.keepers, len(keepers))
	var asking sync.WaitGroup
	for _, k := range keepers {
		asking.Go(func() { a.keepAsking(ctx, c, k.GetId(), opinions) })
	}
	go func() {
		asking.Wait()
		close(opinions)
	}()
	latest := map[uint64]opinion[T]{}
	for o := range opinions {
		latest[o.keeper] = o
		if a.isAgreed(o, latest) {
			return o.answer, o.err
		}
	}
	if ctx.Err() != nil {
		return none, ctx.Err()
	}
	return none, a.tooFew(latest)
}

// keepAsking asks one keeper until ctx ends, or the client's patience does.
func (a agreement[T]) keepAsking(ctx context.Context, c *Client, keeper uint64, opinions chan<- opinion[T]) {
	giveUpAt := time.Now().Add(c.options.Patience)
	for pauses := retry.Doubling(hedge.LeastDelay, time.Second); ; {
		o := opinion[T]{keeper: keeper}
		o.answer, o.err = a.ask(ctx, c.Via(keeper))
		if o.err == nil {
			o.gist = a.gist(o.answer)
		}
		select {
		case opinions <- o:
		case <-ctx.Done():
			return
		}
		if o.err == nil && !a.changes || time.Now().After(giveUpAt) || retry.Wait(ctx, pauses.NextBackOff(), o.err) != nil {
			return
		}
	}
}

func (a agreement[T]) isAgreed(o opinion[T], all map[uint64]opinion[T]) bool {
	alike := 0
	for _, other := range all {
		if other.isFinal() && (other.err == nil) == (o.err == nil) && other.gist == o.gist {
			alike++
		}
	}
	return o.isFinal() && (alike >= a.keepers || o.err != nil && alike >= secondOpinion)
}

// tooFew says what each keeper has said.
func (a agreement[T]) tooFew(all map[uint64]opinion[T]) error {
	var text strings.Builder
	fmt.Fprintf(&text, "%d keepers must give the same answer", a.keepers)
	var gists []string
	for _, keeper := range slices.Sorted(maps.Keys(all)) {
		o := all[keeper]
		if o.err != nil {
			fmt.Fprintf(&text, "\nkeeper %d: %v", keeper, o.err)
			continue
		}
		if !slices.Contains(gists, o.gist) {
			gists = append(gists, o.gist)
		}
		fmt.Fprintf(&text, "\nkeeper %d gives answer %d", keeper, slices.Index(gists, o.gist)+1)
	}
	return &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: text.String()}
}
