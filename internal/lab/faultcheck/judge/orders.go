package main

import (
	"iter"
	"math"
	"slices"
	"strings"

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
	// shorts holds the rows that each answer said were left out.
	shorts [][]uint32
}

const never = math.MaxInt64

// overdrawn returns the rows that no balance covers.
func (o *order) overdrawn() (rows []uint32) {
	for row, t := range o.GetTransfers() {
		if t.GetDebit() > record.TillFunds {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

// sound reports whether the order must be carried out.
func (o *order) sound() bool {
	return (o.GetSkipShort() || o.overdrawn() == nil) && !strings.HasPrefix(o.GetId(), record.Stolen)
}

// promise names what the order tests.
func (o *order) promise() string {
	switch {
	case strings.HasPrefix(o.GetId(), record.Stolen) || o.PaymentsKey != nil:
		return "keys"
	case o.GetSkipShort():
		return "payout"
	case o.GetParams() != nil:
		return "module"
	}
	return "once"
}

// transfers yields each row that the epoch's orders carried out, as it was sent, with its order's ID.
func (e *epoch) transfers(orders map[string]*order) iter.Seq2[string, *pb.Transfer] {
	return func(yield func(string, *pb.Transfer) bool) {
		for _, o := range e.carriedOut(orders) {
			for _, t := range o.GetTransfers() {
				if t.GetDebit() <= record.TillFunds && !yield(o.GetId(), t) {
					return
				}
			}
		}
	}
}

// carriedOut returns the orders of the epoch, in turn.
func (e *epoch) carriedOut(orders map[string]*order) (done []*order) {
	for _, past := range e.after.GetOrders() {
		if sent := orders[past.GetId()]; sent != nil && past.GetEpoch() == e.GetNumber() {
			done = append(done, sent)
		}
	}
	return done
}

// judgeOrders checks that each sound order happened once, and any other never. It returns them by ID.
func (j *judge) judgeOrders() map[string]*order {
	orders := map[string]*order{}
	for _, c := range j.calls {
		request, _ := c.Request.(*pb.PostOrderRequest)
		if request.GetOrder() == nil {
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
			o.shorts = append(o.shorts, response.GetShort())
			if !response.GetRepeated() {
				o.fresh++
			}
		}
	}
	listed := map[string]int{}
	for _, past := range j.lastCheckpoint().GetOrders() {
		listed[past.GetId()]++
	}
	for id, o := range orders {
		want := 1
		if !o.sound() {
			want = 0
		}
		for _, short := range o.shorts {
			j.expect(o.promise(), slices.Equal(short, o.overdrawn()), "order %s was said to leave out rows %v", id, short)
		}
		j.expect(o.promise(), listed[id] == want && o.fresh <= want && (o.confirmed != never) == (want == 1),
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
		if o.sound() && strings.HasPrefix(o.GetId(), record.Till) {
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
