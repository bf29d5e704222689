package members

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/bounded"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The whole machines of one or two keepers, put back after others have joined, have old floors too, and would keep a record
// of their own. So each voter shows its roster to any other that is not working, and again whenever their connection breaks.

// ErrOldFile is why a keeper with an empty disk stops, if its network file is from the time when it was alone.
var ErrOldFile = errors.New("the network file was from before other keepers joined, and is being replaced; " +
	"start again, and they will refill this one")

// showInterval lets a roster be shown several times while a lone keeper listens after its start.
const showInterval = 200 * time.Millisecond

func (g *Group) showRosters(ctx context.Context) {
	var showing sync.WaitGroup
	defer showing.Wait()
	started := map[uint64]bool{}
	for wake.Tick(ctx, showInterval, nil) {
		for _, id := range g.Replica.Status().Members {
			if id != g.ID && !started[id] {
				started[id] = true
				showing.Go(func() { g.showRoster(ctx, id) })
			}
		}
	}
}

func (g *Group) showRoster(ctx context.Context, to uint64) {
	for shownOn := uint64(0); wake.Tick(ctx, showInterval, nil); {
		status, roster, connection := g.Replica.Status(), g.Latest.State().Roster, g.Peers.Connection(to)
		// An empty disk gives the network file's keepers as its members.
		votes := status.Disk.Index > 0 && slices.Contains(status.Members, g.ID)
		// A keeper still counts as working for a second after it has stopped, and may be back by then.
		works := connection != 0 && slices.Contains(status.Working, to)
		if works && connection == shownOn || !votes || !slices.Contains(status.Members, to) || roster.GetGeneration() <= g.FirstRoster.GetGeneration() {
			continue
		}
		shown := roster
		if certified := g.certified.Load(); certified != nil && !protocol.LaterRoster(roster, certified) {
			shown = certified
		}
		message, err := proto.Marshal(shown)
		if err == nil {
			err = g.Peers.Introduce(ctx, to, message)
		}
		if err == nil && !slices.Contains(status.Live, to) {
			err = g.showHandover(ctx, to, roster)
		}
		if shownOn = 0; err == nil && works {
			shownOn = connection
		}
	}
}

// Introduced takes what showRoster sends.
func (g *Group) Introduced(i peer.Introduction) {
	if shown, sender := g.readLaterRoster(i); shown != nil {
		g.haltIfAlone(shown)
		g.noteLaterRoster(sender, shown)
	}
	g.takeHandover(i.Message)
}

// readLaterRoster returns nil unless one of its keepers has shown a roster of the operator's that is later than the one in force here.
func (g *Group) readLaterRoster(i peer.Introduction) (_ *pb.Roster, sender uint64) {
	shown, own := new(pb.Roster), g.Latest.State().Roster
	if bounded.Small.Unmarshal(i.Message, shown) != nil || shown.GetGeneration() <= own.GetGeneration() || !protocol.Extends(shown.GetSuccessions(), own.GetSuccessions()) {
		return nil, 0
	}
	keyOf := func(id uint64) ed25519.PublicKey {
		sender = id
		return protocol.FindKeeper(shown.GetKeepers(), id).GetKey()
	}
	if i.CheckSender(keyOf) != nil || protocol.CheckOrderedRoster(g.Network, shown) != nil {
		return nil, 0
	}
	return shown, sender
}

func (g *Group) noteLaterRoster(sender uint64, shown *pb.Roster) {
	if protocol.CheckRoster(g.Network, shown) != nil {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	g.later[sender] = shown
}

// laterRosters returns the certified ones that this keeper has been shown and has yet to reach, by who showed each.
func (g *Group) laterRosters() map[uint64]*pb.Roster {
	g.mu.Lock()
	defer g.mu.Unlock()
	maps.DeleteFunc(g.later, func(_ uint64, shown *pb.Roster) bool { return g.hasReached(shown) })
	return maps.Clone(g.later)
}

func (g *Group) hasReached(roster *pb.Roster) bool {
	return g.Latest.State().Roster.GetGeneration() >= roster.GetGeneration()
}

// haltIfPassedBy halts a keeper whose record lacks a roster that two others have had in force. A quorum read
// brings a keeper that merely lags all that was committed before it, so what it still lacks is of another history.
func (g *Group) haltIfPassedBy(ctx context.Context) {
	for wake.Tick(ctx, showInterval, nil) {
		shown := slices.Collect(maps.Values(g.laterRosters()))
		if len(shown) < 2 || g.Replica.Barrier(ctx) != nil {
			continue
		}
		lacked := slices.DeleteFunc(shown, g.hasReached)
		if len(lacked) >= 2 {
			g.haltOutgrown(slices.MaxFunc(lacked, func(a, b *pb.Roster) int { return cmp.Compare(a.GetGeneration(), b.GetGeneration()) }))
			return
		}
	}
}

// haltIfAlone halts a keeper that takes itself for the only voter, if a keeper of a later roster says that it votes.
// A lone keeper's disk has every roster that came into force before another voted, so this one's is old.
// If its disk is empty, only its network file is old, by which it would refuse for ever those that could fill it.
func (g *Group) haltIfAlone(shown *pb.Roster) {
	status := g.Replica.Status()
	if g.TrustsLoneDisk && status.Applied >= status.Commit && slices.Equal(status.Members, []uint64{g.ID}) && !g.hasReached(shown) {
		g.haltOutgrown(shown)
	}
}

// haltOutgrown marks a data folder that is not empty, and puts the later roster in the network file.
func (g *Group) haltOutgrown(shown *pb.Roster) {
	why, err := ErrOldFile, error(nil)
	if g.Replica.Status().Disk.Index > 0 {
		// Its log may have entries of its own, so no leader could mend it.
		why, err = setup.ErrOutgrown, setup.MarkOutgrown(g.Data)
	}
	if err == nil && g.OnRoster != nil && protocol.FindKeeper(shown.GetKeepers(), g.ID) != nil {
		err = g.OnRoster(shown)
	}
	g.Health.Halt(errors.Join(why, err))
}
