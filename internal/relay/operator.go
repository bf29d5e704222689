package relay

import (
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// operatorService renews the relay's certificate, and refuses the operator's other calls.
type operatorService struct {
	serve.Renewer
	keepersOnly
}

// keepersOnly lies one level deeper than the Renewer, whose methods therefore come first.
type keepersOnly struct {
	api.UnimplementedOperatorServiceHandler
}

func (r *Relay) newOperatorService() operatorService {
	successions := func() []*pb.Succession {
		now := r.state.Load()
		return protocol.Longest(now.roster.GetSuccessions(), now.relays.GetSuccessions())
	}
	return operatorService{Renewer: serve.Renewer{
		Network: r.config.Network, Identity: r.identity.Identity, Save: r.config.Keys.SaveCertificate, Successions: successions, Logger: r.log,
	}}
}
