package keeper

import (
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/peer"
	"kestrelgrid.example/assay/internal/keeper/evidence"
	"kestrelgrid.example/assay/internal/keeper/signer"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// openBulletins makes the parts that sign each entry, and gather the other keepers' signatures. They use the rest of the keeper only once it runs.
func (k *Keeper) openBulletins() {
	board := &bulletins.Board{Network: k.signer.Network, Roster: k.followedRoster}
	board.Own, board.OnContradiction = k.ID(), k.reportContradiction

	k.bulletins = signer.New(signer.Config{
		ID: k.ID(), Key: k.signer, Board: board,
		View:          func() *ledger.View { return k.core.View() },
		ViewInService: func() (*ledger.View, error) { return k.health.ViewInService() },
		Now:           func() int64 { return k.replica.Now() },
	})
	k.signers = &bulletins.Signers{
		Board: board, Own: k.ID(), SignOwn: k.bulletins.ForKeepers().SignClock,
		Reach: func(keeper uint64) api.SignerServiceClient {
			if k.core.View().Rules() < protocol.Version7 {
				return nil
			}
			return api.NewSignerServiceClient(k.peers.Client(), peer.URL(keeper, ""), envelope.ClientOptions(bulletins.MaxFeedBytes))
		},
	}
}

// reportContradiction halts the keeper if the others have another entry in its log's place. If they only
// make something else of the same entry, a release has a bug, and to halt for that could stop all keepers.
func (k *Keeper) reportContradiction(c bulletins.Contradiction) {
	if c.Others.GetGeneration() < c.Own.GetGeneration() {
		return // an old roster can sign anything, and those who follow it are the ones to stop
	}
	others := []uint64{c.Others.GetSignatures()[0].GetKeeper(), c.Others.GetSignatures()[1].GetKeeper()}
	k.evidence.Add(k.ID(), evidence.Contradicted, func() []byte {
		k.log.Error("two keepers have signed another outcome of an entry than this one", "index", c.Own.GetIndex(), "keepers", others)
		proof, _ := proto.Marshal(&pb.FollowSignerResponse{Bulletins: []*pb.Bulletin{c.Own, c.Others}}) // they hold no text
		return proof
	})
	if c.Own.GetStamp() != c.Others.GetStamp() {
		k.health.Halt(fmt.Errorf("%w: keepers %v have signed another entry %d than this keeper has", engine.ErrForked, others, c.Own.GetIndex()))
	}
}

func (k *Keeper) followedRoster() *pb.Roster { return k.members.Followed() }

// serveBulletins adds the routes for other keepers, for relays and for clients.
func (k *Keeper) serveBulletins(peerMux *http.ServeMux) {
	const maxRequest = 1 << 10
	peerMux.Handle(api.NewSignerServiceHandler(k.bulletins.ForKeepers(), connect.WithReadMaxBytes(maxRequest), connect.WithCompression("gzip", nil, nil)))
	feeds := map[string]*serve.Limits{api.SignerServiceFollowSignerProcedure: {Name: "feeds of bulletins", MaxBody: maxRequest, ExtraBytes: bulletins.MaxFeedBytes, Stream: true}}
	k.server.Handle(api.NewSignerServiceHandler(k.bulletins.ForRelays(k.uplink.CheckListed), k.server.Options(feeds)))
	followed := func() (*pb.Roster, *pb.RelayList) { return k.followedRoster(), k.uplink.RelaysAfter(0) }
	weightOf := func(host []byte) uint64 {
		table := k.core.View().Table()
		if row, found := table.Find(host); found {
			return table.Row(row).Weight
		}
		return 0
	}
	revision := func() (uint64, bool) {
		view, err := k.health.ViewInService()
		if err != nil {
			return 0, false
		}
		return view.Summary().GetRevision(), true
	}
	service := &serve.Bulletins{
		Signers: k.signers, Followed: followed, Revision: revision, PresenceHash: envelope.PresenceAtKeeper(k.signer.Network, k.ID()), WeightOf: weightOf,
	}
	service.Register(k.server)
}
