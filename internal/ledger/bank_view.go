package ledger

import (
	"iter"

	"kestrelgrid.example/assay/internal/ledger/bank"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// These are the look-ups of the bank that any reader may make.

// AddressKeys is [bank.View.AddressKeys].
func (v *View) AddressKeys() []*pb.AddressKey { return v.bankView().AddressKeys() }

// Rights returns who may debit at a time.
func (v *View) Rights(network *pb.Network, now int64) address.Rights {
	return address.Rights{
		FirstOperatorKey: network.GetOperatorKey(), Successions: v.Roster().GetSuccessions(), Recovery: v.Recovery(),
		Grants: v.Grants(), PaymentsKey: v.PaymentsKey(), Now: now,
	}
}

// Banned is [bank.View.Banned].
func (v *View) Banned(r bank.Range) iter.Seq[*pb.Account] { return v.bankView().Banned(r) }

// Grants is [bank.View.Grants].
func (v *View) Grants() []*pb.Grant { return v.bankView().Grants() }

// PaymentsKey is [bank.View.PaymentsKey].
func (v *View) PaymentsKey() []byte { return v.bankView().PaymentsKey() }

// Booked is [bank.View.Booked].
func (v *View) Booked() iter.Seq[[]*pb.Line] { return v.bankView().Booked() }

// NoteListed is [bank.View.NoteListed].
func (v *View) NoteListed(more bool) { v.bankView().NoteListed(more) }

// Overtaken is [bank.View.Overtaken].
func (v *View) Overtaken() bool { return v.bankView().Overtaken() }

// Owner is [bank.View.Owner].
func (v *View) Owner(owner string) *pb.Account { return v.bankView().Owner(owner) }

// Machines is [bank.View.Machines].
func (v *View) Machines(owner string, from protocol.Key) iter.Seq[*pb.Account] {
	return v.bankView().Machines(owner, from)
}

// RangeFrom is [bank.View.RangeFrom].
func (v *View) RangeFrom(from protocol.Key, most int) (_ bank.Range, accounts int) {
	return v.bankView().RangeFrom(from, most)
}

// AllAccounts is [bank.View.AllAccounts].
func (v *View) AllAccounts(r bank.Range) iter.Seq[*pb.Account] { return v.bankView().AllAccounts(r) }

// Earners is [bank.View.Earners].
func (v *View) Earners(r bank.Range) iter.Seq[*pb.Account] { return v.bankView().Earners(r) }

// Payees is [bank.View.Payees].
func (v *View) Payees(r bank.Range) iter.Seq[*pb.Account] { return v.bankView().Payees(r) }

// Validators is [bank.View.Validators].
func (v *View) Validators(r bank.Range) iter.Seq[*pb.Account] { return v.bankView().Validators(r) }

// Notices is [bank.View.Notices].
func (v *View) Notices(from int) iter.Seq[*pb.Notice] { return v.bankView().Notices(from) }

// NoticeCount is [bank.View.NoticeCount].
func (v *View) NoticeCount() int { return v.bankView().NoticeCount() }

// PastOrders is [bank.View.PastOrders].
func (v *View) PastOrders(id string) (first *pb.PastOrder, others []*pb.PastOrder) {
	return v.bankView().PastOrders(id)
}

// PastOrder is [bank.View.PastOrder].
func (v *View) PastOrder(id string) *pb.PastOrder { return v.bankView().PastOrder(id) }

// PayoutDelayMs is [bank.View.PayoutDelayMs].
func (v *View) PayoutDelayMs() uint64 { return v.bankView().PayoutDelayMs() }

// Usage is [bank.View.Usage].
func (v *View) Usage() []*pb.Usage { return v.bankView().Usage() }

// Recovery is [bank.View.Recovery].
func (v *View) Recovery() *pb.Recovery { return v.bankView().Recovery() }

// CheckOperatorUnfrozen is [bank.View.CheckOperatorUnfrozen].
func (v *View) CheckOperatorUnfrozen() error { return v.bankView().CheckOperatorUnfrozen() }

// Accounts is [bank.View.Accounts].
func (v *View) Accounts(hosts []string) []*pb.Account { return v.bankView().Accounts(hosts) }

// BookedSoFar is [bank.View.BookedSoFar].
func (v *View) BookedSoFar() []*pb.Line { return v.bankView().BookedSoFar() }

// Orders is [bank.View.Orders].
func (v *View) Orders() []*pb.OrderSummary { return v.bankView().Orders() }
