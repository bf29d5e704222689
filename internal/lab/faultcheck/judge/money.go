package main

import (
	"kestrelgrid.example/assay/internal/lab/faultcheck/record"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// holdings returns what each key holds, and the sum.
func holdings(c *pb.Checkpoint) (held map[string]uint64, sum uint64) {
	held = map[string]uint64{}
	for _, a := range c.GetAccounts() {
		held[string(a.GetKey())] = a.GetBalance() + a.GetBond()
		sum += a.GetBalance() + a.GetBond()
	}
	return held, sum
}

// judgeMoney works out every account from the orders as they were sent, and the payouts.
func (j *judge) judgeMoney(e *epoch, orders map[string]*order) {
	want, _ := holdings(e.before)
	for _, t := range e.transfers(orders) {
		want[string(t.GetHost())] += t.GetCredit() - t.GetDebit()
	}
	for _, a := range e.before.GetAccounts() {
		paid, owed := e.hosts[string(a.GetKey())].GetPayout().GetBackPay(), a.GetUnpaid()
		if e.GetRules() >= 3 {
			want[string(a.GetKey())] += owed
			j.expect("money", e.hosts[string(a.GetKey())] == nil || paid == owed,
				"epoch %d: %s got %d of its unpaid %d", e.GetNumber(), a.GetName(), paid, owed)
		}
	}
	for key, h := range e.hosts {
		j.judgePayout(e, h)
		p := h.GetPayout()
		want[key] += p.GetReward() - p.GetFee() - p.GetBurnt()
	}
	got, sum := holdings(e.after)
	j.judgeOwners(e, want, got)
	for key, amount := range want {
		j.expect("money", got[key] == amount, "epoch %d: %q holds %d, not %d",
			e.GetNumber(), e.hosts[key].GetName(), got[key], amount)
		delete(got, key)
	}
	j.expect("money", len(got) == 0, "epoch %d: %d accounts came from nowhere", e.GetNumber(), len(got))
	t := e.after.GetTotals()
	net := t.GetCredited() + t.GetRewarded() - t.GetDebited() - t.GetFees() - t.GetBurnt()
	j.expect("money", net == sum, "epoch %d: the totals come to %d, and the accounts to %d", e.GetNumber(), net, sum)
}

func (j *judge) judgePayout(e *epoch, h *pb.HostRecord) {
	p, claim, role := h.GetPayout(), h.GetClaim(), record.RoleOf(h.GetName())
	if claim != nil && e.claims[claim.GetIndex()].untrue() {
		j.expect("money", p.GetBurnt() >= claim.GetBond() && p.GetReward() == 0,
			"epoch %d: %s cheated, and got %v", e.GetNumber(), h.GetName(), p)
	}
	// Under rules 2 a lazy validator voted valid.
	if role.Pads() || role == record.Cartel || e.GetRules() < 3 && role == record.Lazy {
		return
	}
	j.expect("P10", p.GetBurnt() == 0 && p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED,
		"epoch %d: %s lost %d for %v; its claim is %v",
		e.GetNumber(), h.GetName(), p.GetBurnt(), p.GetOffence(), finalOutcome(claim))
	if p.GetLeft() || p.GetNextWeight() == 0 {
		j.expect("P10", p.GetBond() == 0, "epoch %d: %s is gone, with %d locked", e.GetNumber(), h.GetName(), p.GetBond())
	}
}
