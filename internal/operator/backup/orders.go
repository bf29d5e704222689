package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// ordersIn returns an entry's orders, be they the operator's, an owner's or a host's.
func ordersIn(e consensus.Entry) []*pb.Command {
	commands := ledger.DecodeEntry(e.Index, e.Stamp, e.Data).GetBatch().GetCommands()
	return slices.DeleteFunc(commands, func(c *pb.Command) bool { return !ledger.IsOrder(c) })
}

func describeOrder(c *pb.Command) string {
	switch {
	case c.GetOrder() != nil:
		return c.GetOrder().GetId()
	case c.GetOwnerOrder() != nil:
		return fmt.Sprintf("order %d of owner %x", c.GetOwnerOrder().GetNonce(), c.GetOwnerOrder().GetOwner())
	case c.GetInstruction() != nil:
		return fmt.Sprintf("an instruction of host %x", c.GetInstruction().GetHost())
	case c.GetEnrolment() != nil:
		return fmt.Sprintf("the enrolment of host %x", c.GetEnrolment().GetHost())
	}
	return fmt.Sprintf("a pause of host %x", c.GetGoodbye().GetHost())
}

// RowsOf returns a function that finds a past order of the books as it was given. That finds none that moved no funds, or was
// an earlier network's. It reads the order's epoch, and keeps the last that it read.
func (b *Backup) RowsOf(ctx context.Context) func(*pb.PastOrder) (*pb.Order, error) {
	var read uint64
	var orders []*pb.Order
	return func(past *pb.PastOrder) (*pb.Order, error) {
		epoch := min(past.GetEpoch(), b.Epoch+1)
		if epoch == 0 {
			return nil, nil
		}
		if epoch != read {
			found, err := b.ordersFrom(ctx, epoch, func(o *pb.Order) bool { return len(o.GetTransfers()) > 0 })
			if err != nil {
				return nil, fmt.Errorf("epoch %d is needed to check the order %q: %w", past.GetEpoch(), past.GetId(), err)
			}
			read, orders = epoch, found
		}
		return findOrder(orders, past), nil
	}
}

func findOrder(orders []*pb.Order, past *pb.PastOrder) *pb.Order {
	for _, o := range orders {
		if o.GetId() == past.GetId() && protocol.KeyOfOrder(o) == protocol.KeyOfPastOrder(past) {
			return o
		}
	}
	return nil
}

// ordersFrom returns those of an epoch's orders that are wanted. For an epoch after the last it returns all in the log, refused ones too.
func (b *Backup) ordersFrom(ctx context.Context, epoch uint64, wanted func(*pb.Order) bool) (orders []*pb.Order, _ error) {
	if epoch <= b.Epoch {
		store, err := b.storeWith(epoch)
		if err != nil {
			return nil, err
		}
		return store.WholeOrders(epoch, wanted)
	}
	last, err := b.Checkpoint()
	if err != nil {
		return nil, err
	}
	_, err = b.readAll(ctx, last, func(e consensus.Entry) error {
		for _, c := range ordersIn(e) {
			if wanted(c.GetOrder()) {
				orders = append(orders, c.GetOrder())
			}
		}
		return nil
	})
	return orders, errors.Join(b.checkNotOvertaken(), err)
}
