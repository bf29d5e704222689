package members

import (
	"context"
	"net/http"
	"slices"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A disk that makes its keeper the only voter, while the network file names others, may be a copy from before
// they joined. It is not if the key folder or all of those others show that they have not begun to vote.

const awaitsVotePath = "/awaits-vote/1"

// Named returns the keepers that may vote, by what a keeper has outside its data folder.
func Named(self uint64, network *pb.Network, folder keys.Folder) []uint64 {
	if folder.AwaitsCompany(network) {
		return []uint64{self}
	}
	ids := append(setup.IDs(network.GetKeepers()), self)
	slices.Sort(ids)
	return slices.Compact(ids)
}

// trustLoneDisk vouches for this keeper's disk once all the others say that they do not vote yet.
func (g *Group) trustLoneDisk(ctx context.Context) {
	others := protocol.KeepersNotIn(g.Network.GetKeepers(), []*pb.Keeper{{Id: g.ID}})
	for len(others) > 0 && wake.Sleep(ctx, askInterval, nil) {
		status := g.Replica.Status()
		if !status.Recovering {
			return
		}
		if status.Applied < status.Commit || !slices.Equal(status.Members, []uint64{g.ID}) {
			continue
		}
		answers, err := askPeers[wrapperspb.BoolValue](ctx, g, others, awaitsVotePath)
		if err != nil || slices.ContainsFunc(answers, func(awaits *wrapperspb.BoolValue) bool { return !awaits.GetValue() }) {
			continue
		}
		if err := g.Replica.Vouch(ctx, nil); err != nil {
			g.Logger.Warn("cannot trust this keeper's disk", "reason", err)
			continue
		}
		g.Logger.Info("trusting this keeper's disk, as no other keeper votes yet", "others", setup.IDs(others))
		return
	}
}

// serveAwaitsVote says whether this keeper's disk is empty, or has another as the only voter.
func (g *Group) serveAwaitsVote(w http.ResponseWriter, _ *http.Request) {
	status := g.Replica.Status()
	learner := status.Applied >= status.Commit && len(status.Members) == 1 && status.Members[0] != g.ID
	peer.Answer(w, wrapperspb.Bool(status.Disk.Index == 0 || learner), nil)
}
