package operator

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// surveyTimeout is how long a keeper has to say which roster it knows.
const surveyTimeout = 3 * time.Second

// Renew gives every keeper a fresh certificate, with or without a quorum. It
// returns the IDs of those that took one, even if others failed.
func (o Operator) Renew(ctx context.Context, authority *pki.Authority) ([]uint64, error) {
	// The survey brings the client's list of keepers up to the newest roster that any of them knows.
	survey := o.Client.Survey(ctx, surveyTimeout)
	// A keeper that is leaving stays if the change is undone. One that is down is on its way out, and no failure.
	isGone := func(k *pb.Keeper) bool {
		return slices.ContainsFunc(survey.GetLeaving(), func(r *pb.NetworkStatus_Report) bool { return r.GetKeeper() == k.GetId() && r.GetStatus() == nil })
	}
	keepers, at := slices.DeleteFunc(slices.Clone(o.Client.Keepers()), isGone), map[uint64]*client.Client{}
	for _, k := range keepers {
		at[k.GetId()] = o.Client.At(k.GetId())
	}
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	for _, k := range o.Client.ConfirmedLeavers(survey) {
		keepers, at[k.GetId()] = append(keepers, k), o.Client.AtLeaver(ctx, k)
	}
	papers := papersFor(keepers)
	asked, unreached := setup.AskEach(keepers, func(k *pb.Keeper) (*pb.Keeper, error) {
		old, err := at[k.GetId()].GetCertificate(ctx, new(pb.GetCertificateRequest))
		if err != nil {
			return nil, err
		}
		return k, writeRenewal(papers[k.GetId()], authority, old, pki.KeeperName(k.GetId()), k.GetAddress())
	})
	if err := o.signRenewals(ctx, papers); err != nil {
		return nil, err
	}
	renewed, failures := setup.AskEach(asked, func(k *pb.Keeper) (uint64, error) {
		_, err := at[k.GetId()].Renew(ctx, o.renewRequest(papers[k.GetId()]))
		return k.GetId(), err
	})
	for _, report := range survey.GetKeepers() {
		if at[report.GetKeeper()] == nil {
			unreached = errors.Join(unreached, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "keeper %d has yet to join: renew again once it runs", report.GetKeeper()))
		}
	}
	return renewed, errors.Join(unreached, failures)
}

// RenewRelays is Renew for the relays.
func (o Operator) RenewRelays(ctx context.Context, authority *pki.Authority) ([]uint64, error) {
	relays := o.knownRelays(ctx)
	papers := papersFor(relays)
	asked, unreached := setup.AskEachRelay(relays, func(relay *pb.Relay) (*pb.Relay, error) {
		old, err := o.Client.GetRelayCertificate(ctx, relay, new(pb.GetCertificateRequest))
		if err != nil {
			return nil, err
		}
		return relay, writeRenewal(papers[relay.GetId()], authority, old, pki.RelayName(relay.GetId()), relay.GetAddress())
	})
	if err := o.signRenewals(ctx, papers); err != nil {
		return nil, err
	}
	renewed, failures := setup.AskEachRelay(asked, func(relay *pb.Relay) (uint64, error) {
		_, err := o.Client.RenewRelay(ctx, relay, o.renewRequest(papers[relay.GetId()]))
		return relay.GetId(), err
	})
	return renewed, errors.Join(unreached, failures)
}

// papersFor returns an empty paper for each server, by its ID.
func papersFor[S interface{ GetId() uint64 }](servers []S) map[uint64]*pb.Paper {
	papers := map[uint64]*pb.Paper{}
	for _, server := range servers {
		papers[server.GetId()] = new(pb.Paper)
	}
	return papers
}

// writeRenewal puts in a paper the certificate from the authority that is to replace a server's.
func writeRenewal(paper *pb.Paper, authority *pki.Authority, old *pb.GetCertificateResponse, name, address string) error {
	hosts, err := setup.Addresses{API: address}.Hosts()
	if err != nil {
		return err
	}
	fresh, err := authority.Renew([]byte(old.GetCertificatePem()), name, hosts)
	if err == nil {
		paper.Kind = &pb.Paper_Renewal{Renewal: string(fresh)}
	}
	return err
}

// signRenewals has all that were written signed together, so that offline keys get one draft.
func (o Operator) signRenewals(ctx context.Context, papers map[uint64]*pb.Paper) error {
	empty := func(p *pb.Paper) bool { return p.GetKind() == nil }
	return o.Sign(ctx, nil, slices.DeleteFunc(slices.Collect(maps.Values(papers)), empty)...)
}

func (o Operator) renewRequest(signed *pb.Paper) *pb.RenewRequest {
	return &pb.RenewRequest{CertificatePem: signed.GetRenewal(), Signature: signed.GetSignature(), Successions: o.Signer.Successions}
}
