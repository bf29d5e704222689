package ledger

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Books returns what a new network takes over if this one ends with the last entry. Every order stands.
// The open epoch is dropped: its claims are refunded, and it pays, burns and weighs nothing. Earlier must be nil.
func (l *Ledger) Books() *pb.Checkpoint {
	var accounts []*pb.Account
	for _, a := range l.bank.Sorted() {
		h := a.Read()
		h.Refund()
		accounts = append(accounts, a.Message(h))
	}
	books := l.checkpoint(accounts, l.tableOrigin)
	books.Version, books.Epoch = l.rules(), l.number()
	return books
}
