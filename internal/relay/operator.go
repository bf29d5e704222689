package relay

import (
	"context"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/serve"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	api "kestrelgrid.example/assay/proto/assay/v1/assayv1connect"
	"kestrelgrid.example/assay/protocol"
)

// operatorService renews the relay's certificate, and refuses the operator's other calls.
type operatorService struct {
	serve.Renewer
	keepersOnly
	keepers *client.Client
}

// keepersOnly lies one level deeper than the Renewer, whose methods therefore come first.
type keepersOnly struct {
	api.UnimplementedOperatorServiceHandler
}

func (r *Relay) newOperatorService() operatorService {
	successions := func() []*pb.Succession {
		now := r.state.Load()
		return protocol.Longest(now.roster.GetSuccessions(), protocol.Longest(now.relays.GetSuccessions(), r.exporter.Successions()))
	}
	return operatorService{keepers: r.exporter, Renewer: serve.Renewer{
		Network: r.config.Network, Identity: r.identity.Identity, Save: r.config.Keys.SaveCertificate, Successions: successions, Logger: r.log,
	}}
}

// Renew first has a quorum confirm the operator's key, since the relay may have missed its replacement or freeze.
// A relay that reaches none serves no host, so its certificate can wait.
func (s operatorService) Renew(ctx context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	// This check keeps strangers from making it ask.
	if err := s.CheckRenewal(ctx, r); err != nil {
		return nil, err
	}
	now, err := s.keepers.GetSettings(ctx, new(pb.GetSettingsRequest))
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no quorum of keepers has confirmed the operator's key to this relay: %v", err)
	}
	if now.GetRecovery().GetTakeoverAt() != 0 {
		return nil, pb.Refuse(pb.Reason_REASON_WRONG_KEY, "the operator's key is frozen; renew this relay once the recovery key has taken over")
	}
	return s.Renewer.Renew(ctx, r)
}
