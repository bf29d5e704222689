package main

import (
	"cmp"
	"maps"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// adopted returns the machines that got their owner in the epoch.
func (e *epoch) adopted() (machines []*pb.Account) {
	owned := map[string]bool{}
	for _, a := range e.before.GetAccounts() {
		owned[string(a.GetKey())] = a.GetOwner() != nil
	}
	for _, a := range e.after.GetAccounts() {
		if a.GetOwner() != nil && !owned[string(a.GetKey())] {
			machines = append(machines, a)
		}
	}
	return machines
}

// judgeOwners checks that an owner and its machines together hold what they should, and that the machines are swept.
// It takes them out of the two tables of holdings.
func (j *judge) judgeOwners(e *epoch, want, got map[string]uint64) {
	for _, machine := range e.adopted() {
		want[string(machine.GetOwner())] -= e.GetParams().GetFee()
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
