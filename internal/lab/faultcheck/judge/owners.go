package main

import (
	"cmp"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// freeOrders is how many of an owner's orders in an epoch cost nothing, unless they adopt.
const freeOrders = 16

// charged returns the owner's orders that cost a fee in an epoch, by nonce.
func (j *judge) charged(e *epoch) map[uint64]*pb.OwnerOrder {
	before, after := lastNonce(e.before), lastNonce(e.after)
	orders := map[uint64]*pb.OwnerOrder{}
	for _, c := range j.calls {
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

// judgeOwners checks that an owner and its machines together hold what they should, and that the machines are swept.
// It takes them out of the two tables of holdings.
func (j *judge) judgeOwners(e *epoch, want, got map[string]uint64) {
	for _, o := range j.charged(e) {
		want[string(o.GetOwner())] -= e.GetParams().GetFee()
	}
	excess := map[string]int64{}
	for _, a := range e.after.GetAccounts() {
		key := string(a.GetKey())
		if a.GetOwner() == nil && a.GetNonce() == 0 {
			continue
		}
		if a.GetOwner() != nil {
			j.expect("owner", a.GetBalance() == 0 || got[key] <= a.GetAllowance(), "epoch %d: %s was not swept", e.GetNumber(), a.GetName())
			j.expect("keys", !e.hosts[key].GetPayout().GetLeft(), "epoch %d: a replaced key made %s leave", e.GetNumber(), a.GetName())
		}
		excess[cmp.Or(string(a.GetOwner()), key)] += int64(got[key] - want[key])
		delete(want, key)
		delete(got, key)
	}
	for _, amount := range excess {
		j.expect("owner", amount == 0, "epoch %d: an owner and its machines hold %d too much", e.GetNumber(), amount)
	}
}

// judgeOwnerOrders checks that each of the owner's orders happened once, and that the accounts end as the last ones say.
func (j *judge) judgeOwnerOrders() {
	confirmed, fresh := map[uint64]*pb.OwnerOrder{}, map[uint64]int{}
	var sent uint64
	for _, c := range j.calls {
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
		j.expect("owner", fresh[nonce] <= 1, "the owner's order %d was said to be new %d times", nonce, fresh[nonce])
		was := want[string(o.GetMachine())]
		want[string(o.GetMachine())] = ties{cmp.Or(string(o.GetNewSigner()), was.signer), cmp.Or(o.GetAllowance(), was.allowance), 0}
		want[string(o.GetOwner())] = ties{nonce: nonce}
	}
	for _, a := range j.lastCheckpoint().GetAccounts() {
		if w, ok := want[string(a.GetKey())]; ok {
			j.expect("owner", ties{string(a.GetSigner()), a.GetAllowance(), a.GetNonce()} == w,
				"%s ends with another key, allowance or nonce than was confirmed", a.GetName())
			delete(want, string(a.GetKey()))
		}
	}
	j.expect("owner", sent > 0 && uint64(len(confirmed)) == sent && len(want) == 0,
		"%d of the owner's %d orders were confirmed, and %d of their accounts are missing", len(confirmed), sent, len(want))
}
