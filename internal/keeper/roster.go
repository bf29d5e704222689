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

// followRoster makes the log's members those of the ledger's roster, once those have the proofs.
func (k *Keeper) followRoster(ctx context.Context) error {
	var handedOverTo []uint64
	for pause(ctx, rosterInterval, nil) {
		if k.wantedMembers() == nil {
			continue
		}
		// The quorum read keeps a keeper that lags from undoing a change.
		if err := k.replica.Barrier(ctx); err != nil {
			k.log.Debug("cannot change the keepers yet", "reason", err)
			continue
		}
		ids := k.wantedMembers()
		if ids == nil {
			continue
		}
		if slices.Equal(ids, handedOverTo) {
			k.changeMembers(ctx, ids)
			continue
		}
		if err := k.handOverProofs(ctx); err != nil {
			k.log.Info("cannot hand the proofs over to the next keepers yet", "to", ids, "reason", err)
			continue
		}
		handedOverTo = ids
	}
	return nil
}

func (k *Keeper) changeMembers(ctx context.Context, ids []uint64) {
	attempt, cancel := context.WithTimeout(ctx, changeAttempt)
	defer cancel()
	switch err := k.replica.ChangeMembers(attempt, ids); {
	case err == nil:
		k.log.Info("changed the keepers", "to", ids)
	case attempt.Err() != nil:
		k.log.Info("changing the keepers", "to", ids, "waiting", k.replica.Status().Waiting)
	default:
		k.log.Warn("could not change the keepers", "to", ids, "reason", err)
	}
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
