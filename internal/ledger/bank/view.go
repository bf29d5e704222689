package bank

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Accounts is Account for several hosts. It never shows part of an order, and so waits for one that is being carried out.
func (v *View) Accounts(hosts []string) []*pb.Account {
	v.transferring.RLock()
	defer v.transferring.RUnlock()
	accounts := make([]*pb.Account, len(hosts))
	for i, host := range hosts {
		a := v.then(v.findThen(host))
		accounts[i] = a.Message(a.Read())
	}
	return accounts
}

// BookedSoFar returns the open epoch's lines in order of time, without their indexes. Some may be of later entries than the View's.
func (v *View) BookedSoFar() []*pb.Line { return v.booked.all() }

// Orders returns the epoch's orders as they were carried out. Some may be of later entries, unless the View is exact.
func (v *View) Orders() []*pb.OrderSummary {
	if v.past != nil {
		return v.orders.all()[:v.ordersListed]
	}
	return v.orders.all()
}
