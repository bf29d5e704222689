package bank

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A grant lets a key give some orders in the operator's name. Where a grant is nil here, the operator has signed.

// Grants returns the grants in ascending order of key, but for that of the payments key.
func (v *View) Grants() []*pb.Grant { return v.grants }

// PaymentsKey returns the key that may debit with no limit, or nothing if there is none.
func (v *View) PaymentsKey() []byte { return v.paymentsKey }

func (v *View) grantOf(key []byte) *pb.Grant {
	return protocol.FindGrant(v.grants, v.paymentsKey, key)
}

// may is for a right that an order needs only in some states.
func may(grant *pb.Grant, right pb.Right) bool {
	return grant == nil || slices.Contains(grant.GetRights(), right)
}

// signersSubjects returns the subjects that void all that a key has signed, when its rights change or its quota runs out.
func (v *View) signersSubjects(grant *pb.Grant) []string {
	switch {
	case grant == nil:
		return []string{protocol.OperatorSubject}
	case bytes.Equal(grant.GetKey(), v.paymentsKey):
		return []string{paymentsSubject, quotaSubject(grant.GetKey())}
	}
	return []string{keySubject(grant.GetKey()), quotaSubject(grant.GetKey())}
}

func checkOrderedGrants(grants []*pb.Grant) error {
	if slices.ContainsFunc(grants, func(g *pb.Grant) bool { return len(g.GetSpent()) > 0 }) {
		return malformed("an order does not say what a key has spent")
	}
	return checkGrantList(grants)
}

func checkGrantList(grants []*pb.Grant) error {
	if len(grants) > protocol.MaxGrants {
		return malformed("a list has at most %d grants, not %d", protocol.MaxGrants, len(grants))
	}
	var last []byte
	for _, g := range grants {
		if CheckKey(g.GetKey()) != nil || bytes.Compare(last, g.GetKey()) >= 0 || g.GetUntil() < 0 {
			return malformed("grants have keys of 32 bytes in ascending order, and no end before 1970")
		}
		if g.GetRole() != "" && protocol.CheckRole(g.GetRole()) != nil {
			return protocol.CheckRole(g.GetRole())
		}
		before := protocol.OperatorsRight
		for _, right := range g.GetRights() {
			if right <= before || pb.Right_name[int32(right)] == "" {
				return malformed("a grant has known rights in ascending order, not %v after %v", right, before)
			}
			before = right
		}
		last = g.GetKey()
	}
	return nil
}

func (v *View) checkGrants(o *pb.Order) error {
	if len(o.GetGrants()) > 0 && len(v.grantsAfter(o)) > protocol.MaxGrants {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "at most %d keys can have a grant; revoke some", protocol.MaxGrants)
	}
	return nil
}

// grantsAfter returns a new list, since Views share the old one.
func (v *View) grantsAfter(o *pb.Order) []*pb.Grant {
	grants := slices.DeleteFunc(slices.Clone(v.grants), func(g *pb.Grant) bool {
		return protocol.FindGrant(o.GetGrants(), o.GetPaymentsKey(), g.GetKey()) != nil
	})
	for _, g := range o.GetGrants() {
		if len(g.GetRights()) > 0 {
			spent := cmp.Or(protocol.FindGrant(v.formerGrants, nil, g.GetKey()), v.grantOf(g.GetKey())).GetSpent()
			grants = append(grants, &pb.Grant{Key: g.GetKey(), Rights: g.GetRights(), Limit: g.GetLimit(), Until: g.GetUntil(), Spent: spent, Quota: g.GetQuota(), Role: g.GetRole()})
		}
	}
	slices.SortFunc(grants, grantsByKey)
	return grants
}

func grantsByKey(a, b *pb.Grant) int { return bytes.Compare(a.GetKey(), b.GetKey()) }

// replaceGrants keeps the spending of each key that loses its grant, since a limit is the key's and outlasts a revocation.
func (w *Writer) replaceGrants(next []*pb.Grant) {
	if w.hasRules6() {
		w.formerGrants = FormerGrants(slices.Concat(w.grants, w.formerGrants), next)
	}
	w.grants = next
}

// FormerGrants returns the spending of those keys that have no next grant, in ascending order of key.
func FormerGrants(last, next []*pb.Grant) (former []*pb.Grant) {
	for _, g := range last {
		if len(g.GetSpent()) > 0 && protocol.FindGrant(next, nil, g.GetKey()) == nil {
			former = append(former, &pb.Grant{Key: g.GetKey(), Spent: g.GetSpent()})
		}
	}
	slices.SortFunc(former, grantsByKey)
	return former
}

// lastingFormerGrants returns those whose spending still counts.
func (v *View) lastingFormerGrants() []*pb.Grant {
	return slices.DeleteFunc(slices.Clone(v.formerGrants), func(g *pb.Grant) bool { return protocol.Spent(g, v.Now) == 0 })
}

// setGrants leaves each key with one grant at most.
func (w *Writer) setGrants(o *pb.Order) {
	w.replaceGrants(w.grantsAfter(o))
	if o.PaymentsKey != nil {
		w.paymentsKey = o.GetPaymentsKey()
	}
	if protocol.FindGrant(o.GetGrants(), nil, w.paymentsKey) != nil {
		w.paymentsKey = nil
	}
}

func (v *View) checkLimit(grant *pb.Grant, o *pb.Order, short []uint32) error {
	amount := protocol.Moved(o, short)
	if grant != nil && !protocol.WithinLimit(grant, v.Now, amount) { // guard: grant-limit
		return pb.Refuse(pb.Reason_REASON_LIMIT, "key %x may move %d a day and has moved %d, so it cannot move %d more",
			grant.GetKey(), grant.GetLimit(), protocol.Spent(grant, v.Now), amount)
	}
	return nil
}

// spend counts an order against its grant's limit.
func (w *Writer) spend(grant *pb.Grant, o *pb.Order, short []uint32) {
	at, amount := slices.Index(w.grants, grant), protocol.Moved(o, short)
	if at < 0 || amount == 0 {
		return
	}
	after := proto.CloneOf(grant)
	after.Spent = protocol.SpendingAfter(grant, w.Now, amount)
	if w.hasRules6() {
		after.Spent[len(after.GetSpent())-1].LastAt = w.Now
	}
	w.grants = slices.Clone(w.grants)
	w.grants[at] = after // guard: grant-spent
}
