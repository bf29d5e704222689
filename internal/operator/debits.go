package operator

import (
	"bytes"
	"context"
	"errors"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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

// RowsOfPayout returns the rows of a payout of a settled epoch, short ones too, and its Operator.Salt. The order's hash vouches for them.
func (o Operator) RowsOfPayout(ctx context.Context, past *pb.PastOrder) (rows []csvfile.Amount, salt []byte, _ error) {
	order, err := o.carriedOut(ctx, past)
	if err != nil {
		return nil, nil, err
	}
	if order == nil {
		return nil, nil, pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "a keeper's log of epoch %d lacks the order %q", past.GetEpoch(), past.GetId())
	}
	for _, t := range order.GetTransfers() {
		if order.GetAlreadyPaid() || t.GetDebit() == 0 || t.GetAddress() == "" && !order.GetEarnings() {
			return nil, nil, ErrNoPayout
		}
		rows = append(rows, csvfile.Amount{Key: t.GetHost(), Amount: t.GetDebit(), Address: t.GetAddress(), Earnings: order.GetEarnings()})
	}
	if bytes.Equal(order.GetListHash(), csvfile.ListHash(len(rows))) {
		return rows, nil, nil
	}
	return rows, order.GetListHash(), nil
}

// HasTransfer reports whether a key of any role has had just these rows carried out under an ID. They must fit one order. It orders nothing.
func (o Operator) HasTransfer(ctx context.Context, id string, rows []csvfile.Amount, direction Direction) (bool, error) {
	now, err := o.lookUp(ctx, o.orderOf(rows, len(rows), direction), seriesID{given: id}, direction)
	if differs(err) {
		return false, nil
	}
	return err == nil && now.GetOrder() != nil, err
}

// Mark has the record keep an ID, by a debit that takes nothing. PastDebit then finds it.
func (o Operator) Mark(ctx context.Context, id string) error {
	o.Cautious, o.Safeguards = false, nil
	nobody := make([]byte, len(protocol.Key{})) // this key can have no funds, so the row is left out
	_, err := o.Transfer(ctx, id, []csvfile.Amount{{Key: nobody, Amount: 1}}, DebitCovered)
	return err
}
