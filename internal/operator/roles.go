package operator

import (
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// settingsWith returns the record as this key must read it for an order's ID. Its Order is the one that the key may only
// repeat, if there is any. Its OtherOrders are those of other roles, beside which the key may give one of its own.
func (o Operator) settingsWith(ctx context.Context, id string) (*pb.GetSettingsResponse, error) {
	now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: id})
	if now.GetOrder() == nil {
		return now, err
	}
	role := protocol.RoleOf(protocol.RulesOf(now.GetEpoch()), o.grant(now))
	now.Order, now.OtherOrders = nil, ordersIn(now)
	if at := slices.IndexFunc(now.OtherOrders, func(past *pb.PastOrder) bool { return protocol.Binds(past, role) }); at >= 0 {
		chooseOrder(now, now.OtherOrders[at])
	}
	return now, err
}

func ordersIn(now *pb.GetSettingsResponse) []*pb.PastOrder {
	if now.GetOrder() == nil {
		return now.GetOtherOrders()
	}
	return append([]*pb.PastOrder{now.GetOrder()}, now.GetOtherOrders()...)
}

// chooseOrder makes one of an answer's past orders its Order.
func chooseOrder(now *pb.GetSettingsResponse, past *pb.PastOrder) {
	others := slices.DeleteFunc(slices.Clone(ordersIn(now)), func(other *pb.PastOrder) bool { return other == past })
	now.Order, now.OtherOrders = past, others
}

// chooseRepeated asks of each past order whether the order at hand repeats it, and chooses the one that it does.
// If it repeats none, the error is the one about the Order that binds this key, if there is any.
func chooseRepeated(now *pb.GetSettingsResponse, repeats func(*pb.PastOrder) error) (refusal error) {
	for _, past := range ordersIn(now) {
		err := repeats(past)
		switch {
		case err == nil:
			chooseOrder(now, past)
			return nil
		case !differs(err):
			return err
		case past == now.GetOrder():
			refusal = err
		}
	}
	return refusal
}

// differs reports whether an error says that some rows are not those of a past order.
func differs(err error) bool {
	return pb.ReasonOf(err) == pb.Reason_REASON_CONFLICT || pb.ReasonOf(err) == pb.Reason_REASON_NOT_FOUND
}

// refuseSharedID doubts a new order beside another role's, if it is by the operator's key, which often steps in for a service,
// or of a file in parts, whose rows keepers compare only part by part. Any other runs unattended, so a thief could stop it this way.
func (o Operator) refuseSharedID(now *pb.GetSettingsResponse, order *pb.Order) error {
	if o.Paying || len(now.GetOtherOrders()) == 0 || o.grant(now) != nil && !csvfile.HasLaterPart(order) {
		return nil
	}
	past := now.GetOtherOrders()[0]
	return fmt.Errorf("a key of the role %s gave an order under the ID %q in epoch %d, and these rows may repeat some of it. See `assay orders`; %w",
		past.GetRole(), past.GetId(), past.GetEpoch(), ErrNeedsForce)
}

// isOvertaken reports whether an order has been carried out under a part's ID since that was looked up.
func (o Operator) isOvertaken(ctx context.Context, p part) (bool, error) {
	now, err := o.settingsWith(ctx, p.order.GetId())
	return len(ordersIn(now)) > len(ordersIn(p.now)), err
}
