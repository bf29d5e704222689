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
	c.leaveSilent(ctx)
	a := appeal[T]{ask: ask, shownAfter: loneWait}
	first := a.rule(asOf(ctx, latestEntry), c)
	if first.err != nil {
		return first.answer, first.err
	}
	if answer, settled := secondedByOne(ctx, c, a, first); settled {
		return answer, nil
	}
	return secondedByAny(ctx, c, ask, func(context.Context, uint64) bool { return true })
}

// secondedByOne reports whether one more keeper settles a look-up, or all others are plainly down.
func secondedByOne[T proto.Message](ctx context.Context, c *Client, a appeal[T], first ruling[T]) (answer T, settled bool) {
	if len(first.by) == 0 || c.isAlone() {
		return first.answer, true
	}
	hear := func(keeper *Client, index uint64, usual time.Duration) (_ ruling[T], late bool) {
		asking, cancel := context.WithTimeout(asOf(ctx, index), secondWait+usual)
		defer cancel()
		return a.hear(asking, keeper), asking.Err() != nil
	}
	others, done := c.without(slices.Concat(c.route.shunnedKeepers(), first.by))
	second, late := hear(others, latestEntry, first.took)
	done()
	if second.err != nil && !isKeepersRefusal(second.err) && !late {
		c.noteUnconfirmed(first.by[0])
		return first.answer, true
	}
	if second.date.GetIndex() < first.date.GetIndex() {
		first, second = second, first
	}
	answer, settled = shared(first, second)
	if settled || first.date == nil || first.date.GetIndex() == second.date.GetIndex() || len(first.by) != 1 {
		return answer, settled
	}
	first, _ = hear(c.Via(first.by[0]), second.date.GetIndex(), first.took)
	return shared(first, second)
}

// shared returns what two keepers have both answered.
func shared[T proto.Message](a, b ruling[T]) (answer T, found bool) {
	switch {
	case a.err != nil || b.err != nil:
		return answer, false
	case proto.Equal(a.answer, b.answer) || isStartOf(a.answer, b.answer):
		return a.answer, true
	}
	return b.answer, isStartOf(b.answer, a.answer)
}

// secondedByAny asks all keepers. One counts as the only one that answers once it has done so twice, so that a slow look-up leaves the others time.
func secondedByAny[T proto.Message](
	ctx context.Context, c *Client, ask func(context.Context, *Client) (T, error), mayStandAlone func(ctx context.Context, keeper uint64) bool,
) (T, error) {
	var answers atomic.Int32
	all := wholeAnswers(func(ctx context.Context, keeper *Client) (T, error) {
		answer, err := ask(ctx, keeper)
		if err == nil {
			answers.Add(1)
		}
		return answer, err
	}, true)
	all.lone = func(ctx context.Context, keeper uint64, _ T) bool {
		if answers.Load() < 2 || !mayStandAlone(ctx, keeper) {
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
