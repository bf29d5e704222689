package client

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/wire/speakers"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// No signature or hash proves a refusal. So a call that takes one keeper's answer still puts its refusal to another.

// appeal is such a call.
type appeal[T any] struct {
	ask func(context.Context, *Client) (T, error)
	// shownAfter is set if an answer proves no more than a refusal does. Then a third keeper decides
	// between two that differ, and one's word stands if no other has spoken in this time.
	shownAfter time.Duration
}

// ruling is the outcome of one try, and who gave it.
type ruling[T any] struct {
	answer T
	date   *pb.AsOf
	err    error
	by     []uint64
	took   time.Duration
}

func (a appeal[T]) hear(ctx context.Context, c *Client) ruling[T] {
	ctx, heard := speakers.With(ctx)
	start := time.Now()
	answer, err := a.ask(ctx, c)
	answer, date := undated(answer)
	return ruling[T]{answer, date, err, heard.Keepers(), time.Since(start)}
}

// decide returns an answer, or a refusal for which two keepers give the same reason.
func (a appeal[T]) decide(ctx context.Context, c *Client) (T, error) {
	r := a.rule(ctx, c)
	return r.answer, r.err
}

func (a appeal[T]) rule(ctx context.Context, c *Client) ruling[T] {
	r := a.hear(ctx, c)
	if isKeepersRefusal(r.err) && len(r.by) > 0 && !c.isAlone() {
		r = a.review(context.WithValue(ctx, urgent{}, nil), c, r)
	}
	for _, keeper := range r.by {
		speakers.Note(ctx, keeper)
	}
	return r
}

func (a appeal[T]) review(ctx context.Context, c *Client, last ruling[T]) ruling[T] {
	shown := a.shownAfter > 0
	if shown {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, a.shownAfter)
		defer cancel()
	}
	heard, reasons := slices.Concat(c.route.shunnedKeepers(), last.by), []pb.Reason{pb.ReasonOf(last.err)}
	for slices.ContainsFunc(c.Keepers(), func(k *pb.Keeper) bool { return !slices.Contains(heard, k.GetId()) }) {
		others, done := c.without(heard)
		next := a.hear(ctx, others)
		done()
		switch spoke := next.err == nil || isKeepersRefusal(next.err); {
		case !spoke && shown:
			return last
		case Retryable(next.err):
			return ruling[T]{err: pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "one keeper says %q, and no other confirms it: %v", last.err, next.err)}
		case !spoke, next.err == nil && !shown, slices.Contains(reasons, pb.ReasonOf(next.err)):
			return next
		}
		last, heard, reasons = next, append(heard, next.by...), append(reasons, pb.ReasonOf(next.err))
	}
	return last
}

// without returns a client whose calls try each keeper but some, once. The connection on which it is done is kept for the next time.
func (c *Client) without(keepers []uint64) (_ *Client, done func()) {
	others := *c
	others.options.Patience = time.Nanosecond
	others.route = &route{cluster: c.cluster, spread: c.route.spread, shunned: keepers}
	home := c.route.current()
	for _, e := range slices.Concat([]*endpoint{home}, c.route.warm(home), c.route.others(home)) {
		if !slices.Contains(keepers, e.keeper()) {
			others.route.move(others.route.current(), e)
			others.route.noteAnswer(e) // so it owes this one no stay
			break
		}
	}
	return &others, func() {
		last := others.route.current()
		if !last.relay {
			last.kept.Do(last.use)
		}
		last.release()
	}
}
