package members

import (
	"bytes"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/bounded"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A keeper that has missed several changes may know none of those that still run, and so admits none. They show it the
// handover of their roster. Only most of the keepers together can have dealt that, so a stolen operator's key opens no port.

func (g *Group) showHandover(ctx context.Context, to uint64, roster *pb.Roster) error {
	handover := keys.HandoverFor(to, roster, g.Shares.Dealing(roster))
	if handover == nil {
		var err error
		handover, err = g.Shares.Keys.Handover(roster)
		if err != nil {
			return err
		}
	}
	handover.Roster = roster // the stored one is not signed
	handover.Escrows = nil   // they would not fit an introduction
	message, err := proto.Marshal(handover)
	if err != nil {
		return err
	}
	return g.Peers.Introduce(ctx, to, message)
}

// takeHandover notes a later roster that anybody has shown, if its handover deals the group key to this keeper and others.
// Each deal is signed with the share that it splits, so that holds even if this keeper's piece is bad.
func (g *Group) takeHandover(message []byte) {
	handover := new(pb.Handover)
	if g.Health.UpToDate() || bounded.Small.Unmarshal(message, handover) != nil {
		return
	}
	shown, own := handover.GetRoster(), g.Latest.State().Roster
	if shown.GetGeneration() <= own.GetGeneration() || protocol.FindKeeper(shown.GetKeepers(), g.ID) == nil || protocol.CheckOrderedRoster(g.Network, shown) != nil {
		return
	}
	dealt, err := keys.Ceremony(shown, handover.GetOldCommits()).Group(handover.GetDeals())
	if err != nil || !slices.EqualFunc(dealt.Commits, shown.GetCommits(), bytes.Equal) || !bytes.Equal(dealt.Key(), own.GetCommits()[0]) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if hash := string(protocol.RosterHash(shown)); protocol.LaterRoster(shown, g.shown[hash]) {
		g.shown[hash] = shown
	}
}

// shownRosters returns those that have been noted since the last call.
func (g *Group) shownRosters() (rosters []*pb.Roster) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, roster := range g.shown {
		rosters = append(rosters, roster)
	}
	clear(g.shown)
	return rosters
}
