package operator

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/operator/signing"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// SetPaymentsKey lets a key order debits, and takes that right from all others but the operator's. With no key, none has it.
// It returns the grants that it has narrowed.
func (o Operator) SetPaymentsKey(ctx context.Context, key []byte) ([]*pb.Grant, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	order := &pb.Order{PaymentsKey: append([]byte{}, key...)}
	for _, g := range now.GetGrants() {
		if at := slices.Index(g.GetRights(), pb.Right_RIGHT_DEBIT); at >= 0 && !bytes.Equal(g.GetKey(), key) {
			rights := slices.Delete(slices.Clone(g.GetRights()), at, at+1)
			narrowed := &pb.Grant{Key: g.GetKey(), Rights: rights, Limit: g.GetLimit(), Until: g.GetUntil(), Quota: g.GetQuota(), Role: g.GetRole()}
			keepRole(protocol.RulesOf(now.GetEpoch()), g, narrowed)
			order.Grants = append(order.Grants, narrowed)
		}
	}
	_, err = o.give(ctx, now, order)
	return order.GetGrants(), err
}

// ErrNotByGrant means that a key has a power which no revocation ends.
var ErrNotByGrant = errors.New("it is the operator's key or a recovery key, which only `assay keys replace` or `assay keys recovery` ends")

// ErrNeverGranted means that a revoked key may be mistyped.
var ErrNeverGranted = errors.New("has no grant, and never had; `assay keys list` shows those that have")

// checkRevoked fails if an order revokes a key, and that ends no power.
func (o Operator) checkRevoked(ctx context.Context, before *pb.GetSettingsResponse, order *pb.Order) error {
	var keys []signing.Key
	for _, g := range order.GetGrants() {
		if len(g.GetRights()) == 0 && order.PaymentsKey == nil {
			keys = append(keys, signing.Key{Public: g.GetKey()})
		}
	}
	for _, key := range keys {
		r := before.GetRecovery()
		if o.With(key).IsOperatorBy(before.GetRoster().GetSuccessions()) || bytes.Equal(key.Public, r.GetKey().GetKey()) || bytes.Equal(key.Public, r.GetNext().GetKey()) {
			return fmt.Errorf("the keys have no grant now, but %x keeps its power: %w", key.Public, ErrNotByGrant)
		}
	}
	unknown := withoutRights(keys, before.GetGrants(), before.GetPaymentsKey())
	if len(unknown) == 0 {
		return nil
	}
	allKnown, err := o.hasOrdered(ctx, func(past *pb.Order) bool {
		unknown = withoutRights(unknown, past.GetGrants(), past.GetPaymentsKey())
		return len(unknown) == 0
	})
	if allKnown || err != nil {
		return err
	}
	return fmt.Errorf("key %x %w", unknown[0].Public, ErrNeverGranted)
}

func withoutRights(keys []signing.Key, grants []*pb.Grant, paymentsKey []byte) []signing.Key {
	return slices.DeleteFunc(slices.Clone(keys), func(key signing.Key) bool {
		return len(protocol.FindGrant(grants, paymentsKey, key.Public).GetRights()) > 0
	})
}

// Grant gives each key the terms of a grant, in place of any that it has. Terms with no rights revoke it, and void any on its way.
// It puts the default quota in terms that have none. Without a role, each key gets the one that chooseRoles finds.
func (o Operator) Grant(ctx context.Context, terms *pb.Grant, keys ...signing.Key) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	switch hasQuotas := protocol.RulesOf(now.GetEpoch()) >= protocol.Version6; {
	case !hasQuotas && terms.GetQuota() > 0:
		return errors.New("a grant has a quota of its own only from rules 6; see `assay upgrade`")
	case terms.GetRole() != "" && protocol.RulesOf(now.GetEpoch()) < protocol.Version7:
		return errors.New("a grant has a role only from rules 7; see `assay upgrade`")
	case hasQuotas && len(terms.GetRights()) > 0:
		terms.Quota = cmp.Or(terms.GetQuota(), protocol.DefaultQuota(terms))
	}
	order := new(pb.Order)
	for _, key := range keys {
		grant := proto.CloneOf(terms)
		grant.Key = key.Public
		order.Grants = append(order.Grants, grant)
	}
	if err := o.chooseRoles(ctx, now, order.GetGrants()); err != nil {
		return err
	}
	slices.SortFunc(order.Grants, func(a, b *pb.Grant) int { return bytes.Compare(a.GetKey(), b.GetKey()) })
	if slices.Contains(terms.GetRights(), pb.Right_RIGHT_DEBIT) {
		// SetPaymentsKey cannot name a key whose grant is on its way. It voids the order because that restates the payments key.
		order.PaymentsKey = []byte{}
		if protocol.FindGrant(order.GetGrants(), nil, now.GetPaymentsKey()) == nil {
			order.PaymentsKey = append(order.PaymentsKey, now.GetPaymentsKey()...)
		}
	}
	_, err = o.give(ctx, now, order, keys...)
	return err
}

// Approve adds an approval to a consent. No keeper sees it yet, so the key's right is checked here.
func (o Operator) Approve(ctx context.Context, consent *pb.Consent) error {
	now, err := o.settings(ctx)
	if err != nil {
		return err
	}
	if err := o.checkRights(now, pb.Right_RIGHT_APPROVE); err != nil {
		return err
	}
	consent.Approver = o.Key().Public
	return o.Sign(ctx, nil, &pb.Paper{Kind: &pb.Paper_Approval{Approval: consent}})
}

// checkRights refuses a key that is frozen, or lacks one of some rights.
func (o Operator) checkRights(now *pb.GetSettingsResponse, rights ...pb.Right) error {
	if !o.IsOperatorBy(now.GetRoster().GetSuccessions()) {
		return protocol.CheckGrant(o.Key().Public, o.grant(now), time.Now().UnixMilli(), rights...)
	}
	if now.GetRecovery().GetTakeoverAt() != 0 {
		return pb.Refuse(pb.Reason_REASON_WRONG_KEY, "this key is frozen, as the recovery key takes its place")
	}
	return nil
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
	if successor.IsOperatorBy(now.GetRoster().GetSuccessions()) {
		if err := successor.keep(ctx, now, protocol.OperatorSubject); err != nil {
			return Operator{}, err
		}
	} else {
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

// IsGranted reports whether the keepers say that the key has a grant.
func (o Operator) IsGranted(ctx context.Context) bool {
	now, err := o.settings(ctx)
	return err == nil && o.grant(now) != nil
}
