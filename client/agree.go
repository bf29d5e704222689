package client

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Every answer that no signature proves is confirmed here. journal/one-confirm.md has the reasons.

const (
	// secondOpinion is how many keepers make an answer more than one faulty keeper's word.
	secondOpinion = 2
	// Keepers are asked one by one until mostInTurn have spoken, or the next takes secondWait longer than the first did. Then all are asked.
	mostInTurn, secondWait = 3, 500 * time.Millisecond
	// loneWait is how long they then have to answer, before those that have count as the only ones that can.
	loneWait = 3 * time.Second
	// crowdWait is added to both for each host of the network, since all hosts ask at the same moments.
	crowdWait = 200 * time.Microsecond
)

func (c *Client) crowdSlack() time.Duration { return time.Duration(c.signed.hosts()) * crowdWait }

// question makes a call with a client, and takes one keeper's word for it. It may run for several keepers at once.
type question[T any] func(context.Context, *Client) (T, error)

// need says whose word an answer takes. The zero value is two keepers' for every field of a look-up. Any refusal takes two.
type need[T any] struct {
	// keepers returns how many of a roster's must give the answer.
	keepers func(roster int) int
	// proven reports whether an answer needs no second keeper.
	proven func(T) bool
	// gist returns the part of an answer that must be the same.
	gist func(T) string
	// alone reports whether to take the word of the only keeper that speaks.
	alone func(context.Context, opinion[T]) bool
	// isPost is set if a keeper that has taken the request will not change its answer. It answers a repeat
	// from its own record, and so carries the request out if the first answer was false.
	isPost bool
	// held is how long a keeper may hold the request.
	held time.Duration
	// twoAtOnce has the second keeper asked beside the first, which saves a round trip.
	twoAtOnce bool
}

func isAny[T any](T) bool { return true }

func anyGist[T any](T) string { return "" }

// confirming marks the context of a question, whose calls are not confirmed again one by one.
type confirming struct{}

// confirm returns the first answer or refusal that has the word that it needs.
// It first asks as any call does, which finds servers that the network file lacks, and has a post logged only once.
func confirm[T any](ctx context.Context, c *Client, ask question[T], n need[T]) (T, error) {
	if c.namesKeeper() {
		return ask(ctx, c)
	}
	ctx = context.WithValue(ctx, confirming{}, true)
	if n.proven == nil {
		c.leaveSilent(ctx)
		ctx = asOf(ctx, latestEntry)
	}
	n.twoAtOnce = n.twoAtOnce && !c.isAlone()
	t := &tally[T]{need: n, client: c, ask: ask}
	var first opinion[T]
	if !c.fileOnly && !t.twoAtOnce {
		first = t.hear(ctx, c)
		if !first.counts() || t.isProven(first) || c.isAlone() { // guard: second-refusal
			return first.give(ctx)
		}
	}
	return t.decide(ctx, first).give(ctx)
}

// asking returns the question that a method of the client asks with a request.
func asking[Q, R any](method func(*Client, context.Context, Q) (R, error), request Q) question[R] {
	return func(ctx context.Context, c *Client) (R, error) { return method(c, ctx, request) }
}

// whoAnswers asks a question, and also returns the keeper that has answered, or 0 if that is not one.
func whoAnswers[T any](ctx context.Context, c *Client, ask question[T]) (_ T, keeper uint64, _ error) {
	listening, heard := speakers.With(ctx)
	answer, err := ask(listening, c)
	if by := heard.Keepers(); len(by) == 1 {
		keeper = by[0]
	}
	return answer, keeper, err
}

// ifReachable is a need's alone for what can be read while only one keeper is up. The caller is warned of such an answer.
func ifReachable[T any](c *Client) func(context.Context, opinion[T]) bool {
	return func(_ context.Context, o opinion[T]) bool {
		if o.err == nil {
			c.noteUnconfirmed(o.keeper)
		}
		return true
	}
}

func (c *Client) noteUnconfirmed(keeper uint64) {
	if c.options.Unconfirmed != nil {
		c.options.Unconfirmed(keeper)
	}
}

// namesKeeper reports whether the caller has chosen the keeper that is to answer.
func (c *Client) namesKeeper() bool { return c.only != 0 || c.named != 0 }

// isAlone reports whether only one keeper can answer the client.
func (c *Client) isAlone() bool { return c.namesKeeper() || len(c.witnesses()) == 1 }

// isKeepersRefusal reports whether a keeper has turned down the request itself.
func isKeepersRefusal(err error) bool {
	return pb.ReasonOf(err) != pb.Reason_REASON_UNSPECIFIED && !Retryable(err)
}

// opinion is what one keeper has said.
type opinion[T any] struct {
	// keeper is 0 if it is not known.
	keeper uint64
	answer T
	err    error
	gist   string
	moving []uint64
	date   *pb.AsOf
	took   time.Duration
	// way is how the keeper was asked, and last is set if it is not asked again so.
	way  *Client
	last bool
}

func (o opinion[T]) counts() bool { return o.err == nil || isKeepersRefusal(o.err) }

// give returns an opinion to the caller, and notes whose it is.
func (o opinion[T]) give(ctx context.Context) (T, error) {
	speakers.Note(ctx, o.keeper)
	return o.answer, o.err
}
