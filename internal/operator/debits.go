package operator

import (
	"context"
	"errors"
	"time"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// PastDebit returns the first order under an ID whose key may have had the right to debit, or nil.
func (o Operator) PastDebit(ctx context.Context, id string) (*pb.PastOrder, error) {
	for taken := 0; ; taken++ {
		now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{OrderId: csvfile.SpareID(id, 0, taken)})
		if sendsDebitsOn(now.GetOrder()) {
			continue
		}
		for _, past := range ordersIn(now) {
			if couldDebit(past) {
				return past, nil
			}
		}
		return nil, err
	}
}

// ErrNoPayout means that the rules did not hold an order's rows to what was due, and to the addresses in force.
var ErrNoPayout = errors.New("is a plain debit, or one that was said to be paid already")

// RowsOfPayout returns the rows of a payout of a settled epoch, short ones too, and when that epoch settled.
// The order's hash vouches for the rows.
func (o Operator) RowsOfPayout(ctx context.Context, past *pb.PastOrder) (rows []csvfile.Amount, at time.Time, _ error) {
	order, err := o.carriedOut(ctx, past)
	if err != nil {
		return nil, at, err
	}
	if order == nil {
		return nil, at, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "a keeper's log of epoch %d lacks the order %q", past.GetEpoch(), past.GetId())
	}
	for _, t := range order.GetTransfers() {
		if order.GetAlreadyPaid() || t.GetDebit() == 0 || t.GetAddress() == "" && !order.GetEarnings() {
			return nil, at, ErrNoPayout
		}
		rows = append(rows, csvfile.Amount{Key: t.GetHost(), Amount: t.GetDebit(), Address: t.GetAddress(), Earnings: order.GetEarnings()})
	}
	then, err := o.Client.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: past.GetEpoch()})
	return rows, time.UnixMilli(then.GetEpoch().GetSettledAt()), err
}
