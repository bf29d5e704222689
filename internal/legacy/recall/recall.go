// Package recall works out what rules 1 to 3 forgot: some unpaid earnings, and the IDs of old orders.
// It reads only the record, so every keeper finds the same.
package recall

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A History has a network's settled epochs, as a keeper's archive and a backup do.
type History interface {
	// Ending returns the checkpoint that an epoch ended with. That of epoch 0 is the genesis.
	Ending(epoch uint64) (*pb.Checkpoint, error)
	// Lines returns every line of an epoch, each account's oldest first.
	Lines(epoch uint64) ([]*pb.Line, error)
	// Transfers returns the orders that moved funds in an epoch.
	Transfers(epoch uint64) ([]*pb.Order, error)
}

// Options are for a network whose archive does not hold all of its past.
type Options struct {
	// After is the last epoch that is not read, as files are lost for good. What was forgotten by its end stays so.
	After uint64
	// Inherited is what the genesis lacks, if that was made from a backup.
	Inherited *pb.Recall
}

// Forgotten returns what the books of a stopped epoch lack. It reads every settled epoch, unless the network began under rules 4.
func Forgotten(ctx context.Context, h History, open *rules4.Stop) (*pb.Recall, error) {
	return Options{}.Forgotten(ctx, h, open)
}

// Forgotten is the function of that name, with options.
func (o Options) Forgotten(ctx context.Context, h History, open *rules4.Stop) (*pb.Recall, error) {
	if o.After >= open.Books.GetEpoch() {
		return nil, fmt.Errorf("the recall is to begin after epoch %d, which has not settled", o.After)
	}
	start, err := open.Before, error(nil)
	if o.After+1 < open.Books.GetEpoch() {
		start, err = h.Ending(o.After)
	}
	if err != nil || !forgets(start) && o.Inherited == nil {
		return new(pb.Recall), err
	}
	lastOld, err := lastThatForgets(h, o.After, open.Books.GetEpoch())
	if err != nil {
		return nil, err
	}
	orders, err := o.forgottenOrders(h, lastOld, open.Books.GetOrders())
	if err != nil {
		return nil, err
	}
	sums, owners := earnedAt(start, o.Inherited), ownersOf(open.Books.GetAccounts())
	for epoch := o.After + 1; epoch < open.Books.GetEpoch(); epoch++ {
		lines, err := h.Lines(epoch)
		var transfers []*pb.Order
		// Only rules 4 let an order say whether it moves earnings, and finding one takes reading the whole log.
		if err == nil && epoch > lastOld && slices.ContainsFunc(lines, isOrdered) {
			transfers, err = h.Transfers(epoch)
		}
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		sums.add(lines, byID(transfers), owners)
	}
	sums.add(slices.Clone(open.Lines), byID(open.Transfers), owners)
	return &pb.Recall{Earnings: sums.lacking(open.Books.GetAccounts()), Orders: orders}, nil
}

func forgets(c *pb.Checkpoint) bool { return c.GetVersion() < protocol.Version4 }

func isOrdered(line *pb.Line) bool { return line.GetOrder() != "" }

func byID[O interface{ GetId() string }](orders []O) map[string]O {
	found := make(map[string]O, len(orders))
	for _, o := range orders {
		found[o.GetId()] = o
	}
	return found
}

// lastThatForgets returns the last epoch that settled under rules 1 to 3, among those between last and open, or else last.
func lastThatForgets(h History, last, open uint64) (uint64, error) {
	for open-last > 1 {
		middle := last + (open-last)/2
		end, err := h.Ending(middle)
		switch {
		case err != nil:
			return 0, err
		case forgets(end):
			last = middle
		default:
			open = middle
		}
	}
	return last, nil
}

// forgottenOrders returns the orders that had expired by the end of an epoch. Of two with one ID, the later one counts.
func (o Options) forgottenOrders(h History, epoch uint64, kept []*pb.PastOrder) (orders []*pb.PastOrder, _ error) {
	known := byID(kept)
	add := func(some []*pb.PastOrder) {
		for _, order := range some {
			if known[order.GetId()] == nil {
				known[order.GetId()], orders = order, append(orders, order)
			}
		}
	}
	// An epoch ended with the orders of the last OrderEpochs.
	for epoch > o.After+rules4.OrderEpochs {
		epoch -= rules4.OrderEpochs
		end, err := h.Ending(epoch)
		if err != nil {
			return nil, err
		}
		add(end.GetOrders())
	}
	add(o.Inherited.GetOrders())
	return orders, nil
}

// rowsAPart keeps a part near the size of a full batch. An order counts as two rows, and as one more for so many of its short transfers.
const (
	rowsAPart  = 4096
	shortsARow = 32
)

// Parts cuts a recall into pieces that each fit a closing. There is at least one.
func Parts(whole *pb.Recall) []*pb.Recall {
	parts, room := []*pb.Recall{{}}, rowsAPart
	withRoomFor := func(rows int) *pb.Recall {
		if rows > room {
			parts, room = append(parts, new(pb.Recall)), rowsAPart
		}
		room -= rows
		return parts[len(parts)-1]
	}
	for _, row := range whole.GetEarnings() {
		part := withRoomFor(1)
		part.Earnings = append(part.Earnings, row)
	}
	for _, o := range whole.GetOrders() {
		part := withRoomFor(2 + len(o.GetShort())/shortsARow)
		part.Orders = append(part.Orders, o)
	}
	return parts
}
