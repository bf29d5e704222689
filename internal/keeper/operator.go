package keeper

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/consensus/pki"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// operatorService serves settings, resharing and the renewal of certificates.
type operatorService struct{ *Keeper }

func (s operatorService) GetSettings(ctx context.Context, _ *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	view, err := s.confirmedView(ctx)
	if err != nil {
		return nil, err
	}
	return &pb.GetSettingsResponse{
		Roster: view.Roster(), Epoch: view.Summary(), NextParams: view.NextParams(), TableOrigin: view.Before().GetTableOrigin(),
	}, nil
}

// ListAccounts uses the next account's key as the page token.
func (s operatorService) ListAccounts(
	ctx context.Context, r *pb.ListAccountsRequest,
) (*pb.ListAccountsResponse, error) {
	from, ok := protocol.ParseKey(r.GetPageToken())
	if !ok && r.GetPageToken() != "" {
		return nil, errPageToken
	}
	view, err := s.confirmedView(ctx)
	if err != nil {
		return nil, err
	}
	answer, table := new(pb.ListAccountsResponse), view.Table()
	for row, _ := table.Find(from[:]); row < table.Len(); row++ {
		key := hex.EncodeToString(table.Row(row).ID)
		if len(answer.Accounts) == pageSize(r.GetPageSize()) {
			answer.NextPageToken = key
			break
		}
		answer.Accounts = append(answer.Accounts, view.Account(key))
	}
	return answer, nil
}

// checkProposal returns the roster in force, if the operator has proposed next to follow it.
func (s operatorService) checkProposal(ctx context.Context, next *pb.Roster, signature []byte) (*pb.Roster, error) {
	if err := protocol.CheckSignature(s.config.Network.GetOperatorKey(), protocol.ProposalHash(s.signer.Network, next), signature); err != nil {
		return nil, err
	}
	if err := protocol.CheckKeepers(next.GetKeepers()); err != nil {
		return nil, err
	}
	settings, err := s.GetSettings(ctx, nil)
	if err != nil {
		return nil, err
	}
	if want := settings.GetRoster().GetGeneration() + 1; next.GetGeneration() != want {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the next roster is generation %d, not %d", want, next.GetGeneration())
	}
	return settings.GetRoster(), nil
}

func (s operatorService) Reshare(ctx context.Context, r *pb.ReshareRequest) (*pb.ReshareResponse, error) {
	current, err := s.checkProposal(ctx, r.GetRoster(), r.GetSignature())
	if err != nil {
		return nil, err
	}
	share, err := s.share(current)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "this keeper has no seed share to deal: %v", err)
	}
	deal, err := keys.Ceremony(r.GetRoster(), current.GetCommits()).Reshare(share, rand.Reader)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	return &pb.ReshareResponse{Deal: deal}, nil
}

func (s operatorService) Prepare(ctx context.Context, r *pb.PrepareRequest) (*pb.PrepareResponse, error) {
	next := r.GetHandover().GetRoster()
	if _, err := s.checkProposal(ctx, next, r.GetSignature()); err != nil {
		return nil, err
	}
	share, err := s.identity.Open(r.GetHandover())
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	if err := s.config.Keys.SaveHandover(r.GetHandover()); err != nil {
		return nil, cannotStore(err)
	}
	return &pb.PrepareResponse{Confirmation: beacon.Group{Commits: next.GetCommits()}.Confirm(share)}, nil
}

func (s operatorService) GetCertificate(context.Context, *pb.GetCertificateRequest) (*pb.GetCertificateResponse, error) {
	return &pb.GetCertificateResponse{CertificatePem: string(s.identity.CertPEM())}, nil
}

func (s operatorService) Renew(_ context.Context, r *pb.RenewRequest) (*pb.RenewResponse, error) {
	hash := protocol.RenewalHash(s.signer.Network, r.GetCertificatePem())
	if err := protocol.CheckSignature(s.config.Network.GetOperatorKey(), hash, r.GetSignature()); err != nil {
		return nil, err
	}
	s.sharing.Lock()
	defer s.sharing.Unlock()
	err := s.identity.Renew([]byte(r.GetCertificatePem()), s.config.Keys.SaveCertificate)
	if errors.Is(err, pki.ErrNotRenewal) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	} else if err != nil {
		return nil, cannotStore(err)
	}
	s.log.Info("renewed the certificate", "expires", s.identity.Expires())
	return new(pb.RenewResponse), nil
}

func cannotStore(err error) error {
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper cannot write to its key folder: %v", err)
}
