package operator

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/operator/csvfile"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

var errRowsUnknown = errors.New("is an earlier network's order that left rows out, so its receipt cannot be compared with it; " +
	"every copy of this backup has that order, so leave out the receipts from before the last refounding")

// PastOrders tells whether some books have what the operator knows to have succeeded. It fails on doubt.
type PastOrders struct {
	// byID has several orders for an ID that several roles have used.
	byID map[string][]*pb.PastOrder
	// rowsOf returns a past order as it was given, or nil if it moved no funds or was an earlier network's.
	rowsOf func(*pb.PastOrder) (*pb.Order, error)
}

// IndexOrders returns the orders of some books. Those hold only hashes, so rowsOf is asked where no hash can tell.
func IndexOrders(books *pb.Checkpoint, rowsOf func(*pb.PastOrder) (*pb.Order, error)) PastOrders {
	done := PastOrders{make(map[string][]*pb.PastOrder, len(books.GetOrders())), rowsOf}
	for _, o := range books.GetOrders() {
		done.byID[o.GetId()] = append(done.byID[o.GetId()], o)
	}
	return done
}

// Has reports whether an order was carried out under an ID, with all its parts.
func (done PastOrders) Has(id string) (bool, error) {
	before := 0
	for len(done.ofPart(id, before+protocol.MaxTransfers)) > 0 {
		before += protocol.MaxTransfers
	}
	last := done.ofPart(id, before)
	for _, past := range last {
		order, err := done.rowsOf(past)
		if err != nil || csvfile.HasLaterPart(order) {
			return false, err
		}
	}
	return len(last) > 0, nil
}

// ofPart returns the orders under a part's ID and its spares.
func (done PastOrders) ofPart(id string, before int) (orders []*pb.PastOrder) {
	for taken := 0; ; taken++ {
		found := done.byID[csvfile.SpareID(id, before, taken)]
		if len(found) == 0 {
			return orders
		}
		orders = append(orders, found...)
	}
}

// HasDebit reports whether enough parts of a debit were carried out to have taken all the rows of its receipt.
func (done PastOrders) HasDebit(paid Receipt) (bool, error) {
	for before, left := 0, paid.Rows; len(left) > 0; before += protocol.MaxTransfers {
		count, found, err := done.takenByPart(paid, before, left)
		if !found {
			return false, err
		}
		left = left[count:]
	}
	return true, nil
}

// takenByPart looks for the part that took the first of some rows, and counts those.
func (done PastOrders) takenByPart(paid Receipt, before int, rows []csvfile.Amount) (count int, found bool, doubt error) {
	given := paid.Given[min(before, len(paid.Given)):min(before+protocol.MaxTransfers, len(paid.Given))]
	for _, past := range done.ofPart(paid.ID, before) {
		if !couldDebit(past) {
			continue
		}
		taken, fits, err := done.takenBy(past, given, rows)
		doubt = cmp.Or(doubt, err)
		if fits {
			count, found = max(count, taken), true
		}
	}
	if !found {
		return 0, false, doubt
	}
	return count, true, nil
}

// takenBy reports whether the rows that an order took are the first of a receipt's, and counts them.
func (done PastOrders) takenBy(past *pb.PastOrder, given, rows []csvfile.Amount) (count int, fits bool, _ error) {
	count = min(len(rows), protocol.MaxTransfers-len(past.GetShort()))
	// An order with no role binds every key, so no later debit can have had its ID.
	if past.GetRole() == protocol.NoRole {
		return count, true, nil
	}
	if len(past.GetShort()) == 0 && bytes.Equal(past.GetAmountsHash(), debitsHash(rows[:count])) {
		return count, true, nil
	}
	transfers, err := done.transfersOf(past, given)
	if len(transfers) == 0 {
		return 0, false, err
	}
	var taken []*pb.Transfer
	for i, t := range transfers {
		if _, short := slices.BinarySearch(past.GetShort(), uint32(i)); !short {
			taken = append(taken, t)
		}
	}
	count = len(taken)
	return count, count <= len(rows) && bytes.Equal(protocol.AmountsHash(&pb.Order{Transfers: taken}), debitsHash(rows[:count])), nil
}

// transfersOf reads an order's epoch only if its rows are not the given ones.
func (done PastOrders) transfersOf(past *pb.PastOrder, given []csvfile.Amount) ([]*pb.Transfer, error) {
	if bytes.Equal(past.GetAmountsHash(), debitsHash(given)) {
		return transfersOf(given, Debit), nil
	}
	order, err := done.rowsOf(past)
	if order == nil && err == nil && len(past.GetShort()) > 0 {
		return nil, fmt.Errorf("%q %w", past.GetId(), errRowsUnknown)
	}
	return order.GetTransfers(), err
}

func debitsHash(rows []csvfile.Amount) []byte {
	return protocol.AmountsHash(&pb.Order{Transfers: transfersOf(rows, Debit)})
}
