package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"strings"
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

func checkOwnerOrderShape(o *pb.OwnerOrder) error {
	if o.GetRecovery() != nil {
		return checkOwnersStepShape(o)
	}
	if isFleetOrder(o) {
		return checkFleetOrderShape(o)
	}
	if err := cmp.Or(checkKey(o.GetOwner()), checkIdentity(o.GetMachine(), o.GetName())); err != nil {
		return err
	}
	switch c := o.GetConsent(); {
	case c == nil && o.GetName() == "" && len(o.GetNewSigner()) == 0 && o.Allowance == nil:
		return malformed("the owner's order is empty")
	case bytes.Equal(o.GetMachine(), o.GetOwner()):
		return malformed("an owner cannot be its own machine")
	case c != nil && (!bytes.Equal(c.GetHost(), o.GetMachine()) || !bytes.Equal(c.GetOwner(), o.GetOwner())):
		return malformed("the consent is that of host %.32x to owner %.32x", c.GetHost(), c.GetOwner())
	case (len(c.GetApprover()) > 0 || len(c.GetApproval()) > 0) && checkKey(c.GetApprover()) != nil:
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
	return checkKey(signer)
}

// verifyOwnerOrder refuses a new key that cannot sign, and a consent or an approval that its key did not sign.
func (v Verifier) verifyOwnerOrder(o *pb.OwnerOrder) error {
	if len(o.GetNewSigner()) > 0 {
		if err := protocol.CheckKey(o.GetNewSigner()); err != nil {
			return err
		}
	}
	if c := o.GetConsent(); len(c.GetApprover()) > 0 {
		if err := protocol.CheckAnySignature(c.GetApprover(), protocol.ApprovalHash(v.id, c), c.GetApproval()); err != nil {
			return err
		}
	}
	if c := o.GetConsent(); c != nil {
		return protocol.CheckSignature(c.GetHost(), protocol.ConsentHash(v.id, c), c.GetSignature())
	}
	return cmp.Or(verifyFleetOrder(o), verifyCountersignature(o.GetRecovery(), protocol.OwnerOrderHash(v.id, o)))
}

func (s *state) planOwnerOrder(o *pb.OwnerOrder) (change, error) {
	if o.GetRecovery().GetTakeOver() {
		return s.planOwnersTakeover(o)
	}
	owner, hash := s.bank.of(o.GetOwner()), protocol.OwnerOrderHash(s.network, o)
	// These come before the nonce: a reader that finds any effect of the order then finds its hash too.
	refusal, notOwners := s.checkOwnersParts(o, owner), s.checkOwnersKey(owner, o.GetSigner(), o.GetRecovery())
	dead, exposed := s.needLive(o, ownersSubjects(o)...), s.needEncrypted(o)
	switch t := s.counted(owner); {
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
	case s.hasRules6() && len(t.machines) < leastFleet(o):
		return nil, wrongKey("key %x is the owner of %d machines, and the order is about %d", o.GetOwner(), len(t.machines), len(o.GetChanges()))
	case o.GetNonce() > t.nonce+1:
		refusal = pb.Refuse(pb.Reason_REASON_CONFLICT, "this owner's next order has nonce %d, not %d", t.nonce+1, o.GetNonce())
	case t.ordersGiven >= spareOrders+ordersAMachine*len(t.machines):
		refusal = pb.Refuse(pb.Reason_REASON_LIMIT, "this owner has given all %d orders that it may in an hour of epoch %d", t.ordersGiven, s.number())
	case s.hasRules6() && t.changesMade+len(o.GetChanges()) > spareChanges+ordersAMachine*len(t.machines):
		refusal = pb.Refuse(pb.Reason_REASON_LIMIT, "this owner has made %d changes in epoch %d, so it cannot make %d more", t.changesMade, s.number(), len(o.GetChanges()))
	}
	if refusal != nil {
		return func(l *Ledger) { l.cutOffOwner(owner) }, refusal
	}
	return func(l *Ledger) { l.carryOutForOwner(o, hash, owner) }, nil
}

// renewCounts starts an owner's counts again an hour after their first order, since a held epoch may never end.
func (s *state) renewCounts(t *ties) {
	if s.hasRules6() && s.now >= t.countsEndAt {
		t.ordersGiven, t.changesMade, t.countsEndAt = 0, 0, s.now+time.Hour.Milliseconds()
	}
}

// counted returns a copy of an owner's ties, with the counts that its next order adds to.
func (s *state) counted(owner *account) *ties {
	t := *owner.readTies()
	s.renewCounts(&t)
	return &t
}

// leastFleet returns the last step that a fleet passes before it has as many machines as an order changes.
func leastFleet(o *pb.OwnerOrder) int { return len(o.GetChanges()) / fleetStep * fleetStep }

func (s *state) checkOwnersParts(o *pb.OwnerOrder, owner *account) error {
	if o.GetRecovery() != nil {
		return checkOwnersAppointment(o, owner)
	}
	if isFleetOrder(o) {
		return s.checkFleetOrder(o, owner)
	}
	machine := s.bank.of(o.GetMachine())
	missing := lack(machine.message(machine.read()), o.GetAllowance())
	return cmp.Or(s.checkOwnership(o, owner, machine), s.checkMachineName(o, owner, machine), checkCovers(owner, missing, s.ownersFee(o, owner)))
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
func (l *Ledger) cutOffOwner(owner *account) {
	owner.changeTies(func(t *ties) { t.ordersRefused++ })
	subject := ownerSubject(owner.key[:])
	if owner.readTies().ordersRefused < spareRefusals {
		l.cutOff(subject)
		return
	}
	l.bar(subject)
}

// needRecent refuses something that was signed in a later epoch, or too long ago.
func (s *state) needRecent(what string, signedIn uint64) error {
	if signedIn > s.number() {
		return s.needEpoch(signedIn)
	}
	if orderExpired(signedIn, s.number()) {
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "the %s was signed over %d epochs ago", what, protocol.OrderEpochs)
	}
	return nil
}

// checkOwnership refuses an order about a machine that is not the owner's, and that the order cannot make so.
func (s *state) checkOwnership(o *pb.OwnerOrder, owner, machine *account) error {
	owners, machines := owner.readTies(), machine.readTies()
	switch {
	case o.GetConsent() == nil && !bytes.Equal(machines.owner, o.GetOwner()):
		return wrongKey("key %x is not the owner of host %x", o.GetOwner(), o.GetMachine())
	case o.GetConsent() == nil:
		return nil
	case len(machines.owner) > 0 || machines.nonce > 0:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x has an owner already, or is one", o.GetMachine())
	case len(owners.owner) > 0 || owner != nil && owner.weight > 0 || owner.read().score > 0:
		return wrongKey("key %x is a host's, and an owner needs a key that no machine has", o.GetOwner())
	case owner != nil && owner.weightedEpoch > 0 && owners.nonce == 0:
		// A thief would otherwise leave with a host's key, and pass its funds to a machine of its own.
		return wrongKey("key %x has been a host's, and an owner needs a key that no machine has had", o.GetOwner())
	case machine.read().payee.GetFrozen():
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the operator has frozen host %x, so its funds cannot pass to an owner", o.GetMachine())
	case machine.read().payee.GetClosed() && s.hasRules6():
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "host %x has closed its account, so its funds cannot pass to an owner", o.GetMachine())
	case len(owners.machines) >= protocol.MaxMachines:
		return errTooManyMachines
	}
	return cmp.Or(needUnbannedOwner(owner), s.refuseNewMachine(machine),
		s.needRecent("consent", o.GetConsent().GetEpoch()), s.needApproval(o.GetConsent(), owner, machine))
}

// needApproval keeps a host's key, which a thief may have, from giving away the host's funds or weight.
func (s *state) needApproval(c *pb.Consent, owner, machine *account) error {
	const needs = "needs the approval of the operator's present key: ask the operator to run `assay approve` on the consent"
	switch {
	case s.checkRight(c.GetApprover(), pb.Right_RIGHT_APPROVE) == nil:
	case machine != nil:
		return wrongKey("host %x has an account, so its adoption %s", c.GetHost(), needs)
	case owner.readTies().nonce == 0 && !protocol.HasOwnersMark(c.GetOwner()):
		return wrongKey("key %x does not end in 000 as a new owner's does, and may be a host's, so its first adoption %s", c.GetOwner(), needs)
	}
	return nil
}

// checkMachineName keeps an owner to names under its own, so that it cannot take one that the operator is about to use.
func (s *state) checkMachineName(o *pb.OwnerOrder, owner, machine *account) error {
	name, old, owners := o.GetName(), machine.read().name, owner.read().name
	switch {
	case name == "" || name == old:
	case old != "":
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is named %q, not %q", o.GetMachine(), old, name)
	case owners == "" || !strings.HasPrefix(name, owners+"/"):
		return wrongKey("an owner with a name can give only names that start with it and a slash")
	case s.bank.byName.get(name) != nil:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the name %q belongs to another key", name)
	}
	return nil
}

// checkCovers refuses what takes more from an owner than it has.
func checkCovers(owner *account, missing, fee uint64) error {
	if free := owner.read().balance; fee > free || missing > free-fee {
		return pb.Refuse(pb.Reason_REASON_UNFUNDED, "the owner has %d, and this takes %d for machines and a fee of %d", free, missing, fee)
	}
	return nil
}

// ownersFee is charged because an owner's or a machine's account, and every order, is kept for good.
func (s *state) ownersFee(o *pb.OwnerOrder, owner *account) uint64 {
	switch t := s.counted(owner); {
	case len(o.GetChanges()) > 0:
		return s.feeOfChanges(len(o.GetChanges()))
	case o.GetConsent() == nil && t.nonce > 0 && t.ordersGiven < spareOrders:
		return 0
	}
	return s.params().GetFee()
}

func (l *Ledger) carryOutForOwner(o *pb.OwnerOrder, hash []byte, owner *account) {
	l.bank.transferring.Lock()
	defer l.bank.transferring.Unlock()
	fee := l.ownersFee(o, owner)
	l.remember(owner)
	owner.changeTies(func(t *ties) {
		l.renewCounts(t)
		t.nonce, t.ordersGiven = o.GetNonce(), t.ordersGiven+1
		t.changesMade += len(o.GetChanges())
		t.lastOrders = append(t.lastOrders, hash)
	})
	switch {
	case o.GetRecovery() != nil:
		l.appointForOwner(owner, o.GetRecovery())
	case isFleetOrder(o):
		l.carryOutForFleet(o, owner, fee)
	default:
		l.carryOutForMachine(o, owner, fee)
	}
}

func (l *Ledger) carryOutForMachine(o *pb.OwnerOrder, owner *account, fee uint64) {
	machine := l.bank.open(o.GetMachine())
	l.remember(machine)
	if o.GetName() != "" {
		machine.change(func(h *holding) { h.name = o.GetName() })
		l.bank.byName.add(o.GetName(), machine)
	}
	if o.GetConsent() != nil {
		l.adopt(owner, machine)
	}
	l.chargeOwner(owner, fee, machine.key[:])
	l.changeMachine(owner, machine, o.GetNewSigner(), o.Allowance)
	l.netOwnersFee(owner, fee)
}

func (l *Ledger) chargeOwner(owner *account, fee uint64, forMachine []byte) {
	l.move(owner, &pb.Line{Kind: pb.LineKind_LINE_KIND_FEE, Amount: -int64(fee), Other: forMachine})
	l.totals.Fees.Add(fee)
}

// netOwnersFee comes last in an order, so that the earnings which it sweeps can cover its fee.
func (l *Ledger) netOwnersFee(owner *account, fee uint64) {
	owner.change(func(h *holding) { h.earnings = netEarnings(h.earnings, 0, fee) })
}

func (l *Ledger) changeMachine(owner, machine *account, signer []byte, allowance *uint64) {
	// Naming the key in force again voids nothing, so the same command is safe to repeat.
	if len(signer) > 0 && !bytes.Equal(signer, machine.readTies().signer) {
		l.replaceSigner(machine, signer)
	}
	if allowance != nil {
		l.setAllowance(owner, machine, *allowance)
	}
}

func (l *Ledger) adopt(owner, machine *account) {
	passPayeeOn(owner, machine)
	machine.changeTies(func(t *ties) { t.owner = owner.key[:] })
	owner.changeTies(func(t *ties) {
		at, _ := slices.BinarySearchFunc(t.machines, machine.key[:], byKey)
		t.machines = slices.Insert(slices.Clone(t.machines), at, machine)
	})
	if count := len(owner.readTies().machines); count%fleetStep == 0 && l.hasRules6() {
		l.cutOff(fleetSubject(owner.key[:], count))
	}
}

// replaceSigner also undoes what the old key has done in this epoch, as far as nothing rests on it yet.
func (l *Ledger) replaceSigner(machine *account, signer []byte) {
	machine.changeTies(func(t *ties) { t.signer = signer })
	l.rekeyed = true
	machine.change(func(h *holding) { h.leaving = false })
	if l.phase() == pb.Phase_PHASE_WORK && machine.read().score > 0 {
		machine.change((*holding).refund)
		l.counts().Claims--
	}
}
