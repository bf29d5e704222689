package keeper

import (
	"net/http"

	"connectrpc.com/connect"

	"kestrelgrid.example/assay/internal/consensus/peer"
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
	board := &bulletins.Board{Network: k.signer.Network, Roster: func() *pb.Roster { return k.core.View().OrderedRoster() }}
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

// serveBulletins adds the routes for other keepers, for relays and for clients.
func (k *Keeper) serveBulletins(peerMux *http.ServeMux) {
	const maxRequest = 1 << 10
	peerMux.Handle(api.NewSignerServiceHandler(k.bulletins.ForKeepers(), connect.WithReadMaxBytes(maxRequest), connect.WithCompression("gzip", nil, nil)))
	feeds := map[string]*serve.Limits{api.SignerServiceFollowSignerProcedure: {Name: "feeds of bulletins", MaxBody: maxRequest, ExtraBytes: bulletins.MaxFeedBytes, Stream: true}}
	k.server.Handle(api.NewSignerServiceHandler(k.bulletins.ForRelays(k.uplink.CheckListed), k.server.Options(feeds)))
	followed := func() (*pb.Roster, *pb.RelayList) { return k.core.View().OrderedRoster(), k.uplink.RelaysAfter(0) }
	hasWeight := func(host []byte) bool {
		_, found := k.core.View().Table().Find(host)
		return found
	}
	service := &serve.Bulletins{
		Signers: k.signers, Followed: followed, PresenceHash: envelope.PresenceAtKeeper(k.signer.Network, k.ID()), HasWeight: hasWeight,
	}
	service.Register(k.server)
}
