// Package admin answers the operator's calls to one keeper: settings, resharing, renewal and vouching.
// The operator's orders go through the log, like other posts.
package admin

import (
	"bytes"
	"context"
	"crypto/rand"
	"slices"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/keeper/health"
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
	// StartID names this start of the keeper.
	StartID []byte
	// VouchForDisk lets the replica trust its disk.
	VouchForDisk func(ctx context.Context, snapshot []byte) error
	// PostOrder returns nil once an order has been carried out, now or earlier.
	PostOrder func(context.Context, *pb.PostOrderRequest) (*pb.PostOrderResponse, error)
	// AwaitCertified waits a moment if the roster has just changed, until clients can follow it.
	AwaitCertified func(context.Context)
}

func (s *Service) GetSettings(ctx context.Context, r *pb.GetSettingsRequest) (*pb.GetSettingsResponse, error) {
	view, err := s.Health.ConfirmedView(ctx)
	if err != nil {
		return nil, err
	}
	s.AwaitCertified(ctx)
	var addressKeys []*pb.AddressKey
	if r.GetWithAddressKeys() {
		addressKeys = view.AddressKeys()
	}
	first, others := view.PastOrders(r.GetOrderId())
	shadow, shadowRows := view.Shadow()
	return &pb.GetSettingsResponse{
		Index: view.Index(), PayoutDelayMs: view.PayoutDelayMs(), AddressKeys: addressKeys, Order: first, OtherOrders: others,
		Roster: view.Roster(), Epoch: view.Summary(), NextParams: view.NextParams(), TableOrigin: view.Before().GetTableOrigin(),
		PaymentsKey: view.PaymentsKey(), NextRoster: view.NextRoster(), Backups: view.Backups(),
		Grants: view.Grants(), Usage: view.Usage(), Recovery: view.Recovery(), ReadyKeepers: view.ReadyKeepers(), NextClasses: view.NextClasses(),
		ResetPeaks: view.ResetPeaks(), Shadow: shadow, ShadowRows: shadowRows,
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
	if protocol.RulesOf(settings.GetEpoch()) < protocol.Version7 {
		return nil, protocol.ErrNoDealing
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

// Prepare stores nothing that gives a share: only the deals in the operator's order count, whoever else repeats this call with others.
func (s *Service) Prepare(ctx context.Context, r *pb.PrepareRequest) (*pb.PrepareResponse, error) {
	h := r.GetHandover()
	next := h.GetRoster()
	proposed := &pb.Roster{Generation: next.GetGeneration(), Keepers: next.GetKeepers(), Successions: next.GetSuccessions()}
	current, err := s.checkProposal(ctx, proposed, r.GetSignature())
	if err != nil {
		return nil, err
	}
	if !slices.EqualFunc(h.GetOldCommits(), current.GetCommits(), bytes.Equal) {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "the deals are not those of the roster in force")
	}
	share, err := s.Identity.Open(h)
	if err != nil {
		return nil, pb.Refuse(pb.Reason_REASON_MALFORMED, "%v", err)
	}
	// This shows a lone keeper, which is the only dealer, that it may still start alone once its network file names a second.
	if len(current.GetKeepers()) == 1 {
		if err := s.Keys.SaveHandover(h); err != nil {
			return nil, serve.CannotStore(err)
		}
	}
	prepared := share.Sign(protocol.PreparedHash(protocol.NetworkID(s.Network), next, keys.DealingOf(h)))
	return &pb.PrepareResponse{Confirmation: beacon.Group{Commits: next.GetCommits()}.Confirm(share), Prepared: prepared}, nil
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
