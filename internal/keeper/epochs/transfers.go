package epochs

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Transfers returns the orders that moved funds in an epoch. It reads the epoch's whole log.
func (s *Store) Transfers(number uint64) ([]*pb.Order, error) {
	return s.WholeOrders(number, func(o *pb.Order) bool { return len(o.GetTransfers()) > 0 })
}

// WholeOrders returns those of an epoch's orders that are wanted, as they were given. It reads the epoch's whole log.
func (s *Store) WholeOrders(number uint64, wanted func(*pb.Order) bool) (orders []*pb.Order, _ error) {
	end, err := s.End(number)
	if err != nil {
		return nil, err
	}
	// The log may also hold refused orders under the same IDs, and repeats.
	sought := protocol.OrderKeys(end.GetOrders())
	for entry, err := range (stored{store: s, number: number}).skim() {
		if err != nil {
			return nil, err
		}
		for _, command := range entry.GetBatch().GetCommands() {
			o := command.GetOrder()
			if wanted(o) && sought[protocol.KeyOfOrder(o)] {
				orders = append(orders, o)
				delete(sought, protocol.KeyOfOrder(o))
			}
		}
	}
	return orders, nil
}
