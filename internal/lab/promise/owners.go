package promise

import (
	"cmp"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// freeOrders is how many of an owner's orders in an epoch cost nothing, unless they adopt.
const freeOrders = 16

// charged returns the owner's orders that cost a fee in an epoch, by nonce.
func (r *run) charged(rec *record) map[uint64]*pb.OwnerOrder {
	before, after := lastNonce(rec.log.Before), lastNonce(rec.log.After)
	orders := map[uint64]*pb.OwnerOrder{}
	for _, c := range r.Calls {
		request, _ := c.Request.(*pb.PostOrderRequest)
		o := request.GetOwnerOrder()
		inEpoch := before < o.GetNonce() && o.GetNonce() <= after
		if inEpoch && (o.GetConsent() != nil || o.GetNonce() > before+freeOrders) {
			orders[o.GetNonce()] = o
		}
	}
	return orders
}

// lastNonce returns that of the only owner.
func lastNonce(c *pb.Checkpoint) (nonce uint64) {
	for _, a := range c.GetAccounts() {
		nonce = max(nonce, a.GetNonce())
	}
	return nonce
}

// ownersOrdersHold checks an owner's orders, and that its machines are swept. What they hold together is for [fundsAddUp].
func ownersOrdersHold(r *run, result *Result) {
	if !r.Terms.GetMarket() {
		return
	}
	checkOwnerOrders(r, result)
	for rec := range r.withLogs() {
		for _, a := range rec.log.After.GetAccounts() {
			if a.GetOwner() != nil {
				result.expect(a.GetBalance() == 0 || a.GetBalance()+a.GetBond() <= a.GetAllowance(), "epoch %d: %s was not swept", rec.Number, a.GetName())
			}
		}
	}
}

// checkOwnerOrders requires that each of the owner's orders happened once, and that the accounts end as the last ones say.
func checkOwnerOrders(r *run, result *Result) {
	confirmed, fresh := map[uint64]*pb.OwnerOrder{}, map[uint64]int{}
	var sent uint64
	for _, c := range r.Calls {
		request, _ := c.Request.(*pb.PostOrderRequest)
		sent = max(sent, request.GetOwnerOrder().GetNonce())
		if answer, ok := c.Response.(*pb.PostOrderResponse); ok && request.GetOwnerOrder() != nil {
			confirmed[request.GetOwnerOrder().GetNonce()] = request.GetOwnerOrder()
			if !answer.GetRepeated() {
				fresh[request.GetOwnerOrder().GetNonce()]++
			}
		}
	}
	type ties struct {
		signer           string
		allowance, nonce uint64
	}
	want := map[string]ties{}
	for _, nonce := range slices.Sorted(maps.Keys(confirmed)) {
		o := confirmed[nonce]
		result.expect(fresh[nonce] <= 1, "the owner's order %d was said to be new %d times", nonce, fresh[nonce])
		was := want[string(o.GetMachine())]
		want[string(o.GetMachine())] = ties{cmp.Or(string(o.GetNewSigner()), was.signer), cmp.Or(o.GetAllowance(), was.allowance), 0}
		want[string(o.GetOwner())] = ties{nonce: nonce}
	}
	end := r.lastCheckpoint(result)
	if end == nil {
		return
	}
	for _, a := range end.GetAccounts() {
		if w, ok := want[string(a.GetKey())]; ok {
			result.expect(ties{string(a.GetSigner()), a.GetAllowance(), a.GetNonce()} == w,
				"%s ends with another key, allowance or nonce than was confirmed", a.GetName())
			delete(want, string(a.GetKey()))
		}
	}
	result.expect(sent > 0 && uint64(len(confirmed)) == sent && len(want) == 0,
		"%d of the owner's %d orders were confirmed, and %d of their accounts are missing", len(confirmed), sent, len(want))
}
