package members

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	rosterInterval = 100 * time.Millisecond
	// changeAttempt bounds one try at a change of members, so that a newer roster is noticed.
	changeAttempt = time.Second
)

// Wanted returns the log's members that follow from the ledger: the roster in force
// votes, and a keeper for which the next roster waits is being filled.
func Wanted(inForce, next *pb.Roster) consensus.Members {
	return consensus.Members{
		Voters:  setup.IDs(inForce.GetKeepers()),
		Joining: setup.IDs(protocol.KeepersNotIn(next.GetKeepers(), inForce.GetKeepers())),
	}
}

// followRoster makes the log's members those that the ledger wants. It falls to the leader, as the one keeper that is known to work.
func (g *Group) followRoster(ctx context.Context) {
	var handedOverTo uint64
	for wake.Tick(ctx, rosterInterval, nil) {
		if status, last := g.Replica.Status(), g.Latest.State(); status.Leader != g.ID || Wanted(last.Roster, last.Next).ReachedIn(status) {
			continue
		}
		// The quorum read keeps a leader that lags from undoing a change.
		if err := g.Replica.Barrier(ctx); err != nil {
			g.Logger.Debug("cannot change the keepers yet", "reason", err)
			continue
		}
		last := g.Latest.State()
		wanted := Wanted(last.Roster, last.Next)
		if generation := last.Roster.GetGeneration(); generation != handedOverTo && !slices.Equal(wanted.Voters, g.Replica.Status().Members) {
			if !g.handOver(ctx, last.Roster) {
				continue
			}
			handedOverTo = generation
		}
		g.changeMembers(ctx, wanted)
	}
}

// handOver reports whether the log's voters may become those of a roster.
func (g *Group) handOver(ctx context.Context, roster *pb.Roster) bool {
	// A lone keeper's whole key is what tells it after a start that nobody else votes, so that must go first.
	if len(g.Replica.Status().Members) == 1 && !g.HoldsShare(roster) {
		return false
	}
	err := g.handOverProofs(ctx)
	if err != nil {
		g.Logger.Info("cannot hand the proofs over to the next keepers yet", "to", setup.IDs(roster.GetKeepers()), "reason", err)
	}
	return err == nil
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

func (g *Group) changeMembers(ctx context.Context, wanted consensus.Members) {
	attempt, cancel := context.WithTimeout(ctx, changeAttempt)
	defer cancel()
	switch err := g.Replica.ChangeMembers(attempt, wanted); {
	case err == nil:
		g.Logger.Info("changed the keepers", "to", wanted.Voters, "joining", wanted.Joining)
	case attempt.Err() != nil:
		g.Logger.Info("changing the keepers", "to", wanted.Voters, "waiting", g.Replica.Status().Waiting)
	default:
		g.Logger.Warn("could not change the keepers", "to", wanted.Voters, "reason", err)
	}
}
