package operator

import (
	"bytes"
	"cmp"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// SetPaymentsKey lets a key order debits, in place of any other. With no key, none may.
func (o Operator) SetPaymentsKey(ctx context.Context, key []byte) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	_, err = o.give(ctx, now, &pb.Order{PaymentsKey: append([]byte{}, key...)})
	return err
}

// Grant gives each key the terms of a grant, in place of any that it has. Terms with no rights revoke it.
func (o Operator) Grant(ctx context.Context, terms *pb.Grant, keys ...signing.Key) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	order := new(pb.Order)
	for _, key := range keys {
		grant := proto.CloneOf(terms)
		grant.Key = key.Public
		order.Grants = append(order.Grants, grant)
	}
	slices.SortFunc(order.Grants, func(a, b *pb.Grant) int { return bytes.Compare(a.GetKey(), b.GetKey()) })
	_, err = o.give(ctx, now, order, keys...)
	return err
}

// Approve adds an approval to a consent. No keeper sees it yet, so the key's right is checked here.
func (o Operator) Approve(ctx context.Context, consent *pb.Consent) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	if !o.IsOperatorBy(now.GetRoster().GetSuccessions()) {
		if err := protocol.CheckGrant(o.Key().Public, o.grant(now), time.Now().UnixMilli(), pb.Right_RIGHT_APPROVE); err != nil {
			return err
		}
	}
	consent.Approver = o.Key().Public
	return o.Sign(ctx, nil, &pb.Paper{Kind: &pb.Paper_Approval{Approval: consent}})
}

// grant returns that of the key that signs, or nil.
func (o Operator) grant(now *pb.GetSettingsResponse) *pb.Grant {
	return protocol.FindGrant(now.GetGrants(), now.GetPaymentsKey(), o.Key().Public)
}

// HandOver makes next the operator's key, unless it is already, and returns the operator that has it.
func (o Operator) HandOver(ctx context.Context, next signing.Key) (Operator, error) {
	return o.succeed(ctx, next, &pb.Succession{Key: next.Public})
}

// succeed orders the roster in force with one more succession, whose missing signatures it adds.
func (o Operator) succeed(ctx context.Context, next signing.Key, succession *pb.Succession) (Operator, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return Operator{}, err
	}
	successor := o.With(next)
	if !successor.IsOperatorBy(now.GetRoster().GetSuccessions()) {
		roster := proto.CloneOf(now.GetRoster())
		roster.Successions = append(roster.Successions, succession)
		_, refusal := o.give(ctx, now, &pb.Order{Roster: roster}, next)
		// An order that is sent again after it was carried out is refused, as its own key has been replaced.
		if now, err = o.settings(ctx); err != nil {
			return Operator{}, err
		}
		if !successor.IsOperatorBy(now.GetRoster().GetSuccessions()) {
			return Operator{}, cmp.Or(refusal, pb.Refuse(pb.Reason_REASON_CONFLICT, "the new key has been replaced already"))
		}
	}
	successor.Signer.Successions = now.GetRoster().GetSuccessions()
	return successor, nil
}

// AwaitKeepers waits a while for running keepers to store the replacement that made this the operator's key.
// It returns those that have not, and those that do not answer. Without a quorum they may take the old key's word.
func (o Operator) AwaitKeepers(ctx context.Context) (unaware []uint64) {
	const patience, pause = 10 * time.Second, 100 * time.Millisecond
	for deadline := time.Now().Add(patience); ; {
		unaware = nil
		anyRuns := false
		for _, report := range o.Client.Survey(ctx, surveyTimeout).GetKeepers() {
			status := report.GetStatus()
			if !status.GetHoldsShare() || !protocol.Extends(status.GetRoster().GetSuccessions(), o.Signer.Successions) {
				unaware, anyRuns = append(unaware, report.GetKeeper()), anyRuns || status != nil
			}
		}
		if !anyRuns || time.Now().After(deadline) || !wake.Sleep(ctx, pause, nil) {
			return unaware
		}
	}
}
