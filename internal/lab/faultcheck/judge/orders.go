package main

import (
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// order is all that the operator learnt of one order.
type order struct {
	*pb.Order
	// sent is when its first copy left, and confirmed when a keeper first said that it was carried out.
	sent, confirmed int64
	// fresh counts the answers that it had not been carried out before.
	fresh int
}

const never = math.MaxInt64

func (o *order) overdraws() bool {
	return slices.ContainsFunc(o.GetTransfers(), func(t *pb.Transfer) bool { return t.GetDebit() > record.TillFunds })
}

// judgeOrders checks that each sound order happened once, and each overdraft never. It returns them by ID.
func (j *judge) judgeOrders() map[string]*order {
	orders := map[string]*order{}
	for _, c := range j.calls {
		request, _ := c.Request.(*pb.PostOrderRequest)
		if len(request.GetOrder().GetTransfers()) == 0 {
			continue
		}
		o := orders[request.GetOrder().GetId()]
		if o == nil {
			o = &order{Order: request.GetOrder(), sent: never, confirmed: never}
			orders[o.GetId()] = o
		}
		o.sent = min(o.sent, c.Start)
		if response, ok := c.Response.(*pb.PostOrderResponse); ok {
			o.confirmed = min(o.confirmed, c.End)
			if !response.GetRepeated() {
				o.fresh++
			}
		}
	}
	listed := map[string]int{}
	if last := j.epochs[uint64(len(j.epochs))]; last != nil {
		for _, past := range last.after.GetOrders() {
			listed[past.GetId()]++
		}
	}
	for id, o := range orders {
		want := 1
		if o.overdraws() {
			want = 0
		}
		j.expect("once", listed[id] == want && o.fresh <= want && (o.confirmed != never) == (want == 1),
			"order %s should happen %d times: it is listed %d times, and was said to be new %d times",
			id, want, listed[id], o.fresh)
	}
	j.judgeCounter(orders)
	return orders
}

// judgeCounter checks that each read of the tills shows every order that was confirmed or seen before it, and none
// that was sent after it.
func (j *judge) judgeCounter(orders map[string]*order) {
	var sent, confirmed []int64
	for _, o := range orders {
		if !o.overdraws() {
			sent, confirmed = append(sent, o.sent), append(confirmed, o.confirmed)
		}
	}
	slices.Sort(sent)
	slices.Sort(confirmed)
	var seen highWater
	for _, c := range j.calls {
		if answer, ok := c.Response.(*pb.GetAccountsResponse); ok {
			seen.add(c.End, answer.GetAccounts()[1].GetBalance())
		}
	}
	seenBefore := seen.before()
	for _, c := range j.calls {
		if _, ok := c.Request.(*pb.GetAccountsRequest); !ok {
			continue
		}
		done, _ := slices.BinarySearch(confirmed, c.Start)
		if answer, ok := c.Response.(*pb.GetAccountsResponse); ok {
			source, counter := answer.GetAccounts()[0].GetBalance(), answer.GetAccounts()[1].GetBalance()
			least := max(uint64(done), seenBefore(c.Start))
			most, _ := slices.BinarySearch(sent, c.End)
			j.expect("fresh", least <= counter && counter <= uint64(most),
				"at %d keeper %d showed %d orders, not %d to %d", c.Start, c.Keeper, counter, least, most)
			j.expect("once", source+counter == record.TillFunds, "keeper %d showed part of an order", c.Keeper)
		} else if c.Reason == pb.Reason_REASON_NOT_FOUND {
			j.expect("fresh", done == 0, "at %d keeper %d denied an account", c.Start, c.Keeper)
		}
	}
}
