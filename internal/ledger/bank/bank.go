// Package bank is the ledger's accounts, and the rules of all that moves their funds or says who may: the operator's
// orders, owners' orders, enrolments and hosts' instructions.
//
// The ledger holds a [State], and tells it the [Moment]. A [View] checks a command and changes nothing. It returns
// a [Change], which a [Writer] carries out. The bank knows nothing of seals, votes or weights: the ledger
// keeps a claim in its host's [Holding], and pays it at the settlement. journal/bank.md has the reasons.
//
//   - Accounts: account.go, ties.go, and lines.go, through which balances change.
//   - The operator's orders: order.go. It asks who may sign (keys.go, grants.go, quota.go), and whether the order is a repeat
//     (order_ids.go) or void (cutoff.go). Its parts are in transfer.go, lease.go, ban.go and payouts.go.
//   - Owners: owner.go, machine.go, fleet.go, enrolment.go and allowance.go.
//   - Cash: earnings.go, deposit.go, payee.go, address.go and instruction.go.
//   - Lost keys: recovery.go.
//   - Readers: view.go, listing.go and exact.go.
package bank

import (
	"kestrelgrid.example/assay/internal/support/undo"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// State is the bank in one epoch. A reader has its own copy of the fields.
// What they point to is fixed, replaced whole, or only added to, so it needs no lock.
type State struct {
	*accounts
	Totals Totals
	// Rekeyed is set once any host's signer has been replaced in this epoch.
	Rekeyed bool
	// past is nil unless the State is exact.
	past *undo.Past
	// ended is the last entry that was applied whole, and ordersListed counts the epoch's orders up to it.
	ended        uint64
	ordersListed int

	// pastOrders and cutoffs are for a Writer alone. Both are in order of time, and a subject's last cutoff is the one in force.
	pastOrders []*pb.PastOrder
	cutoffs    []*pb.Cutoff
	// oldOrders has the last order under each ID in the checkpoint, and newOrders in the open epoch.
	oldOrders map[string]*keptOrder
	newOrders *lookup[string, *keptOrder]
	// cutoffsBySubject has only added keys, since a cutoff can be replaced.
	cutoffsBySubject *lookup[string, *pb.Cutoff]
	// barsEndAt is when the barred subjects are free again, or 0 if there are none.
	barsEndAt int64

	// paymentsKey is empty if there is none.
	paymentsKey []byte
	epochUses   *lookup[string, epochUse]
	// grants, usage and recovery are replaced whole.
	grants   []*pb.Grant
	usage    []*pb.Usage
	recovery *pb.Recovery
	// formerGrants keeps what keys had spent when they lost their grants. It is replaced whole.
	formerGrants []*pb.Grant
	// pulseAt is when the log must next show that it runs, or 0 if no recovery waits.
	pulseAt int64

	// payoutDelayMs is 0 in a network that takes no addresses.
	payoutDelayMs uint64
	// delayedIn is the entry of this epoch that gave the network its first payout delay, or 0.
	delayedIn uint64
	// addressKeys is replaced whole.
	addressKeys []*pb.AddressKey
	// settlementLines are those that the settlement booked after its payouts.
	settlementLines map[protocol.Key][]*pb.Line
}

// View is the bank at one moment. An account may show later entries too, unless the State is exact.
type View struct {
	*State
	Moment
}

// Writer changes the bank. Only the goroutine that applies entries may have one.
type Writer struct {
	View
	// CarryOutRest carries out the parts of an order that are not the bank's.
	CarryOutRest func(*pb.Order)
}

// Change carries out a command that has been checked. It is nil if there is nothing to do, as after most refusals.
type Change func(*Writer)

// Advance does what the time since the last entry brings about.
func (w *Writer) Advance(lastStamp int64) {
	if w.hasCome(w.barsEndAt) {
		w.endBars()
	}
	if w.hasCome(w.pulseAt) {
		w.StretchDelays(lastStamp)
	}
	w.recovery = w.withNextKey(w.recovery)
}

// NextTicks returns the record times at which the bank needs an entry of any kind. 0 stands for never.
func (s *State) NextTicks() [2]int64 { return [2]int64{s.pulseAt, s.barsEndAt} }

// CarryForward ends what has run out for an account, once it has been paid. next is its account in the next checkpoint.
func (w *Writer) CarryForward(a *Account, next *pb.Account) {
	w.settleRecovery(next)
	w.countWaits(next)
	w.dropEndedTokens(next)
	w.dropEndedBan(next)
	w.notifyOfEndings(a, next)
}
