package bank

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Earnings are a sum of their own: what an account has earned and has not been paid. They stay while the funds
// behind them are locked, or are with an owner's machines.

// netEarnings returns earnings after a gain and a loss. Neither they nor the gain exceed MaxSupply.
func netEarnings(earnings, gain, loss uint64) uint64 {
	earnings += gain
	return min(earnings-min(earnings, loss), MaxSupply)
}

// SettleEarnings books a member's reward, fee and burn. What a machine's earnings do not cover is left for its owner's.
func (a *Account) SettleEarnings(next *pb.Account, p *pb.Payout) {
	loss := p.GetFee() + p.GetBurnt()
	a.uncoveredLoss = loss - min(loss, next.GetEarnings()+p.GetReward())
	next.Earnings = netEarnings(next.GetEarnings(), p.GetReward(), loss)
}

// sweptEarnings returns an owner's earnings once it has those of a machine.
func (w *Writer) sweptEarnings(owners uint64, machine *pb.Account) uint64 {
	return netEarnings(owners, machine.GetEarnings(), w.Of(machine.GetKey()).uncoveredLoss)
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

// debitable returns what one of an order's debits may take of an account, and words for that.
func debitable(h Holding, o *pb.Order, t *pb.Transfer) (amount uint64, what string) {
	switch freeEarnings := min(h.Balance, h.Earnings); {
	case t.GetAddress() != "" && o.GetAlreadyPaid():
	case t.GetAddress() != "":
		return dueAt(&h, t.GetAddress())
	case o.GetEarnings() && h.payee != nil && protocol.Payable(h.funds()) < freeEarnings:
		return protocol.Payable(h.funds()), "of earnings that are neither frozen nor behind a held credit"
	case o.GetDeposit():
		return h.Balance - freeEarnings, "free beside its earnings"
	case o.GetEarnings():
		if h.Earnings > freeEarnings {
			return freeEarnings, fmt.Sprintf("of free earnings, and %d more that are locked", h.Earnings-freeEarnings)
		}
		return freeEarnings, "of free earnings"
	}
	return h.Balance, "free"
}
