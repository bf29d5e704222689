package operator

import (
	"bytes"
	"context"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// ErrOtherReceipt means that a receipt is not that of the rows under their ID. Nothing was ordered.
var ErrOtherReceipt = errors.New("is not its receipt")

// A Receipt has the rows that a debit took.
type Receipt struct {
	// ID is that of the debit, if it is known.
	ID   string
	Rows []csvfile.Amount
	// Given has all the debit's rows, with those that it left out, if they are known.
	Given []csvfile.Amount
	// Network is the ID in hex of a network that has had the debit, if one is known.
	Network string
}

// DebitAsBefore is Transfer for a debit that has a receipt already, whose rows may have been paid. If the record lacks the
// debit, as that of a network founded from an earlier backup does, it takes just those rows, and is refused if one is short.
func (o Operator) DebitAsBefore(ctx context.Context, id string, rows []csvfile.Amount, direction Direction, paid Receipt) (Transferred, error) {
	o.Cautious, o.Safeguards = false, nil // the rows are paid, so it is too late to doubt them
	o.withholds = true
	parts, err := o.makeParts(ctx, id, rows, direction)
	if err != nil {
		return Transferred{}, err
	}
	// Two payouts can have the same rows, so only the record or the receipt's ID tells them apart.
	lacked := slices.ContainsFunc(parts, func(p part) bool { return p.now.GetOrder() == nil })
	if paid.ID != id && (lacked || paid.ID != "") {
		return Transferred{}, ErrOtherReceipt
	}
	receipt := paid.Rows
	for _, p := range parts {
		if receipt, err = p.follow(receipt); err != nil {
			return Transferred{}, err
		}
	}
	// A single debit is never left out.
	if len(receipt) > 0 || direction < DebitCovered && slices.ContainsFunc(parts, part.leavesOut) {
		return Transferred{}, ErrOtherReceipt
	}
	return o.giveParts(ctx, parts, rows)
}

func (p part) leavesOut() bool { return len(p.order.GetLeaveOut()) > 0 }

// follow has a part leave out each row that does not come next in a receipt, and returns the rest of the receipt.
func (p part) follow(receipt []csvfile.Amount) ([]csvfile.Amount, error) {
	past := p.now.GetOrder()
	p.order.SkipShort = false
	if past == nil {
		// The withdrawal or the address that was paid may be lost too, and only its host could sign that again.
		p.order.AlreadyPaid = p.order.GetTransfers()[0].GetAddress() != ""
	}
	for i, t := range p.order.GetTransfers() {
		_, wasShort := slices.BinarySearch(past.GetShort(), uint32(i))
		comesNext := len(receipt) > 0 && bytes.Equal(receipt[0].Key, t.GetHost()) && receipt[0].Amount == t.GetDebit()
		switch {
		case comesNext && !wasShort:
			receipt = receipt[1:]
		case past != nil && !wasShort:
			return nil, ErrOtherReceipt
		default:
			p.order.LeaveOut = append(p.order.LeaveOut, uint32(i))
		}
	}
	return receipt, nil
}

// takeIfAlreadyPaid gives an order the transfers, and reports true, if they were carried out for a receipt of an earlier network.
func takeIfAlreadyPaid(order *pb.Order, transfers []*pb.Transfer, past *pb.PastOrder) bool {
	if !hasContentOf(&pb.Order{Transfers: transfers, ListHash: order.GetListHash(), AlreadyPaid: true}, past) {
		return false
	}
	order.Transfers, order.AlreadyPaid = transfers, true
	return true
}
