package relay

import (
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/wire/bulletins"
	"kestrelgrid.example/assay/internal/wire/envelope"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// serveBulletins has the relay follow every keeper's signatures, so that no one keeper can hold news back.
func (r *Relay) serveBulletins() {
	board := &bulletins.Board{Network: protocol.NetworkID(r.config.Network), Roster: r.knownRoster}
	r.signers = &bulletins.Signers{Board: board, Token: r.identity.Token, Reach: r.reachSigner}
	followed := func() (*pb.Roster, *pb.RelayList) {
		now := r.state.Load()
		return now.roster, now.relays
	}
	revision := func() (uint64, bool) {
		now := r.state.Load()
		return now.epoch.GetRevision(), now.trouble == ""
	}
	service := &serve.Bulletins{
		Signers: r.signers, Followed: followed, Revision: revision, PresenceHash: envelope.PresenceAtRelay(board.Network, r.ID()),
		WeightOf: func(host []byte) uint64 { return r.state.Load().weightOf(host) },
	}
	service.Register(r.server)
}

func (r *Relay) knownRoster() *pb.Roster { return r.state.Load().knownRoster() }

func (r *Relay) reachSigner(keeper uint64) api.SignerServiceClient {
	u := r.uplinkTo(keeper)
	if u == nil {
		return nil
	}
	return u.signer
}
