package epochs

import (
	"bytes"
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	"kestrelgrid.example/assay/internal/storage/archive"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// OldLines works out the rows that an index of layout 1 lacks. If the epoch has orders, that takes reading its whole log.
func (s *Store) OldLines(number uint64) ([]archive.Row, error) {
	before, after, err := s.Checkpoints(number)
	if err != nil {
		return nil, err
	}
	orders, err := stored{store: s, number: number}.carriedOut(before, after)
	if err != nil {
		return nil, err
	}
	var rows []archive.Row
	w := &writer{putRow: func(key, value []byte) error {
		rows = append(rows, archive.Row{Key: key, Value: value})
		return nil
	}}
	w.putLines(rules4.BookedUnderOldRules(before, orders), func([]byte) string { return "" })
	return rows, w.err
}

// carriedOut finds in the log the orders that the epoch added to its checkpoint. The
// log may also hold refused orders and repeats, and only a replay tells which try of an order counted.
func (e stored) carriedOut(before, after *pb.Checkpoint) (found []rules4.CarriedOut, _ error) {
	sought := ordersAdded(before, after)
	if len(sought) == 0 {
		return nil, nil
	}
	// doubtful is set if an order that moved funds was logged again.
	doubtful, seen := false, map[string]bool{}
	for entry, err := range e.entries() {
		if err != nil {
			return nil, err
		}
		for _, command := range entry.GetBatch().GetCommands() {
			order := command.GetOrder()
			if len(order.GetTransfers()) > 0 {
				doubtful, seen[order.GetId()] = doubtful || seen[order.GetId()], true
			}
			if len(found) == len(sought) {
				continue
			}
			if next := sought[len(found)]; order.GetId() == next.GetId() && bytes.Equal(protocol.OrderContentHash(order), next.GetContentHash()) {
				found = append(found, rules4.CarriedOut{Order: order, Stamp: entry.GetStamp()})
			}
		}
	}
	if len(found) < len(sought) {
		return nil, e.damaged(archive.Record, errors.New("its log lacks an order that its checkpoint lists"))
	}
	if !doubtful || e.store.NewLedger == nil {
		return found, nil
	}
	l, err := e.store.NewLedger(before)
	if err != nil {
		return nil, err
	}
	return l.ReplayOldOrders(e.entries())
}

// ordersAdded returns the orders that an epoch added to its checkpoint.
func ordersAdded(before, after *pb.Checkpoint) []*pb.PastOrder {
	// An order's epoch would not do: a network made from a backup starts with the old network's orders.
	earlier := make(map[string]bool, len(before.GetOrders()))
	for _, o := range before.GetOrders() {
		earlier[o.GetId()] = true
	}
	return slices.DeleteFunc(slices.Clone(after.GetOrders()), func(o *pb.PastOrder) bool { return earlier[o.GetId()] })
}
