package promise

import (
	"cmp"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// fundsAddUp works out every account, and every statement that was read, from the orders as they were sent and the payouts.
func fundsAddUp(r *run, result *Result) {
	statements := r.wholeStatements()
	for rec := range r.withLogs() {
		due := r.causes(rec)
		checkHoldings(r, rec, due, result)
		checkLines(r, rec, statements, due, result)
	}
}

// holdings returns what each key holds, and the sum.
func holdings(c *pb.Checkpoint) (held map[string]uint64, sum uint64) {
	held = map[string]uint64{}
	for _, a := range c.GetAccounts() {
		held[string(a.GetKey())] = a.GetBalance() + a.GetBond()
		sum += a.GetBalance() + a.GetBond()
	}
	return held, sum
}

// cause is why an account's funds changed.
type cause struct {
	host, order, other string
	kind               pb.LineKind
}

// causes returns every amount that an epoch should move, other than between an owner and its machines.
func (r *run) causes(rec *record) map[cause]int64 {
	due := map[cause]int64{}
	for _, o := range r.carriedOut(rec) {
		for _, t := range o.GetTransfers() {
			if !overdraws(t) {
				due[cause{host: string(t.GetHost()), order: o.GetId(), kind: pb.LineKind_LINE_KIND_CREDIT}] += int64(t.GetCredit())
				due[cause{host: string(t.GetHost()), order: o.GetId(), kind: pb.LineKind_LINE_KIND_DEBIT}] -= int64(t.GetDebit())
			}
		}
	}
	rec.addFleetFees(due)
	for _, row := range r.imports(rec) {
		due[cause{host: string(row.GetHost()), kind: pb.LineKind_LINE_KIND_OPENING}] = int64(row.GetBalance())
	}
	for _, o := range r.charged(rec) {
		due[cause{host: string(o.GetOwner()), other: string(o.GetMachine()), kind: pb.LineKind_LINE_KIND_FEE}] -= int64(rec.summary.GetParams().GetFee())
	}
	for key, h := range rec.hosts {
		for kind, amount := range payoutLines(h.GetPayout()) {
			due[cause{host: key, kind: kind}] = amount
		}
	}
	return due
}

// checkHoldings takes an owner and its machines together, since funding and sweeps move funds among them.
func checkHoldings(r *run, rec *record, due map[cause]int64, result *Result) {
	purses := map[string]string{}
	for _, a := range rec.log.After.GetAccounts() {
		if a.GetOwner() != nil {
			purses[string(a.GetKey())] = string(a.GetOwner())
		}
	}
	excess := map[string]int64{}
	add := func(key string, amount int64) { excess[cmp.Or(purses[key], key)] += amount }
	before, _ := holdings(rec.log.Before)
	after, sum := holdings(rec.log.After)
	for key, amount := range before {
		add(key, -int64(amount))
	}
	for c, amount := range due {
		add(c.host, -amount)
	}
	for key, amount := range after {
		if _, known := excess[cmp.Or(purses[key], key)]; !known {
			result.broken(rec.Number, "the account of %s came from nowhere", r.label([]byte(key)))
		}
		add(key, int64(amount))
	}
	for key, amount := range excess {
		result.expect(amount == 0, "epoch %d: %s, with any machines that it owns, holds %+d more than orders and pay give it",
			rec.Number, r.label([]byte(key)), amount)
	}
	t := rec.log.After.GetTotals()
	net := t.GetCredited() + t.GetRewarded() - t.GetDebited() - t.GetFees() - t.GetBurnt()
	result.expect(net == sum, "epoch %d: the totals come to %d, and the accounts to %d", rec.Number, net, sum)
}

// checkLines requires that an epoch's lines have exactly the amounts that are due, and end at what each account holds.
// With a market every statement must have been read.
func checkLines(r *run, rec *record, statements map[string][]*pb.Line, due map[cause]int64, result *Result) {
	judged := func(key string) bool { return statements[key] != nil || r.Terms.GetMarket() }
	if rec.Number == 1 {
		first, _ := holdings(rec.log.Before)
		for key, amount := range first {
			due[cause{host: key, kind: pb.LineKind_LINE_KIND_OPENING}] += int64(amount)
		}
	}
	held, _ := holdings(rec.log.After)
	for key, amount := range held {
		var total uint64
		for _, line := range statements[key] {
			if line.GetEpoch() <= rec.Number {
				total = line.GetTotal()
			}
			if line.GetEpoch() == rec.Number {
				due[causeOf(key, line)] -= line.GetAmount()
			}
		}
		if judged(key) {
			result.expect(total == amount, "epoch %d: the lines of %s come to %d, and it holds %d", rec.Number, r.label([]byte(key)), total, amount)
		}
	}
	for c, amount := range due {
		if judged(c.host) {
			result.expect(amount == 0, "epoch %d: %s lacks %d in lines of %v %s", rec.Number, r.label([]byte(c.host)), amount, c.kind, c.order)
		}
	}
}

// causeOf gives the two lines of a funding or a sweep one cause, so that they must cancel.
func causeOf(key string, line *pb.Line) cause {
	c := cause{key, line.GetOrder(), string(line.GetOther()), line.GetKind()}
	if c.kind == pb.LineKind_LINE_KIND_FUNDING || c.kind == pb.LineKind_LINE_KIND_SWEEP {
		c.host, c.other = min(c.host, c.other), max(c.host, c.other)
	}
	return c
}
