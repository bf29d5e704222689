package members

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/wake"
)

const (
	rosterInterval = 100 * time.Millisecond
	// changeAttempt bounds one try at a change of members, so that a newer roster is noticed.
	changeAttempt = 2 * time.Second
)

// followRoster makes the log's members those of the ledger's roster, once those have the proofs.
func (g *Group) followRoster(ctx context.Context) {
	var handedOverTo []uint64
	for wake.Sleep(ctx, rosterInterval, nil) {
		if g.wantedMembers() == nil {
			continue
		}
		// The quorum read keeps a keeper that lags from undoing a change.
		if err := g.Replica.Barrier(ctx); err != nil {
			g.Logger.Debug("cannot change the keepers yet", "reason", err)
			continue
		}
		ids := g.wantedMembers()
		if ids == nil {
			continue
		}
		if slices.Equal(ids, handedOverTo) {
			g.changeMembers(ctx, ids)
			continue
		}
		if err := g.handOverProofs(ctx); err != nil {
			g.Logger.Info("cannot hand the proofs over to the next keepers yet", "to", ids, "reason", err)
			continue
		}
		handedOverTo = ids
	}
}

// handOverProofs returns nil once a majority of the roster has every proof that is not archived here.
func (g *Group) handOverProofs(ctx context.Context) error {
	result := make(chan error, 1)
	g.Proofs.HandOver(func(err error) { result <- err })
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (g *Group) changeMembers(ctx context.Context, ids []uint64) {
	attempt, cancel := context.WithTimeout(ctx, changeAttempt)
	defer cancel()
	switch err := g.Replica.ChangeMembers(attempt, ids); {
	case err == nil:
		g.Logger.Info("changed the keepers", "to", ids)
	case attempt.Err() != nil:
		g.Logger.Info("changing the keepers", "to", ids, "waiting", g.Replica.Status().Waiting)
	default:
		g.Logger.Warn("could not change the keepers", "to", ids, "reason", err)
	}
}

// wantedMembers returns the roster's IDs if the log has others and it falls to
// this keeper, as the first live one that stays, to change that.
func (g *Group) wantedMembers() []uint64 {
	roster := g.Latest.State().Roster
	ids, status := setup.IDs(roster.GetKeepers()), g.Replica.Status()
	if slices.Equal(ids, status.Members) && len(status.Joining) == 0 {
		return nil
	}
	first := slices.IndexFunc(ids, func(id uint64) bool { return slices.Contains(status.Members, id) && slices.Contains(status.Live, id) })
	if first >= 0 && ids[first] != g.ID {
		return nil
	}
	return ids
}
