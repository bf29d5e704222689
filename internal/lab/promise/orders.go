package promise

import (
	"maps"
	"math"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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

func overdraws(t *pb.Transfer) bool { return t.GetDebit() > history.TillFunds }

// overdrawn returns the rows that no balance covers.
func (o *order) overdrawn() (rows []uint32) {
	for row, t := range o.GetTransfers() {
		if overdraws(t) {
			rows = append(rows, uint32(row))
		}
	}
	return rows
}

// sound reports whether the order must be carried out.
func (o *order) sound() bool {
	return (o.GetSkipShort() || o.overdrawn() == nil) && !strings.HasPrefix(o.GetId(), history.Stolen)
}

// promise names what the order tests.
func (o *order) promise() string {
	switch {
	case strings.HasPrefix(o.GetId(), history.Stolen) || o.PaymentsKey != nil:
		return "keys"
	case o.GetSkipShort():
		return "payouts"
	case o.GetParams() != nil:
		return "modules"
	}
	return "orders"
}

// carriedOut returns an epoch's orders in turn, as they were sent. Only a market records that, so elsewhere they are the log's.
func (r *run) carriedOut(rec *record) (done []*pb.Order) {
	known := map[string][]*pb.Order{}
	for _, command := range rec.log.Commands() {
		if o := command.GetOrder(); o != nil && !r.Terms.GetMarket() {
			known[o.GetId()] = append(known[o.GetId()], o)
		}
	}
	for id, sent := range r.orders {
		known[id] = []*pb.Order{sent.Order}
	}
	for _, past := range rec.log.After.GetOrders() {
		if tries := known[past.GetId()]; tries != nil && past.GetEpoch() == rec.Number {
			// Several roles can use one ID. If no content fits, the last try is still what should have happened.
			fits := slices.IndexFunc(tries, func(o *pb.Order) bool { return protocol.KeyOfOrder(o) == protocol.KeyOfPastOrder(past) })
			if fits < 0 {
				fits = len(tries) - 1
			}
			done = append(done, tries[fits])
		}
	}
	return done
}

// lastCheckpoint returns the state at the end of the run. If that was not read back, it reports so and returns nil.
func (r *run) lastCheckpoint(result *Result) *pb.Checkpoint {
	last := r.logged(uint64(len(r.records)))
	if last == nil {
		result.unproven("the log of the last epoch was not read back")
		return nil
	}
	return last.log.After
}

func ordersSent(calls []history.Exchange) map[string]*order {
	orders := map[string]*order{}
	for _, c := range calls {
		request, _ := c.Request.(*pb.PostOrderRequest)
		if request.GetOrder() == nil {
			continue
		}
		o := orders[request.GetOrder().GetId()]
		if o == nil {
			o = &order{Order: request.GetOrder(), sent: never, confirmed: never}
			orders[o.GetId()] = o
		}
		o.sent = min(o.sent, c.GetAtUs())
		if response, ok := c.Response.(*pb.PostOrderResponse); ok {
			o.confirmed = min(o.confirmed, c.EndUs())
			o.shorts = append(o.shorts, response.GetShort())
			if !response.GetRepeated() {
				o.fresh++
			}
		}
	}
	return orders
}

// ordersHappenOnce checks that an order is carried out once and whole, or never if it was refused, and that every later read shows it.
func ordersHappenOnce(r *run, result *Result) {
	checkOrders(r, result)
	checkCounter(r, result)
}

// payoutsHappenOnce checks the same of the payments key's orders, and that every answer names the same short rows.
func payoutsHappenOnce(r *run, result *Result) { checkOrders(r, result) }

// checkOrders judges the orders that test the result's promise. Each sound one must have happened once, and any other never.
func checkOrders(r *run, result *Result) {
	orders := maps.Clone(r.orders)
	maps.DeleteFunc(orders, func(_ string, o *order) bool { return o.promise() != result.Promise })
	if len(orders) == 0 {
		return
	}
	end, listed := r.lastCheckpoint(result), map[string]int{}
	for _, past := range end.GetOrders() {
		listed[past.GetId()]++
	}
	for id, o := range orders {
		want := 1
		if !o.sound() {
			want = 0
		}
		for _, short := range o.shorts {
			result.expect(slices.Equal(short, o.overdrawn()), "order %s was said to leave out rows %v", id, short)
		}
		endsRight := end == nil || listed[id] == want && (o.confirmed != never) == o.sound()
		result.expect(o.fresh <= want && endsRight,
			"order %s should happen %d times: it is listed %d times, and was said to be new %d times",
			id, want, listed[id], o.fresh)
	}
}

// checkCounter checks that each read of the tills shows every order that was confirmed or seen before it, and none
// that was sent after it.
func checkCounter(r *run, result *Result) {
	var sent, confirmed []int64
	for _, o := range r.orders {
		if o.sound() && strings.HasPrefix(o.GetId(), history.Till) {
			sent, confirmed = append(sent, o.sent), append(confirmed, o.confirmed)
		}
	}
	slices.Sort(sent)
	slices.Sort(confirmed)
	var seen highWater
	var reads []history.Exchange
	for _, c := range r.Calls {
		if request, _ := c.Request.(*pb.GetAccountsRequest); slices.Equal(request.GetHosts(), []string{history.Source, history.Counter}) {
			_, counter := tills(c)
			seen.add(c.EndUs(), counter)
			reads = append(reads, c)
		}
	}
	seenBefore := seen.before()
	for _, c := range reads {
		done, _ := slices.BinarySearch(confirmed, c.GetAtUs())
		if c.OK() {
			source, counter := tills(c)
			least := max(uint64(done), seenBefore(c.GetAtUs()))
			most, _ := slices.BinarySearch(sent, c.EndUs())
			result.expect(least <= counter && counter <= uint64(most),
				"at %d keeper %d showed %d orders, not %d to %d", c.GetAtUs(), c.GetKeeper(), counter, least, most)
			result.expect(source+counter == history.TillFunds, "keeper %d showed part of an order", c.GetKeeper())
		} else if c.GetRefusal() == pb.Reason_REASON_NOT_FOUND {
			result.expect(done == 0, "at %d keeper %d denied an account", c.GetAtUs(), c.GetKeeper())
		}
	}
}

// tills returns the balances that a read of the tills was shown, or zeros.
func tills(c history.Exchange) (source, counter uint64) {
	answer, _ := c.Response.(*pb.GetAccountsResponse)
	var accounts [2]*pb.Account
	copy(accounts[:], answer.GetAccounts())
	return accounts[0].GetBalance(), accounts[1].GetBalance()
}
