package members

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// HoldsShare reports whether the keeper is in a roster, has its share, has destroyed older ones, and has the roster in its network file.
func (g *Group) HoldsShare(roster *pb.Roster) bool {
	return !protocol.LaterRoster(roster, g.adopted.Load()) && protocol.FindKeeper(roster.GetKeepers(), g.ID) != nil
}

// followShares keeps the key folder and the network file in step with the roster.
// By the file, a keeper that starts without a quorum still knows which keys of the operator's are replaced.
func (g *Group) followShares(ctx context.Context) {
	for wait := time.Duration(0); wake.Sleep(ctx, wait, nil); {
		wait = wake.UntilTick(rosterInterval)
		roster := g.Latest.State().Roster
		if !protocol.LaterRoster(roster, g.adopted.Load()) {
			continue
		}
		// Until it is ready, a keeper may be replaying rosters that are long gone.
		if !g.Health.UpToDate() && protocol.FindKeeper(roster.GetKeepers(), g.ID) != nil {
			continue
		}
		err := g.adopt(roster)
		if err != nil {
			g.Logger.Warn("cannot take up the roster", "generation", roster.GetGeneration(), "reason", err)
			wait = askInterval
			continue
		}
		g.adopted.Store(roster)
	}
}

// adopt gets this keeper's share of a roster, and only then destroys the old one.
func (g *Group) adopt(roster *pb.Roster) error {
	member := protocol.FindKeeper(roster.GetKeepers(), g.ID) != nil
	if member {
		if _, err := g.Shares.For(roster); err != nil {
			return g.adviseOnShare(roster, err)
		}
	}
	if !protocol.LaterRoster(roster, g.FirstRoster) {
		return nil
	}
	// The file may be one in which the operator has put the next roster already.
	var unwritten error
	if member && g.OnRoster != nil {
		unwritten = g.OnRoster(g.Latest.State().Ordered())
	}
	// While a lone keeper's file names a second, only the handover for that roster lets it start alone.
	if unwritten != nil && len(roster.GetKeepers()) == 1 {
		return unwritten
	}
	if err := g.Shares.retire(roster); err != nil {
		return errors.Join(unwritten, err)
	}
	g.Logger.Info("took up a roster", "generation", roster.GetGeneration(), "member", member)
	return unwritten
}

// Prepared reports whether this keeper can sign for a waiting roster as soon as it is in force.
func (g *Group) Prepared(next *pb.Roster) bool {
	return g.prepared.Load().GetGeneration() == next.GetGeneration()
}

// prepareShares checks that a waiting roster which lists this keeper gives it a share.
func (g *Group) prepareShares(ctx context.Context) {
	for wait := rosterInterval; wake.Sleep(ctx, wait, nil); {
		wait = rosterInterval
		next := g.Latest.State().Next
		if protocol.FindKeeper(next.GetKeepers(), g.ID) == nil || g.Prepared(next) || !g.Health.UpToDate() {
			continue
		}
		_, err := g.Shares.Keys.OpenHandover(g.Shares.Identity, next, g.Shares.Dealing(next))
		if err != nil {
			g.Logger.Warn("cannot prepare for the next roster", "generation", next.GetGeneration(), "reason", g.adviseOnShare(next, err))
			wait = askInterval
			continue
		}
		g.prepared.Store(next)
	}
}

// adviseOnShare adds the way out to a failure to get a share, if the record has no deals for it.
func (g *Group) adviseOnShare(roster *pb.Roster, failure error) error {
	if g.Shares.Dealing(roster) != nil {
		return failure
	}
	return fmt.Errorf("%w\nthe record has no deals for this roster: copy %s from another keeper's key folder into this one's, or change the keepers again",
		failure, keys.HandoverName(roster))
}

// confirmPieces lets the record drop this keeper's escrows, if it has any and gets its share without them.
func (g *Group) confirmPieces(ctx context.Context) {
	needsEscrows := map[uint64]bool{}
	for wake.Tick(ctx, askInterval, nil) {
		last := g.Latest.State()
		for _, roster := range []*pb.Roster{last.Roster, last.Next} {
			h, generation := keys.HandoverFor(g.ID, roster, g.Shares.Dealing(roster)), roster.GetGeneration()
			if len(h.GetEscrows()) == 0 || needsEscrows[generation] || !g.Health.UpToDate() {
				continue
			}
			h.Escrows = nil
			if _, err := g.Shares.Identity.Open(h); err != nil {
				needsEscrows[generation] = true
				g.Logger.Warn("a faulty keeper has dealt this one a bad piece, so its share comes from an escrow", "generation", generation, "reason", err)
				continue
			}
			g.Submit(&pb.Command{Kind: &pb.Command_Confirmation{Confirmation: &pb.Confirmation{Keeper: g.ID, Generation: generation}}})
		}
	}
}
