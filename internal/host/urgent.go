package host

import (
	"context"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/protocol"
)

// bridgeMs is longer than a round trip.
const bridgeMs = 1000

// poll waits for news. For a round trip between two polls no server holds one, so if the challenge may come then, a further poll bridges that.
func (h *Host) poll(ctx context.Context) error {
	v := h.view.Load()
	revision, waitMs := v.epoch.GetRevision(), v.pollMs()
	if waitMs > 0 && v.mayGetChallenge(v.clock.now()+waitMs+bridgeMs) {
		bridge := func() { _ = h.watch(ctx, revision, bridgeMs) } // the next poll reports any failure
		defer time.AfterFunc(millis(waitMs), func() { h.running.Go(bridge) }).Stop()
	}
	return h.watch(ctx, revision, waitMs)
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
