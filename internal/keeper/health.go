package keeper

import (
	"cmp"
	"errors"
	"fmt"

	"kestrelgrid.example/assay/internal/consensus/replica"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// health says why the keeper is not ready, or returns nil. /readyz, GetStatus and the metrics all give this answer.
func (k *Keeper) health() error {
	moment := k.moment()
	if !k.upToDate(moment) {
		return k.unavailable()
	}
	if _, err := k.currentView(); err != nil {
		return err
	}
	// The keeper has a leader, and still the record makes no progress.
	if moment.Waiting != "" {
		return errors.New(moment.Waiting)
	}
	return nil
}

// upToDate reports whether the keeper has a leader, and keeps up with it.
func (k *Keeper) upToDate(moment core.Moment) bool {
	return k.presence.active() && k.keepingUp.active() && moment.Ready() && !moment.Lagging
}

// waiting says what is amiss, if anything. A keeper that has been removed hears nobody, and that is no fault.
func (k *Keeper) waiting(status replica.Status) string {
	if last := k.announced.Load(); last.removed && status.Leader == 0 {
		return fmt.Sprintf("this keeper has been removed; the keepers are now %v", setup.IDs(last.roster.GetKeepers()))
	}
	return status.Waiting
}

// unavailable is the refusal of a keeper that cannot reach a quorum, or keep up with it.
func (k *Keeper) unavailable() error {
	status := k.replica.Status()
	reason := cmp.Or(k.waiting(status), "no quorum has confirmed that this keeper is up to date")
	if status.Leader == 0 && !status.Lagging && !k.announced.Load().removed {
		reason = "this keeper has no quorum: " + reason
	}
	// The longer the trouble has lasted, the less a quick retry is likely to gain.
	retryAfter := min(max(k.presence.endedFor()/2, shortestRetry), longestRetry)
	return &pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE, Message: reason, RetryAfterMs: retryAfter.Milliseconds()}
}
