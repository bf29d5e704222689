package operator

import (
	"context"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/operator/weights"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// PastDebit returns the order that this key's debit under an ID would repeat or clash with, or else one by a key of the role "debit", or nil.
func (o Operator) PastDebit(ctx context.Context, id string) (*pb.PastOrder, error) {
	isPayers := func(past *pb.PastOrder) bool { return past.GetRole() == protocol.RightName(pb.Right_RIGHT_DEBIT) }
	for taken := 0; ; taken++ {
		now, err := o.settingsWith(ctx, weights.SpareID(id, 0, taken))
		if at := slices.IndexFunc(now.GetOtherOrders(), isPayers); at >= 0 && now.GetOrder() == nil {
			return now.GetOtherOrders()[at], nil
		}
		if err != nil || !now.GetOrder().GetCouldNotDebit() {
			return now.GetOrder(), err
		}
	}
}

// RowsOfDebit returns the rows of an order of a settled epoch, short ones too, and when that epoch settled.
// The order's hash vouches for the rows.
func (o Operator) RowsOfDebit(ctx context.Context, past *pb.PastOrder) (rows []weights.Amount, at time.Time, _ error) {
	order, err := o.carriedOut(ctx, past)
	if err != nil {
		return nil, at, err
	}
	if order == nil {
		return nil, at, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "a keeper's log of epoch %d lacks the order %q", past.GetEpoch(), past.GetId())
	}
	for _, t := range order.GetTransfers() {
		rows = append(rows, weights.Amount{Key: t.GetHost(), Amount: t.GetDebit(), Address: t.GetAddress(), Earnings: order.GetEarnings()})
	}
	then, err := o.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: past.GetEpoch()})
	return rows, time.UnixMilli(then.GetEpoch().GetSettledAt()), err
}
