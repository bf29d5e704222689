package ledger

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Books returns what a new network takes over if this one ends with the last entry. Every order stands.
// The open epoch is dropped: its claims are refunded, and it pays, burns and weighs nothing. Earlier must be nil.
func (l *Ledger) Books() *pb.Checkpoint {
	origin := &pb.TableOrigin{Params: l.tableUnits, CarriedEpochs: l.summary.GetCarriedEpochs(), PeakPace: l.before.GetTableOrigin().GetPeakPace()}
	books := &pb.Checkpoint{
		Version: l.rules(), Epoch: l.number(), Index: l.index, Stamp: l.now,
		Params: l.nextParams, Module: l.nextModule, TableOrigin: origin,
		Orders: l.orders, PaymentsKey: l.paymentsKey, Backups: l.backups,
		Grants: l.grants, Recovery: l.recovery, PayoutDelayMs: l.payoutDelayMs, Classes: l.classesSoFar(),
	}
	for _, a := range l.bank.sorted() {
		h := a.read()
		h.refund()
		next := a.message(h)
		if !l.hasWeightsNext(next.GetClass()) {
			next.Weight = 0
		}
		l.leaveRetiredClass(next)
		books.Accounts = append(books.Accounts, next)
	}
	return books
}
