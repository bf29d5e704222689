package host

import (
	"context"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/support/stack"
	"kestrelgrid.example/assay/protocol"
)

// roundTripMs is longer than a round trip, unless something is overloaded.
const roundTripMs = 1000

// poll waits for news.
func (h *Host) poll(ctx context.Context) error {
	v := h.view.Load()
	revision, waitMs := v.epoch.GetRevision(), v.pollMs()
	if h.closesGapAfter(waitMs) {
		return h.pollWithoutGaps(ctx, revision, waitMs)
	}
	return h.timedWatch(ctx, revision, waitMs)
}

// closesGapAfter reports whether the next poll is to be sent when this one's wait is over, ahead of its answer. Otherwise no server
// holds one for a round trip, which delays a challenge. After a late answer the gap stays, so that an overload slows the polls down.
func (h *Host) closesGapAfter(waitMs int64) bool {
	v := h.view.Load()
	return waitMs > 0 && !h.pollWasLate.Load() && v.mayGetChallenge(v.clock.now()+waitMs+roundTripMs)
}

func (h *Host) timedWatch(ctx context.Context, revision uint64, waitMs int64) error {
	start := time.Now()
	err := h.watch(ctx, revision, waitMs)
	h.pollWasLate.Store(time.Since(start) > millis(waitMs+roundTripMs))
	return err
}

// pollWithoutGaps has up to two polls under way, until one brings news or fails, or no gap needs closing.
func (h *Host) pollWithoutGaps(ctx context.Context, revision uint64, waitMs int64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	ended := make(chan error, 1)
	send := func(waitMs int64) (waitIsOver <-chan time.Time) {
		h.running.Go(func() {
			stack.Grow()
			ended <- h.timedWatch(ctx, revision, waitMs)
		})
		return time.After(millis(waitMs))
	}
	for waitIsOver := send(waitMs); h.closesGapAfter(waitMs); {
		select {
		case err := <-ended:
			return err
		case <-waitIsOver:
		}
		waitMs = h.view.Load().pollMs()
		waitIsOver = send(waitMs)
		err := <-ended
		// The poll that is left was made without this answer.
		if v := h.view.Load(); err != nil || v.epoch.GetRevision() != revision || v.disputed || v.pollMs() == 0 {
			return err
		}
	}
	return <-ended
}

// mayGetChallenge reports whether a challenge can be expected by some time.
func (v *view) mayGetChallenge(by int64) bool {
	if v.epoch.GetSeal() != nil {
		return by >= v.epoch.GetDeadline()
	}
	return v.epoch != nil && len(v.epoch.GetChallenge()) == 0 && by >= protocol.NotBefore(v.epoch)
}

// urgently has a poll go to several servers, so that one which hangs cannot hold the challenge back. That also keeps connections
// ready for the closing post. Polls for the seed and during the votes go to one, since servers are busiest then.
func (v *view) urgently(ctx context.Context, waitMs int64) context.Context {
	e, endsAt := v.epoch, v.clock.now()+waitMs
	fromSeal := e.GetSealAt() != 0 && endsAt >= e.GetSealAt()
	pastVotes := e.GetSeal() != nil && endsAt >= e.GetDeadline()
	if waitMs == 0 || e == nil || fromSeal && !pastVotes {
		return ctx
	}
	return client.Urgently(ctx)
}
