package operator

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// surveyTimeout is how long a keeper has to say which roster it knows.
const surveyTimeout = 3 * time.Second

// Renew gives every keeper a fresh certificate, with or without a quorum. It
// returns the IDs of those that took one, even if others failed.
func (o Operator) Renew(ctx context.Context, authority *pki.Authority) ([]uint64, error) {
	// The survey brings the client's list of keepers up to the newest roster that any of them knows.
	survey := o.Client.Survey(ctx, surveyTimeout)
	keepers := slices.Clone(o.Client.Keepers())
	// A keeper that is leaving stays if the change is undone. One that is down is on its way out, and no failure.
	for _, report := range survey.GetLeaving() {
		if report.GetStatus() != nil {
			keepers = append(keepers, &pb.Keeper{Id: report.GetKeeper(), Address: report.GetAddress()})
		}
	}
	return setup.AskEach(keepers, func(k *pb.Keeper) (uint64, error) {
		keeper := o.Client.At(k.GetId())
		old, err := keeper.GetCertificate(ctx, new(pb.GetCertificateRequest))
		if err != nil {
			return 0, err
		}
		request, err := o.renewal(authority, old, pki.KeeperName(k.GetId()), k.GetAddress())
		if err != nil {
			return 0, err
		}
		_, err = keeper.Renew(ctx, request)
		return k.GetId(), err
	})
}

// RenewRelays is Renew for the relays.
func (o Operator) RenewRelays(ctx context.Context, authority *pki.Authority) ([]uint64, error) {
	return setup.AskEachRelay(o.knownRelays(ctx), func(relay *pb.Relay) (uint64, error) {
		old, err := o.Client.GetRelayCertificate(ctx, relay, new(pb.GetCertificateRequest))
		if err != nil {
			return 0, err
		}
		request, err := o.renewal(authority, old, pki.RelayName(relay.GetId()), relay.GetAddress())
		if err != nil {
			return 0, err
		}
		_, err = o.Client.RenewRelay(ctx, relay, request)
		return relay.GetId(), err
	})
}

// renewal returns the signed request that replaces a certificate with one from the authority.
func (o Operator) renewal(authority *pki.Authority, old *pb.GetCertificateResponse, name, address string) (*pb.RenewRequest, error) {
	hosts, err := setup.Addresses{API: address}.Hosts()
	if err != nil {
		return nil, err
	}
	fresh, err := authority.Renew([]byte(old.GetCertificatePem()), name, hosts)
	if err != nil {
		return nil, err
	}
	signature := o.sign(protocol.RenewalHash(o.Signer.Network, string(fresh)))
	return &pb.RenewRequest{CertificatePem: string(fresh), Signature: signature, Successions: o.Signer.Successions}, nil
}
