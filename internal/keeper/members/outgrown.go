package members

import (
	"context"
	"crypto/ed25519"
	"errors"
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

// A lone keeper's whole disk, put back after others have joined, knows nothing of them and would lead a record
// of its own. So each voter shows its roster to any other that is not working, and again whenever their connection breaks.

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
		message, err := proto.Marshal(roster)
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
	g.haltIfOutgrown(i)
	g.takeHandover(i.Message)
}

// haltIfOutgrown halts a keeper that takes itself for the only voter, if a keeper of a later roster says that it votes.
// A lone keeper's disk has every roster that came into force before another voted, so this one's is old.
// If its disk is empty, only its network file is old, by which it would refuse for ever those that could fill it.
func (g *Group) haltIfOutgrown(i peer.Introduction) {
	status, own := g.Replica.Status(), g.Latest.State().Roster
	if !g.TrustsLoneDisk || status.Applied < status.Commit || !slices.Equal(status.Members, []uint64{g.ID}) {
		return
	}
	shown := new(pb.Roster)
	if bounded.Small.Unmarshal(i.Message, shown) != nil || shown.GetGeneration() <= own.GetGeneration() || !protocol.Extends(shown.GetSuccessions(), own.GetSuccessions()) {
		return
	}
	keyOf := func(id uint64) ed25519.PublicKey { return protocol.FindKeeper(shown.GetKeepers(), id).GetKey() }
	if i.CheckSender(keyOf) != nil || protocol.CheckOrderedRoster(g.Network, shown) != nil {
		return
	}
	why, err := ErrOldFile, error(nil)
	if status.Disk.Index > 0 {
		// Its log may have entries of its own under the others' terms, so no leader could mend it.
		why, err = setup.ErrOutgrown, setup.MarkOutgrown(g.Data)
	}
	if err == nil && g.OnRoster != nil && keyOf(g.ID) != nil {
		err = g.OnRoster(shown)
	}
	g.Health.Halt(errors.Join(why, err))
}
