// Package admin answers the operator's calls to one keeper: settings, resharing, renewal and vouching.
// The operator's orders go through the log, like other posts.
package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"sync"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper/health"
	"kestrelgrid.example/assay/internal/keeper/latest"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/serve"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Service is the AdminService, and the OperatorService but for ListAccounts.
type Service struct {
	serve.Renewer
	Identity *keys.Identity
	Keys     keys.Folder
	Shares   *members.Shares
	Health   *health.Monitor
	Latest   *latest.Record
	// StartID names this start of the keeper.
	StartID []byte
	// VouchForDisk lets the replica trust its disk.
	VouchForDisk func(ctx context.Context, snapshot []byte) error
	// PostOrder returns nil once an order has been carried out, now or earlier.
	PostOrder func(context.Context, *pb.PostOrderRequest) (*pb.PostOrderResponse, error)

	storing sync.Mutex
}

func (s *Service) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return nil, err
	}
	var addressKeys []*pb.AddressKey
	if r.GetWithAddressKeys() {
		addressKeys = view.AddressKeys()
	}
	first, others := view.PastOrders(r.GetOrderId())
	return &pb.GetSettingsResponse{
		Index: view.Index(), PayoutDelayMs: view.PayoutDelayMs(), AddressKeys: addressKeys, Order: first, OtherOrders: others,
		Roster: view.Roster(), Epoch: view.Summary(), NextParams: view.NextParams(), TableOrigin: view.Before().GetTableOrigin(),
		PaymentsKey: view.PaymentsKey(), NextRoster: view.NextRoster(), Backups: view.Backups(),
		Grants: view.Grants(), Usage: view.Usage(), Recovery: view.Recovery(), ReadyKeepers: view.ReadyKeepers(), NextClasses: view.NextClasses(),
		ResetPeaks: view.ResetPeaks(),
	}, nil
}

// checkProposal returns the roster in force, if the operator has proposed next to follow it.
func (s *Service) checkProposal(ctx context.Context, next *pb.Roster, signature []byte) (*pb.Roster, error) {
	if err := s.CheckOperator(ctx, next.GetSuccessions(), protocol.ProposalHash(protocol.NetworkID(s.Network), next), signature); err != nil {
		return nil, err
	}
	settings, err := s.GetSettings(ctx, nil)
	if err != nil {
		return nil, err
	}
	// This keeper may have lagged when it checked the signature.
	if !protocol.Extends(next.GetSuccessions(), settings.GetRoster().GetSuccessions()) {
		return nil, pb.Refuse(pb.Reason_REASON_WRONG_KEY, "the proposal is signed by a key that is no longer the operator's")
	}
	if want := protocol.NextGeneration(settings.GetRoster(), settings.GetNextRoster()); next.GetGeneration() != want {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the next roster is generation %d, not %d", want, next.GetGeneration())
	}
	return settings.GetRoster(), protocol.CheckChange(settings.GetRoster().GetKeepers(), next.GetKeepers())
}

// record returns nil once the record names those to whom this keeper is to deal.
func (s *Service) record(ctx context.Context, r *pb.ReshareRequest) error {
	proposed := r.GetProposal().GetRoster()
	if !protocol.IsProposal(proposed) || !bytes.Equal(protocol.RosterHash(proposed), protocol.RosterHash(r.GetRoster())) {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "shares are dealt only with an order that proposes the same roster")
	}
	_, err := s.PostOrder(ctx, &pb.PostOrderRequest{Order: r.GetProposal()})
	return err
}

func (s *Service) Reshare(ctx context.Context, r *pb.ReshareRequest) (*pb.ReshareResponse, error) {
	current, err := s.checkProposal(ctx, r.GetRoster(), r.GetSignature())
	if err != nil {
		return nil, err
	}
	if err := s.record(ctx, r); err != nil {
		return nil, err
	}
	share, err := s.Shares.For(current)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "this keeper has no seed share to deal: %v", err)
	}
	ceremony := keys.Ceremony(r.GetRoster(), current.GetCommits())
	if len(r.GetComplaint()) > 0 {
		answer, err := ceremony.Answer(share, r.GetComplainant(), r.GetComplaint())
		if err != nil {
			return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
		}
		return &pb.ReshareResponse{Answer: answer}, nil
	}
	if len(r.GetDeal()) > 0 {
		escrow, err := ceremony.Escrow(share, r.GetDeal(), r.GetAbsent())
		if err != nil {
			return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
		}
		return &pb.ReshareResponse{Escrow: escrow}, nil
	}
	deal, err := ceremony.Reshare(share, rand.Reader)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	s.Logger.Warn("dealt its seed share, as the operator proposed",
		"order", r.GetProposal().GetId(), "generation", r.GetRoster().GetGeneration(), "keepers", setup.IDs(r.GetRoster().GetKeepers()))
	return &pb.ReshareResponse{Deal: deal}, nil
}

func (s *Service) Prepare(ctx context.Context, r *pb.PrepareRequest) (*pb.PrepareResponse, error) {
	next := r.GetHandover().GetRoster()
	if _, err := s.checkProposal(ctx, next, r.GetSignature()); err != nil {
		return nil, err
	}
	if h := r.GetHandover(); r.GetWantsComplaint() {
		complaint, err := keys.Ceremony(next, h.GetOldCommits()).Complain(s.Identity.ID(), keys.CeremonyIdentity(s.Identity.Signing), h.GetDeals())
		if err != nil {
			return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
		}
		return &pb.PrepareResponse{Complaint: complaint}, nil
	}
	share, err := s.Identity.Open(r.GetHandover())
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	if err := s.store(r.GetHandover()); err != nil {
		return nil, err
	}
	prepared := share.Sign(protocol.PreparedHash(protocol.NetworkID(s.Network), next))
	return &pb.PrepareResponse{Confirmation: beacon.Group{Commits: next.GetCommits()}.Confirm(share), Prepared: prepared}, nil
}

// store adds a handover's escrows to those that are stored. The operator's signature does not cover them, so none is taken on trust or dropped.
func (s *Service) store(h *pb.Handover) error {
	trimmed, err := keys.TrimHandover(h)
	if err != nil {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	s.storing.Lock()
	defer s.storing.Unlock()
	stored, unreadable := s.Keys.Handover(h.GetRoster())
	if unreadable != nil {
		stored = trimmed
		stored.Escrows = nil
	}
	all, err := keys.Ceremony(stored.GetRoster(), stored.GetOldCommits()).AddEscrows(stored.GetDeals(), stored.GetEscrows(), h.GetEscrows()...)
	if err != nil {
		return pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	if unreadable == nil && len(all) == len(stored.GetEscrows()) {
		return nil
	}
	stored.Escrows = all
	if err := s.Keys.ReplaceHandover(stored); err != nil {
		return serve.CannotStore(err)
	}
	return nil
}

// ConfirmTakeover answers anybody. Its word is of use only to the recovery key, and nothing can make it untrue.
func (s *Service) ConfirmTakeover(ctx context.Context, _ *pb.ConfirmTakeoverRequest) (*pb.ConfirmTakeoverResponse, error) {
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return nil, err
	}
	if !protocol.TakeoverIsDue(view.Recovery(), view.Now()) {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "no takeover is due")
	}
	place := len(view.Roster().GetSuccessions()) + 1
	partial, err := s.Shares.Sign(view.Roster(), protocol.RecoveredHash(protocol.NetworkID(s.Network), place, view.Recovery().GetKey().GetKey()))
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "this keeper has no seed share to sign with: %v", err)
	}
	return &pb.ConfirmTakeoverResponse{Partial: partial}, nil
}
