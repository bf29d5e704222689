package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderKeepers puts a proposal on the record, has the keepers reshare for it, and orders the roster with its deals. Before that last step nothing changes.
func (o Operator) orderKeepers(ctx context.Context, now *pb.GetSettingsResponse, keepers []*pb.Keeper) (*pb.Roster, error) {
	current := now.GetRoster()
	if protocol.RulesOf(now.GetEpoch()) < protocol.Version7 {
		return nil, fmt.Errorf("nothing was changed: %w", protocol.ErrNoDealing)
	}
	if err := errors.Join(protocol.CheckChange(current.GetKeepers(), keepers), setup.CheckAddresses(keepers)); err != nil {
		return nil, err
	}
	proposed := &pb.Roster{Generation: protocol.NextGeneration(current, now.GetNextRoster()), Keepers: keepers, Successions: o.Signer.Successions}
	// Offline keys sign the order and the step that keepers take beside it at once.
	proposal, step := &pb.Order{Roster: proto.CloneOf(proposed)}, &pb.Paper{Kind: &pb.Paper_Proposal{Proposal: proposed}}
	if err := o.Sign(ctx, nil, o.paperOf(now, proposal), step); err != nil {
		return nil, err
	}
	if _, err := o.send(ctx, now, proposal); err != nil {
		return nil, err
	}
	dealt, failure := reshare(ctx, current, proposed, proposedKeepers{o.Client, proposal, step.GetSignature()})
	change := &pb.Order{Roster: dealt.roster, Dealing: dealt.dealing}
	if failure == nil {
		failure = o.Sign(ctx, nil, o.paperOf(now, change))
	}
	// Keepers refuse a proposal that another change has overtaken, so the record says what a failure means.
	now, err := o.settings(ctx)
	if err != nil {
		return nil, cmp.Or(failure, err)
	}
	if err := cmp.Or(checkNotOvertaken(now, current, proposed), failure); err != nil {
		return nil, err
	}
	if protocol.NeedsPrepared(change, current, now.GetRecovery()) {
		hash := protocol.PreparedHash(o.Signer.Network, dealt.roster, dealt.dealing)
		change.Prepared, err = beacon.Group{Commits: dealt.roster.GetCommits()}.Combine(hash, dealt.prepared)
		if err != nil {
			return nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "nothing was changed: too few keepers have shown their new shares: %v", err)
		}
	}
	if _, err := o.send(ctx, now, change); err != nil {
		return nil, err
	}
	// This has the client follow a change that is in force. The order stands whether or not it does.
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	_, _ = o.settings(ctx)
	return change.GetRoster(), nil
}

// proposedKeepers makes the calls of a resharing, for a proposal that is on the record.
type proposedKeepers struct {
	client    *client.Client
	proposal  *pb.Order
	signature []byte
}

func (p proposedKeepers) request() *pb.ReshareRequest {
	return &pb.ReshareRequest{Roster: p.proposal.GetRoster(), Signature: p.signature, Proposal: p.proposal}
}

func (p proposedKeepers) deal(ctx context.Context, dealer uint64) ([]byte, error) {
	answer, err := p.client.At(dealer).Reshare(ctx, p.request())
	return answer.GetDeal(), err
}

func (p proposedKeepers) escrow(ctx context.Context, dealer uint64, deal []byte, keeper uint64) ([]byte, error) {
	request := p.request()
	request.Deal, request.Absent = deal, keeper
	answer, err := p.client.At(dealer).Reshare(ctx, request)
	return answer.GetEscrow(), err
}

func (p proposedKeepers) prepare(ctx context.Context, keeper uint64, h *pb.Handover) (*pb.PrepareResponse, error) {
	return p.client.At(keeper).Prepare(ctx, &pb.PrepareRequest{Handover: h, Signature: p.signature})
}

// checkNotOvertaken refuses a proposed roster if another has been ordered, or has come into force, since it was based on one.
func checkNotOvertaken(now *pb.GetSettingsResponse, basis, proposed *pb.Roster) error {
	inForce, next := now.GetRoster(), now.GetNextRoster()
	if inForce.GetGeneration() == basis.GetGeneration() && protocol.NextGeneration(inForce, next) == proposed.GetGeneration() {
		return nil
	}
	return pb.Refuse(pb.Reason_REASON_CONFLICT, "nothing was changed: the keepers have just become %v", setup.IDs(protocol.OrderedRoster(inForce, next).GetKeepers()))
}

// throughAnElection repeats a step for a few seconds while too few keepers take it, since one that is between leaders refuses it.
func throughAnElection(ctx context.Context, step func() error) error {
	const limit, pause = 3 * time.Second, 250 * time.Millisecond
	err := step()
	for end := time.Now().Add(limit); pb.ReasonOf(err) == pb.Reason_REASON_UNAVAILABLE && time.Now().Before(end) && wake.Sleep(ctx, pause, nil); {
		err = step()
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("nothing was changed: %w", ctx.Err())
	}
	return err
}
