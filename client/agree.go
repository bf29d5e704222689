package client

import (
	"context"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/wire/agree"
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

// need says how keepers are asked. The zero value is two keepers' word for a look-up. Any refusal takes two.
type need struct {
	// keepers returns how many of a roster's must give the answer.
	keepers func(roster int) int
	// isPost is set if a keeper that has taken the request will not change its answer. It answers a repeat
	// from its own record, and so carries the request out if the first answer was false.
	isPost bool
	// held is how long a keeper may hold the request.
	held time.Duration
	// awaitsNews is set if the question is repeated until there is something to tell. Its time then says nothing of the keepers' distance.
	awaitsNews bool
	// twoAtOnce has the second keeper asked beside the first, which saves a round trip.
	twoAtOnce bool
	// witnessed is set if the question can have the keeper that it is put to fetch a second one's signed answer.
	witnessed bool
}

// waiver says when one keeper's word will do. With the zero value it never does.
type waiver[T proto.Message] struct {
	// proven reports whether an answer needs no second keeper.
	proven func(T) bool
	// alone reports whether to take the word of the only keeper that speaks, once all have been asked by name.
	alone func(context.Context, opinion[T]) bool
}

// anyAnswer is the waiver for an answer that the question itself has checked, or on which nothing rests.
func anyAnswer[T proto.Message]() waiver[T] { return waiver[T]{proven: func(T) bool { return true }} }

// confirming marks the context of a question, whose calls are not confirmed again one by one.
type confirming struct{}

// confirm returns an answer or refusal that enough keepers have given, in every field.
// So a question that needs only a part of a keeper's answer returns only that part.
func confirm[T proto.Message](ctx context.Context, c *Client, ask question[T], n need) (agree.Confirmed[T], error) {
	o := consult(ctx, c, ask, n, waiver[T]{})
	speakers.Note(ctx, o.keeper)
	return o.confirmed, o.err
}

// confirmUnless is confirm for a caller that takes one keeper's word where a waiver says so.
func confirmUnless[T proto.Message](ctx context.Context, c *Client, ask question[T], n need, w waiver[T]) (T, error) {
	return consult(ctx, c, ask, n, w).give(ctx)
}

// consult first asks as any call does, which finds servers that the network file lacks, and has a post logged only once.
func consult[T proto.Message](ctx context.Context, c *Client, ask question[T], n need, w waiver[T]) opinion[T] {
	if c.namesKeeper() {
		var o opinion[T]
		o.answer, o.keeper, o.err = whoAnswers(ctx, c, ask)
		return o.ofTheOnlyKeeper()
	}
	ctx = context.WithValue(ctx, confirming{}, true)
	if w.proven == nil {
		c.leaveSilent(ctx)
		ctx = asOf(ctx, latestEntry)
	}
	n.twoAtOnce = n.twoAtOnce && !c.isAlone()
	t := &tally[T]{need: n, waiver: w, client: c, ask: ask}
	var first opinion[T]
	if !c.fileOnly && !t.twoAtOnce {
		first = t.hear(ctx, c)
		if !first.counts() || t.isProven(first) { // guard: second-refusal
			return first
		}
		if c.isAlone() {
			return first.ofTheOnlyKeeper()
		}
	}
	return t.decide(ctx, first)
}

// asking returns the question that a method of the client asks with a request.
func asking[Q, R any](method func(*Client, context.Context, Q) (R, error), request Q) question[R] {
	return func(ctx context.Context, c *Client) (R, error) { return method(c, ctx, request) }
}

// keeping returns a question that gives only a part of another's answer.
func keeping[T any](ask question[T], part func(T) T) question[T] {
	return func(ctx context.Context, c *Client) (none T, _ error) {
		answer, err := ask(ctx, c)
		if err != nil {
			return none, err
		}
		return part(answer), nil
	}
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

// ifReachable is a waiver's alone for what can be read while only one keeper is up. The caller is warned of such an answer.
func ifReachable[T proto.Message](c *Client) func(context.Context, opinion[T]) bool {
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
type opinion[T proto.Message] struct {
	// keeper is 0 if it is not known.
	keeper uint64
	answer T
	err    error
	date   *pb.AsOf
	// word is nil unless the opinion counts. confirmed is set only in a call's result, if that is no waiver's.
	word      *agree.Word[T]
	confirmed agree.Confirmed[T]
	took      time.Duration
	// way is how the keeper was asked, and last is set if it is not asked again so.
	way  *Client
	last bool
}

func (o opinion[T]) counts() bool { return o.err == nil || isKeepersRefusal(o.err) }

// sharedAs returns the opinion that enough keepers share.
func sharedAs[T proto.Message](c agree.Confirmed[T]) opinion[T] {
	return opinion[T]{keeper: c.Keeper(), answer: c.Answer(), err: c.Refusal(), confirmed: c}
}

// ofTheOnlyKeeper confirms an opinion where the network has one keeper, or the caller has named one.
func (o opinion[T]) ofTheOnlyKeeper() opinion[T] {
	if o.err == nil {
		o.confirmed, _, _ = agree.Among([]*agree.Word[T]{agree.Said(o.keeper, o.answer, nil)}, []*pb.Keeper{{Id: o.keeper}}, 1)
	}
	return o
}

// give returns an opinion to the caller, and notes whose it is.
func (o opinion[T]) give(ctx context.Context) (T, error) {
	speakers.Note(ctx, o.keeper)
	return o.answer, o.err
}
