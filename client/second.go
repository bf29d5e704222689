package client

import (
	"context"
	"slices"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
)

// secondWait is how much longer than the first keeper the second may take, before all are asked.
const secondWait = 500 * time.Millisecond

// seconded makes a look-up, and repeats it at one more keeper. If that differs or is late, all keepers are asked until two agree.
// One's word stands only if no other answers, so that settled epochs can be read while only one is up.
func seconded[T proto.Message](ctx context.Context, c *Client, ask func(context.Context, *Client) (T, error)) (T, error) {
	a := appeal[T]{ask: ask, shownAfter: loneWait}
	first := a.rule(ctx, c)
	if first.err != nil || len(first.by) == 0 || c.isAlone() {
		return first.answer, first.err
	}
	asking, cancel := context.WithTimeout(ctx, secondWait+first.took)
	defer cancel()
	others, done := c.without(slices.Concat(c.route.shunnedKeepers(), first.by))
	second := a.hear(asking, others)
	done()
	switch {
	case second.err == nil && proto.Equal(first.answer, asFarAs(first.answer, second.answer)):
		return first.answer, nil
	case second.err == nil && proto.Equal(second.answer, asFarAs(second.answer, first.answer)):
		return second.answer, nil
	case second.err == nil || isKeepersRefusal(second.err) || asking.Err() != nil:
		return secondedByAny(ctx, c, ask)
	}
	c.noteUnconfirmed(first.by[0])
	return first.answer, nil
}

// secondedByAny asks all keepers. One counts as the only one that answers once it has done so twice, so that a slow look-up leaves the others time.
func secondedByAny[T proto.Message](ctx context.Context, c *Client, ask func(context.Context, *Client) (T, error)) (T, error) {
	var answers atomic.Int32
	all := wholeAnswers(func(ctx context.Context, keeper *Client) (T, error) {
		answer, err := ask(ctx, keeper)
		if err == nil {
			answers.Add(1)
		}
		return answer, err
	}, true)
	all.lone = func(_ context.Context, keeper uint64, _ T) bool {
		if answers.Load() < 2 {
			return false
		}
		c.noteUnconfirmed(keeper)
		return true
	}
	patient := *c
	patient.options.Patience = max(c.options.Patience, loneWait+secondWait)
	return all.canvass(ctx, &patient)
}

func (c *Client) noteUnconfirmed(keeper uint64) {
	if c.options.Unconfirmed != nil {
		c.options.Unconfirmed(keeper)
	}
}
