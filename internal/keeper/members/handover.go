package members

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"time"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	handoverPath = "/handover/1"
	// A keeper that has missed a change of roster asks the others every askInterval, and gives them askTimeout to answer.
	askInterval, askTimeout = time.Second, 3 * time.Second
	// maxHandoverBytes has room for an escrow of every piece among protocol.MaxKeepers, since a faulty keeper can have them all stored.
	maxHandoverBytes = 2 << 20
	// longestTurn lets the largest handover cross a link of 600 kbit/s.
	longestTurn = 8 * askTimeout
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
		err := g.adopt(ctx, roster)
		if err != nil {
			g.Logger.Warn("cannot take up the roster", "generation", roster.GetGeneration(), "reason", err)
			wait = askInterval
			continue
		}
		g.adopted.Store(roster)
	}
}

// adopt gets this keeper's share of a roster, and only then destroys the old one.
func (g *Group) adopt(ctx context.Context, roster *pb.Roster) error {
	member := protocol.FindKeeper(roster.GetKeepers(), g.ID) != nil
	if member {
		if err := g.obtainShare(ctx, roster); err != nil {
			return err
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

// prepareShares gets the handover of a waiting roster that lists this keeper.
func (g *Group) prepareShares(ctx context.Context) {
	for wait := rosterInterval; wake.Sleep(ctx, wait, nil); {
		wait = rosterInterval
		next := g.Latest.State().Next
		if protocol.FindKeeper(next.GetKeepers(), g.ID) == nil || g.Prepared(next) || !g.Health.UpToDate() {
			continue
		}
		_, err := g.Shares.Keys.OpenHandover(g.Shares.Identity, next)
		if err != nil {
			err = g.fetchHandover(ctx, next)
		}
		if err != nil {
			g.Logger.Warn("cannot prepare for the next roster", "generation", next.GetGeneration(), "reason", err)
			wait = askInterval
			continue
		}
		g.prepared.Store(next)
	}
}

// obtainShare turns to the other keepers if this one is new, was down, or has damaged files.
func (g *Group) obtainShare(ctx context.Context, roster *pb.Roster) error {
	_, unreadable := g.Shares.For(roster)
	if unreadable == nil {
		return nil
	}
	if err := g.fetchHandover(ctx, roster); err != nil {
		return errors.Join(unreadable, err)
	}
	_, err := g.Shares.For(roster)
	return err
}

// fetchHandover stores the handover of a roster, from any other keeper whose copy gives this one a share.
func (g *Group) fetchHandover(ctx context.Context, roster *pb.Roster) error {
	var live, silent []uint64
	heard := g.Replica.Status().Live
	for _, id := range setup.IDs(roster.GetKeepers()) {
		switch {
		case id == g.ID:
		case slices.Contains(heard, id):
			live = append(live, id)
		default:
			silent = append(silent, id)
		}
	}
	handover, path := new(pb.Handover), fmt.Sprint(handoverPath, "?generation=", roster.GetGeneration())
	err := askInTurn(ctx, slices.Concat(live, silent), func(ctx context.Context, id uint64) error {
		handover.Reset()
		err := peer.GetUpTo(ctx, g.Peers.Client(), id, path, handover, maxHandoverBytes, bounded.Small)
		if err == nil {
			_, err = g.Shares.Identity.OpenFor(roster, handover)
		}
		return err
	})
	if err != nil {
		return errors.Join(errors.New("this keeper has no seed share, and no other keeper gave it the deals for one"), err)
	}
	trimmed, err := keys.TrimHandover(handover)
	if err != nil {
		return err
	}
	return g.Shares.Keys.ReplaceHandover(trimmed)
}

// askInTurn asks one keeper after another until one succeeds, since large answers that come at once can clog a thin link.
// While any runs out of time, it goes round again with twice as much.
func askInTurn(ctx context.Context, ids []uint64, ask func(context.Context, uint64) error) error {
	if len(ids) == 0 {
		return errors.New("there is no other keeper")
	}
	for limit := askTimeout; ; limit *= 2 {
		var failures error
		timedOut := false
		for _, id := range ids {
			turn, cancel := context.WithTimeout(ctx, limit)
			err := ask(turn, id)
			timedOut = timedOut || turn.Err() != nil
			cancel()
			if err == nil {
				return nil
			}
			failures = errors.Join(failures, fmt.Errorf("keeper %d: %w", id, err))
		}
		if !timedOut || limit >= longestTurn || ctx.Err() != nil {
			return failures
		}
	}
}

func (g *Group) serveHandover(w http.ResponseWriter, r *http.Request) {
	last := g.Latest.State()
	roster := last.Roster
	if r.FormValue("generation") == strconv.FormatUint(last.Next.GetGeneration(), 10) {
		roster = last.Next
	}
	handover, err := g.Shares.Keys.Handover(roster)
	peer.Answer(w, handover, err)
}
