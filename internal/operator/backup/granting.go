package backup

import (
	"cmp"
	"context"
	"math"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Granting returns the orders of some books that set grants or the payments key, from the first. It returns none if no role
// has used an ID. It passes over an epoch that is lost or damaged, since that must not keep a backup from founding a network.
// A failed read may work next time, so it passes over that only if it is told to.
func (b *Backup) Granting(ctx context.Context, books Books, passesFailedReads bool) (granting []*pb.Order, _ error) {
	if !slices.ContainsFunc(books.GetOrders(), func(past *pb.PastOrder) bool { return past.GetRole() != protocol.NoRole }) {
		return nil, nil
	}
	var read uint64
	var summaries map[string]*pb.OrderSummary
	for _, past := range books.GetOrders() {
		// Only the operator's key grants, and it has no role.
		if past.GetRole() != protocol.NoRole || past.GetEpoch() == 0 {
			continue
		}
		var err error
		if epoch := min(past.GetEpoch(), b.Epoch+1); epoch != read {
			read = epoch
			summaries, err = b.summariesByID(epoch, books)
		}
		summary := summaries[past.GetId()]
		order := summary.GetOrder()
		if slices.Contains(summary.GetLongLists(), "grants") {
			var whole []*pb.Order
			whole, err = b.ordersFrom(ctx, read, setsGrants)
			order = findOrder(whole, past)
		}
		if isFailedRead(err) && !passesFailedReads || ctx.Err() != nil {
			return nil, cmp.Or(ctx.Err(), err)
		}
		if setsGrants(order) {
			granting = append(granting, order)
		}
	}
	return granting, nil
}

func setsGrants(o *pb.Order) bool { return len(o.GetGrants())+len(o.GetPaymentsKey()) > 0 }

// summariesByID has the last order under each ID, as the operator's is.
func (b *Backup) summariesByID(epoch uint64, books Books) (_ map[string]*pb.OrderSummary, err error) {
	summaries := books.unsettled
	if epoch <= b.Epoch {
		summaries, err = b.storeOf(b.archive).Digests().Orders(epoch, 0, math.MaxInt32)
	}
	byID := map[string]*pb.OrderSummary{}
	for _, s := range summaries {
		byID[s.GetOrder().GetId()] = s
	}
	return byID, err
}
