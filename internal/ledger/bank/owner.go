package bank

import (
	"bytes"
	"cmp"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// In one epoch, or an hour of it, an owner may give spareOrders, and ordersAMachine for each of its machines. So it cannot fill the log.
// Only the spare ones are free. Refusals are logged too, up to spareRefusals.
const (
	spareOrders    = 16
	ordersAMachine = 4
	spareRefusals  = 16
	// Its orders may make spareChanges, and ordersAMachine for each machine, since every keeper holds their lines in memory.
	spareChanges = 256
	// An order about far more machines than its owner has stays out of the log, where it would cost nothing.
	// The growth of the fleet voids it instead, with a cutoff at every fleetStep machines.
	fleetStep = 16
)

var errTooManyMachines = pb.Refuse(pb.Reason_REASON_LIMIT, "an owner has at most %d machines", protocol.MaxMachines)

// CheckOwnerOrderShape refuses an owner's order that no state would accept.
func CheckOwnerOrderShape(o *pb.OwnerOrder) error {
	if o.GetRecovery() != nil {
		return checkOwnersStepShape(o)
	}
	if isFleetOrder(o) {
		return checkFleetOrderShape(o)
	}
	if err := cmp.Or(CheckKey(o.GetOwner()), CheckIdentity(o.GetMachine(), o.GetName())); err != nil {
		return err
	}
	switch c := o.GetConsent(); {
	case c == nil && o.GetName() == "" && len(o.GetNewSigner()) == 0 && o.Allowance == nil:
		return malformed("the owner's order is empty")
	case bytes.Equal(o.GetMachine(), o.GetOwner()):
		return malformed("an owner cannot be its own machine")
	case c != nil && (!bytes.Equal(c.GetHost(), o.GetMachine()) || !bytes.Equal(c.GetOwner(), o.GetOwner())):
		return malformed("the consent is that of host %.32x to owner %.32x", c.GetHost(), c.GetOwner())
	case (len(c.GetApprover()) > 0 || len(c.GetApproval()) > 0) && CheckKey(c.GetApprover()) != nil:
		return malformed("an approval names the operator's key that signed it")
	}
	return checkNewSigner(o.GetNewSigner(), o.GetMachine(), o.GetOwner())
}

func checkNewSigner(signer, machine, owner []byte) error {
	switch {
	case len(signer) == 0:
		return nil
	case bytes.Equal(signer, machine) || bytes.Equal(signer, owner):
		return malformed("a machine's new key can be neither its first key nor its owner's")
	}
	return CheckKey(signer)
}

// VerifyOwnerOrder refuses a new key that cannot sign, and a consent or an approval that its key did not sign.
func VerifyOwnerOrder(networkID []byte, o *pb.OwnerOrder) error {
	if len(o.GetNewSigner()) > 0 {
		if err := protocol.CheckKey(o.GetNewSigner()); err != nil {
			return err
		}
	}
	if c := o.GetConsent(); len(c.GetApprover()) > 0 {
		if err := protocol.CheckAnySignature(c.GetApprover(), protocol.ApprovalHash(networkID, c), c.GetApproval()); err != nil {
			return err
		}
	}
	if c := o.GetConsent(); c != nil {
		return protocol.CheckSignature(c.GetHost(), protocol.ConsentHash(networkID, c), c.GetSignature())
	}
	return cmp.Or(verifyFleetOrder(o), verifyCountersignature(o.GetRecovery(), protocol.OwnerOrderHash(networkID, o)))
}

// PlanOwnerOrder checks an owner's order whose shape and signatures are sound.
func (v *View) PlanOwnerOrder(o *pb.OwnerOrder) (Change, error) {
	if o.GetRecovery().GetTakeOver() {
		return v.planOwnersTakeover(o)
	}
	owner, hash := v.Of(o.GetOwner()), protocol.OwnerOrderHash(v.Network, o)
	// These come before the nonce: a reader that finds any effect of the order then finds its hash too.
	refusal, notOwners := v.checkOwnersParts(o, owner), v.checkOwnersKey(owner, o.GetSigner(), o.GetRecovery())
	dead, exposed := v.needLive(o, ownersSubjects(o)...), v.needEncrypted(o)
	switch t := v.counted(owner); {
	case owner == nil:
		// Any key could fill the log with these. The credit that opens the account voids the order instead.
		return nil, errNoOwner(o, dead)
	case o.GetNonce() <= t.nonce:
		return nil, t.checkRepeat(o.GetNonce(), hash)
	case notOwners != nil:
		return nil, notOwners
	case exposed != nil:
		return nil, exposed
	case dead != nil:
		return nil, whyRefused(dead, refusal)
	case len(t.owner) > 0:
		return nil, wrongKey("key %x is a machine's, and so never an owner's", o.GetOwner())
	case v.hasRules6() && len(t.machines) < leastFleet(o):
		return nil, wrongKey("key %x is the owner of %d machines, and the order is about %d", o.GetOwner(), len(t.machines), len(o.GetChanges()))
	case o.GetNonce() > t.nonce+1:
		refusal = pb.Refuse(pb.Reason_REASON_CONFLICT, "this owner's next order has nonce %d, not %d", t.nonce+1, o.GetNonce())
	case t.ordersGiven >= spareOrders+ordersAMachine*len(t.machines):
		refusal = pb.Refuse(pb.Reason_REASON_LIMIT, "this owner has given all %d orders that it may in an hour of epoch %d", t.ordersGiven, v.number())
	case v.hasRules6() && t.changesMade+len(o.GetChanges()) > spareChanges+ordersAMachine*len(t.machines):
		refusal = pb.Refuse(pb.Reason_REASON_LIMIT, "this owner has made %d changes in epoch %d, so it cannot make %d more", t.changesMade, v.number(), len(o.GetChanges()))
	}
	if refusal != nil {
		return func(w *Writer) { w.cutOffOwner(owner) }, refusal
	}
	return func(w *Writer) { w.carryOutForOwner(o, hash, owner) }, nil
}

// renewCounts starts an owner's counts again an hour after their first order, since a held epoch may never end.
func (v *View) renewCounts(t *ties) {
	if v.hasRules6() && v.Now >= t.countsEndAt {
		t.ordersGiven, t.changesMade, t.countsEndAt = 0, 0, v.Now+time.Hour.Milliseconds()
	}
}

// counted returns a copy of an owner's ties, with the counts that its next order adds to.
func (v *View) counted(owner *Account) *ties {
	t := *owner.readTies()
	v.renewCounts(&t)
	return &t
}

// leastFleet returns the last step that a fleet passes before it has as many machines as an order changes.
func leastFleet(o *pb.OwnerOrder) int { return len(o.GetChanges()) / fleetStep * fleetStep }

func (v *View) checkOwnersParts(o *pb.OwnerOrder, owner *Account) error {
	if o.GetRecovery() != nil {
		return checkOwnersAppointment(o, owner)
	}
	if isFleetOrder(o) {
		return v.checkFleetOrder(o, owner)
	}
	machine := v.Of(o.GetMachine())
	missing := lack(machine.Message(machine.Read()), o.GetAllowance())
	return cmp.Or(v.checkOwnership(o, owner, machine), v.checkMachineName(o, owner, machine), checkCovers(owner, missing, v.ownersFee(o, owner)))
}

// errNoOwner is final only for an order that the opening of the account will void. Any other is too early.
func errNoOwner(o *pb.OwnerOrder, dead error) error {
	if pb.ReasonOf(dead) == pb.Reason_REASON_TOO_EARLY {
		return dead
	}
	if o.GetNonce() > 1 {
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "key %x has no account, so the order with nonce %d may count only later", o.GetOwner(), o.GetNonce())
	}
	return pb.Refuse(pb.Reason_REASON_UNFUNDED, "key %x has no account; ask the operator for credit, and then make the order again", o.GetOwner())
}

// checkRepeat refuses an order whose nonce is used, unless it is known to be the one that used it.
func (t *ties) checkRepeat(nonce uint64, hash []byte) error {
	switch back := t.nonce - nonce; {
	case nonce > 0 && back >= uint64(len(t.lastOrders)):
		return pb.Refuse(pb.Reason_REASON_TOO_LATE,
			"an order with nonce %d was carried out in an earlier epoch, and later ones since; it may have been this one", nonce)
	case nonce == 0 || !bytes.Equal(t.lastOrders[len(t.lastOrders)-1-int(back)], hash):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "this owner's next order has nonce %d, not %d", t.nonce+1, nonce)
	}
	return nil
}

// cutOffOwner voids all that an owner has signed so far, and bars it after its last spare refusal.
func (w *Writer) cutOffOwner(owner *Account) {
	owner.changeTies(func(t *ties) { t.ordersRefused++ })
	subject := ownerSubject(owner.Key[:])
	if owner.readTies().ordersRefused < spareRefusals {
		w.CutOff(subject)
		return
	}
	w.bar(subject)
}

// checkCovers refuses what takes more from an owner than it has.
func checkCovers(owner *Account, missing, fee uint64) error {
	if free := owner.Read().Balance; fee > free || missing > free-fee {
		return pb.Refuse(pb.Reason_REASON_UNFUNDED, "the owner has %d, and this takes %d for machines and a fee of %d", free, missing, fee)
	}
	return nil
}

// ownersFee is charged because an owner's or a machine's account, and every order, is kept for good.
func (v *View) ownersFee(o *pb.OwnerOrder, owner *Account) uint64 {
	switch t := v.counted(owner); {
	case len(o.GetChanges()) > 0:
		return v.feeOfChanges(len(o.GetChanges()))
	case o.GetConsent() == nil && t.nonce > 0 && t.ordersGiven < spareOrders:
		return 0
	}
	return v.params().GetFee()
}

func (w *Writer) carryOutForOwner(o *pb.OwnerOrder, hash []byte, owner *Account) {
	w.transferring.Lock()
	defer w.transferring.Unlock()
	fee := w.ownersFee(o, owner)
	w.remember(owner)
	owner.changeTies(func(t *ties) {
		w.renewCounts(t)
		t.nonce, t.ordersGiven = o.GetNonce(), t.ordersGiven+1
		t.changesMade += len(o.GetChanges())
		t.lastOrders = append(t.lastOrders, hash)
	})
	switch {
	case o.GetRecovery() != nil:
		w.appointForOwner(owner, o.GetRecovery())
	case isFleetOrder(o):
		w.carryOutForFleet(o, owner, fee)
	default:
		w.carryOutForMachine(o, owner, fee)
	}
}

func (w *Writer) chargeOwner(owner *Account, fee uint64, forMachine []byte) {
	w.move(owner, &pb.Line{Kind: pb.LineKind_LINE_KIND_FEE, Amount: -int64(fee), Other: forMachine})
	w.Totals.Fees.Add(fee)
}

// netOwnersFee comes last in an order, so that the earnings which it sweeps can cover its fee.
func (w *Writer) netOwnersFee(owner *Account, fee uint64) {
	owner.Change(func(h *Holding) { h.Earnings = netEarnings(h.Earnings, 0, fee) })
}
