package operator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"kestrelgrid.example/assay/beacon"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/setup/keys"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderKeepers puts a proposal on the record, has the keepers reshare for it, and orders the roster. Before that last step nothing changes.
func (o Operator) orderKeepers(ctx context.Context, now *pb.GetSettingsResponse, keepers []*pb.Keeper) (*pb.Roster, error) {
	current := now.GetRoster()
	if err := errors.Join(protocol.CheckChange(current.GetKeepers(), keepers), setup.CheckAddresses(keepers)); err != nil {
		return nil, err
	}
	proposal := &pb.Order{Roster: &pb.Roster{Generation: protocol.NextGeneration(current, now.GetNextRoster()), Keepers: keepers}}
	if _, err := o.give(ctx, now, proposal); err != nil {
		return nil, err
	}
	var handover *pb.Handover
	err := throughAnElection(ctx, func() (err error) {
		handover, err = o.collectDeals(ctx, current, proposal)
		return err
	})
	if err != nil {
		return nil, err
	}
	if err := throughAnElection(ctx, func() error { return o.prepare(ctx, current, handover) }); err != nil {
		return nil, err
	}
	if now, err = o.settings(ctx); err != nil {
		return nil, err
	}
	if now.GetRoster().GetGeneration() != current.GetGeneration() {
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "nothing was changed: the keepers have just become %v", setup.IDs(now.GetRoster().GetKeepers()))
	}
	_, err = o.give(ctx, now, &pb.Order{Roster: handover.GetRoster()})
	return handover.GetRoster(), err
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

func (o Operator) collectDeals(ctx context.Context, current *pb.Roster, proposal *pb.Order) (*pb.Handover, error) {
	next := proposal.GetRoster()
	request := &pb.ReshareRequest{Roster: next, Signature: o.sign(protocol.ProposalHash(o.Signer.Network, next)), Proposal: proposal}
	deals, failures := setup.AskEach(current.GetKeepers(), func(k *pb.Keeper) ([]byte, error) {
		answer, err := o.Client.At(k.GetId()).Reshare(ctx, request)
		if err == nil {
			_, err = keys.Ceremony(next, current.GetCommits()).Check(answer.GetDeal())
		}
		return answer.GetDeal(), err
	})
	threshold := len(current.GetCommits())
	if len(deals) < threshold {
		return nil, tooFew("deal their shares", len(deals), threshold, failures)
	}
	return keys.NewHandover(next, current.GetCommits(), deals[:threshold])
}

// prepare returns nil once enough of the keepers that stay have confirmed their new shares to sign without the others.
func (o Operator) prepare(ctx context.Context, current *pb.Roster, handover *pb.Handover) error {
	next := handover.GetRoster()
	staying := protocol.KeepersNotIn(current.GetKeepers(), protocol.KeepersNotIn(current.GetKeepers(), next.GetKeepers()))
	request := &pb.PrepareRequest{Handover: handover, Signature: o.sign(protocol.ProposalHash(o.Signer.Network, next))}
	confirmed, failures := setup.AskEach(staying, func(k *pb.Keeper) (uint64, error) {
		answer, err := o.Client.At(k.GetId()).Prepare(ctx, request)
		if err == nil {
			err = beacon.Group{Commits: next.GetCommits()}.CheckConfirmation(k.GetId(), answer.GetConfirmation())
		}
		return k.GetId(), err
	})
	// A lone keeper is no majority of two.
	if need := min(protocol.Majority(len(next.GetKeepers())), len(staying)); len(confirmed) < need {
		return tooFew("stay and confirm their new shares", len(confirmed), need, failures)
	}
	return nil
}

func tooFew(what string, have, need int, failures error) error {
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "nothing was changed: %d keepers must %s, and %d did\n%v", need, what, have, failures)
}
