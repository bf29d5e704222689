package keeper

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/setup"
)

const (
	rosterInterval = 100 * time.Millisecond
	// changeAttempt bounds one try at a change of members, so that a newer roster is noticed.
	changeAttempt = 2 * time.Second
)

// followRoster makes the log's members those of the ledger's roster.
func (k *Keeper) followRoster(ctx context.Context) error {
	for pause(ctx, rosterInterval, nil) {
		// The quorum read keeps a keeper that lags from undoing a change.
		if k.wantedMembers() == nil || k.replica.Barrier(ctx) != nil {
			continue
		}
		if ids := k.wantedMembers(); ids != nil {
			attempt, cancel := context.WithTimeout(ctx, changeAttempt)
			err := k.replica.ChangeMembers(attempt, ids)
			cancel()
			k.log.Info("changing the keepers", "to", ids, "done", err == nil, "waiting", k.replica.Status().Waiting)
		}
	}
	return nil
}

// wantedMembers returns the roster's IDs if the log has others and it falls to
// this keeper, as the first live one that stays, to change that.
func (k *Keeper) wantedMembers() []uint64 {
	roster := k.announced.Load().roster
	ids, status := setup.IDs(roster.GetKeepers()), k.replica.Status()
	if slices.Equal(ids, status.Members) && len(status.Joining) == 0 {
		return nil
	}
	first := slices.IndexFunc(ids, func(id uint64) bool { return slices.Contains(status.Members, id) && slices.Contains(status.Live, id) })
	if first >= 0 && ids[first] != k.ID() {
		return nil
	}
	return ids
}
