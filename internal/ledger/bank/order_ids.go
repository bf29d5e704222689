package bank

import (
	"bytes"
	"fmt"
	"slices"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// The same amounts under an ID are carried out once, whoever signs them. Other content is refused only to the role that
// has used the ID, so no key can keep out another role's order.

// keptOrder is a past order, and the one that had its ID before it, if any.
type keptOrder struct {
	*pb.PastOrder
	earlier *keptOrder
	// listed counts the open epoch's orders up to this one. It is 0 for those of the checkpoint.
	listed int
}

// PastOrders returns the first order that was carried out under an ID, or nil, and those of other roles since.
func (v *View) PastOrders(id string) (first *pb.PastOrder, others []*pb.PastOrder) {
	last := v.lastOrderUnder(id)
	for last != nil && v.past != nil && last.listed > v.ordersListed {
		last = last.earlier
	}
	if last == nil {
		return nil, nil
	}
	orders := last.withEarlier()
	return orders[0], orders[1:]
}

// PastOrder returns the first order that was carried out under an ID, or nil.
func (v *View) PastOrder(id string) *pb.PastOrder {
	first, _ := v.PastOrders(id)
	return first
}

func (k *keptOrder) withEarlier() []*pb.PastOrder {
	if k == nil {
		return nil
	}
	return append(k.earlier.withEarlier(), k.PastOrder)
}

func (s *State) lastOrderUnder(id string) *keptOrder {
	if last := s.newOrders.get(id); last != nil {
		return last
	}
	return s.oldOrders[id]
}

// indexOrders starts the look-ups by ID from a checkpoint's orders.
func (s *State) indexOrders(orders []*pb.PastOrder) {
	s.oldOrders, s.newOrders = make(map[string]*keptOrder, len(orders)), newLookup[string, *keptOrder](0)
	kept := make([]keptOrder, len(orders))
	for i, past := range orders {
		kept[i] = keptOrder{PastOrder: past, earlier: s.oldOrders[past.GetId()]}
		s.oldOrders[past.GetId()] = &kept[i]
	}
}

// indexOrder adds the order that the bank has just listed.
func (w *Writer) indexOrder(past *pb.PastOrder) {
	w.newOrders.add(past.GetId(), &keptOrder{past, w.lastOrderUnder(past.GetId()), len(w.orders.all())})
}

// RepeatedBy returns the past order that has an order's ID and content, or nil.
func (s *State) RepeatedBy(o *pb.Order) *pb.PastOrder {
	return protocol.FindRepeated(s.lastOrderUnder(o.GetId()).withEarlier(), o)
}

// checkID reports whether an order's ID settles the answer to it. The order is then a repeat, or else refused.
func (v *View) checkID(o *pb.Order, role string) (settled bool, _ error) {
	if past := v.RepeatedBy(o); past != nil {
		return true, checkRepeat(o, past)
	}
	amounts := sync.OnceValue(func() []byte { return protocol.AmountsHash(o) })
	for _, past := range v.lastOrderUnder(o.GetId()).withEarlier() {
		if len(past.GetAmountsHash()) > 0 && bytes.Equal(past.GetAmountsHash(), amounts()) {
			return true, pb.Refuse(pb.Reason_REASON_CONFLICT, "a different order was carried out under the ID %q in epoch %d. "+
				"These amounts WERE carried out by it, so do not give them again", o.GetId(), past.GetEpoch())
		}
		if protocol.Binds(past, role) {
			return true, pb.Refuse(pb.Reason_REASON_CONFLICT, "a different order was carried out under the ID %q in epoch %d", o.GetId(), past.GetEpoch())
		}
	}
	return false, nil
}

// checkRepeat refuses a repeat without skip_short that names other rows to leave out, since its success would mean that all others moved.
func checkRepeat(o *pb.Order, past *pb.PastOrder) error {
	if !o.GetSkipShort() && !slices.Equal(past.GetShort(), o.GetLeaveOut()) {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the order %q left %d rows out in epoch %d; repeat it with skip_short to learn which",
			o.GetId(), len(past.GetShort()), past.GetEpoch())
	}
	return nil
}

// idSubject is cut off when an order of the role is refused. That of protocol.NoRole voids the tries of every role.
func idSubject(role, id string) string {
	if role == protocol.NoRole {
		return "id " + id
	}
	return fmt.Sprintf("role %s id %s", role, id)
}
