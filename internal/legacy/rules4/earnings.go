package rules4

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Earnings are a sum of their own: what an account has earned and has not been paid. They stay while the funds
// behind them are locked, or are with an owner's machines. Rules 3 forgot whatever the free balance did not cover.

// netEarnings returns earnings after a gain and a loss. Neither they nor the gain exceed maxSupply.
func netEarnings(earnings, gain, loss uint64) uint64 {
	earnings += gain
	return min(earnings-min(earnings, loss), maxSupply)
}

// settleEarnings books a member's reward, fee and burn. What a machine's earnings do not cover is left for its owner's.
func (l *Ledger) settleEarnings(a *account, next *pb.Account, p *pb.Payout) {
	loss := p.GetFee() + p.GetBurnt()
	a.uncoveredLoss = loss - min(loss, next.GetEarnings()+p.GetReward())
	next.Earnings = netEarnings(next.GetEarnings(), p.GetReward(), loss)
	if l.rules() < protocol.Version4 {
		next.Earnings = min(next.GetEarnings(), next.GetBalance())
	}
}

// sweptEarnings returns an owner's earnings once it has those of a machine, from which a surplus is swept.
func (l *Ledger) sweptEarnings(owners uint64, machine *pb.Account, surplus uint64) uint64 {
	if l.rules() < protocol.Version4 {
		return owners + min(surplus, machine.GetEarnings())
	}
	return netEarnings(owners, machine.GetEarnings(), l.bank.of(machine.GetKey()).uncoveredLoss)
}

// chargeEarnings ends an owner's order.
func (l *Ledger) chargeEarnings(owner *holding, fee uint64) {
	if l.rules() < protocol.Version4 {
		owner.earnings = min(owner.earnings, owner.balance)
		return
	}
	owner.earnings = netEarnings(owner.earnings, 0, fee)
}

// earningsAfter returns an account's earnings once one of an order's transfers is carried out.
func earningsAfter(earnings uint64, o *pb.Order, t *pb.Transfer) uint64 {
	switch {
	case o.GetDeposit():
		return earnings
	case o.GetEarnings():
		return netEarnings(earnings, t.GetCredit(), t.GetDebit())
	}
	return netEarnings(earnings, 0, t.GetDebit())
}

// debitable returns what an order's debits may take of an account, and words for that.
func debitable(h holding, o *pb.Order) (amount uint64, what string) {
	switch freeEarnings := min(h.balance, h.earnings); {
	case o.GetDeposit():
		return h.balance - freeEarnings, "free beside its earnings"
	case o.GetEarnings():
		if h.earnings > freeEarnings {
			return freeEarnings, fmt.Sprintf("of free earnings, and %d more that are locked", h.earnings-freeEarnings)
		}
		return freeEarnings, "of free earnings"
	}
	return h.balance, "free"
}
