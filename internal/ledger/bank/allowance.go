package bank

import (
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Funds go to a machine only by its owner's order, and come back unasked. So whoever
// has a machine's key can lose what it holds, but none of its owner's balance.

// lack returns by how much a machine holds less than an allowance.
func lack(machine *pb.Account, allowance uint64) uint64 {
	return allowance - min(allowance, protocol.Total(machine))
}

// surplus returns what a machine holds above its allowance, as far as that is free.
func surplus(machine *pb.Account) uint64 {
	total := protocol.Total(machine)
	return min(total-min(total, machine.GetAllowance()), machine.GetBalance())
}

// linesBetween returns the two lines of an amount that goes from one key's account to another's.
func linesBetween(kind pb.LineKind, from, to []byte, amount uint64) (out, in *pb.Line) {
	return &pb.Line{Kind: kind, Amount: -int64(amount), Other: to}, &pb.Line{Kind: kind, Amount: int64(amount), Other: from}
}

// setAllowance also fills the machine up to it, or sweeps what is above it.
func (w *Writer) setAllowance(owner, machine *Account, allowance uint64) {
	machine.changeTies(func(t *ties) { t.allowance = allowance })
	now := machine.Message(machine.Read())
	out, in := linesBetween(pb.LineKind_LINE_KIND_FUNDING, owner.Key[:], machine.Key[:], lack(now, allowance))
	w.move(owner, out)
	w.move(machine, in)

	amount := surplus(now)
	out, in = linesBetween(pb.LineKind_LINE_KIND_SWEEP, machine.Key[:], owner.Key[:], amount)
	machine.Change(func(h *Holding) {
		h.Earnings = 0
		if w.hasRules6() {
			h.FundedIn = w.Index
		}
	})
	w.move(machine, out)
	w.move(owner, in)
	owner.Change(func(h *Holding) { h.Earnings = w.sweptEarnings(h.Earnings, now) })
}

// KeepsAllowance reports whether a machine that leaves is to keep its funds.
func (h Holding) KeepsAllowance() bool { return h.Moving || h.FundedIn > 0 }

// SweepMachines gives each machine's surplus to its owner. It takes the next checkpoint's accounts, in order of key.
func (w *Writer) SweepMachines(accounts []*pb.Account) {
	for _, machine := range accounts {
		if len(machine.GetOwner()) == 0 {
			continue
		}
		at, _ := slices.BinarySearchFunc(accounts, machine.GetOwner(), StoredByKey)
		owner := accounts[at]
		amount := surplus(machine)
		out, in := linesBetween(pb.LineKind_LINE_KIND_SWEEP, machine.GetKey(), owner.GetKey(), amount)
		w.MoveAtSettlement(machine, out)
		w.MoveAtSettlement(owner, in) // guard: sweep-in
		owner.Earnings = w.sweptEarnings(owner.GetEarnings(), machine)
		machine.Earnings = 0
	}
}
