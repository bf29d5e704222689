package operator

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Under another role, all of a service's order IDs would be free again. So a grant that names none gets the one that its
// service has had, whatever has become of the service's key and rights. journal/roles.md has the reasons.

// chooseRoles gives each grant that names no role the one that its key has, or last had. A new key succeeds those with its first right.
func (o Operator) chooseRoles(ctx context.Context, now *pb.GetSettingsResponse, grants []*pb.Grant) (err error) {
	rules := protocol.RulesOf(now.GetEpoch())
	var last lastGrants
	for _, next := range grants {
		if rules < protocol.Version7 || next.GetRole() != "" || len(next.GetRights()) == 0 {
			continue
		}
		if held := protocol.FindGrant(now.GetGrants(), now.GetPaymentsKey(), next.GetKey()); held != nil {
			keepRole(rules, held, next)
			continue
		}
		if last == nil {
			if last, err = o.readLastGrants(ctx, now); err != nil {
				return fmt.Errorf("the past orders, which show the role of key %x, cannot be read; --role needs none of them: %w", next.GetKey(), err)
			}
		}
		if former := last[string(next.GetKey())]; former != nil {
			keepRole(rules, former, next)
		} else if err := inheritRole(rules, last, next); err != nil {
			return err
		}
	}
	return nil
}

// keepRole gives a grant the role of an earlier one. It names that only if the rights do not.
func keepRole(rules uint32, earlier, next *pb.Grant) {
	if role := protocol.RoleOf(rules, earlier); earlier.GetRole() != "" || role != protocol.RoleOf(rules, next) {
		next.Role = role
	}
}

// inheritRole gives a new key the role of the keys with its first right. A role that is named after no right is the operator's to give.
// So is that of the payouts to a key that may not debit, since its thief could take their IDs.
func inheritRole(rules uint32, last lastGrants, next *pb.Grant) error {
	had, own := map[string]bool{}, protocol.RoleOf(rules, next)
	for _, g := range last {
		role, firstRight := protocol.RoleOf(rules, g), protocol.RoleOf(rules, &pb.Grant{Rights: g.GetRights()})
		if firstRight == own && isNamedAfterARight(role) {
			had[role] = true
		}
	}
	roles := slices.Sorted(maps.Keys(had))
	switch {
	case len(roles) == 0 || len(roles) == 1 && had[own]:
		return nil
	case len(roles) == 1 && !had[protocol.RightName(pb.Right_RIGHT_DEBIT)]:
		next.Role = roles[0]
		return nil
	}
	return fmt.Errorf("keys with the same first right have had the role %s: give --role with that of the key which %x succeeds, or with a new name for a new service",
		strings.Join(roles, " or "), next.GetKey())
}

func isNamedAfterARight(role string) bool {
	for right := range pb.Right_name {
		if protocol.RightName(pb.Right(right)) == role {
			return true
		}
	}
	return false
}

// lastGrants has, by key, the last grant with any right that each key has had.
type lastGrants map[string]*pb.Grant

func (last lastGrants) add(grants []*pb.Grant, paymentsKey []byte) {
	for _, g := range append(slices.Clone(grants), protocol.FindGrant(grants, paymentsKey, paymentsKey)) {
		if len(g.GetRights()) > 0 {
			last[string(g.GetKey())] = g
		}
	}
}

// readLastGrants reads those of this network, and of all that it was founded from.
func (o Operator) readLastGrants(ctx context.Context, now *pb.GetSettingsResponse) (lastGrants, error) {
	notes, err := o.readNotes(ctx, grantNote)
	if err != nil {
		return nil, err
	}
	last := lastGrants{}
	for _, note := range notes {
		last.addNoted(note)
	}
	for summary, err := range o.Client.Orders(ctx, 0, 0) {
		if err != nil {
			return nil, err
		}
		order := summary.GetOrder()
		if slices.Contains(summary.GetLongLists(), "grants") && summary.GetEpoch() < now.GetEpoch().GetNumber() {
			if order, err = o.wholeOrder(ctx, order.GetId()); err != nil {
				return nil, err
			}
		}
		last.add(order.GetGrants(), order.GetPaymentsKey())
	}
	last.add(now.GetGrants(), now.GetPaymentsKey())
	return last, nil
}

// wholeOrder returns the first order under an ID from the log of its settled epoch.
func (o Operator) wholeOrder(ctx context.Context, id string) (*pb.Order, error) {
	now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
	if err != nil {
		return nil, err
	}
	return o.carriedOut(ctx, now.GetOrder())
}
