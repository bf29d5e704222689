package rules4

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// In one epoch an owner may give spareOrders, and ordersAMachine for each of its machines. So it cannot fill the log.
// Only the spare ones are free. Refusals are logged too, up to spareRefusals.
const (
	spareOrders    = 16
	ordersAMachine = 4
	spareRefusals  = 16
)

func checkOwnerOrderShape(o *pb.OwnerOrder) error {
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
	case bytes.Equal(o.GetNewSigner(), o.GetMachine()) || bytes.Equal(o.GetNewSigner(), o.GetOwner()):
		return malformed("a machine's new key can be neither its first key nor its owner's")
	case len(o.GetNewSigner()) > 0:
		return checkKey(o.GetNewSigner())
	}
	return nil
}

// verifyOwnerOrder refuses a new key that cannot sign, and a consent or an approval that its key did not sign.
func (v Verifier) verifyOwnerOrder(o *pb.OwnerOrder) error {
	if len(o.GetNewSigner()) > 0 {
		if err := protocol.CheckKey(o.GetNewSigner()); err != nil {
			return err
		}
	}
	if c := o.GetConsent(); len(c.GetApprover()) > 0 {
		if err := protocol.CheckSignature(c.GetApprover(), protocol.ApprovalHash(v.id, c), c.GetApproval()); err != nil {
			return err
		}
	}
	if c := o.GetConsent(); c != nil {
		return protocol.CheckSignature(c.GetHost(), protocol.ConsentHash(v.id, c), c.GetSignature())
	}
	return nil
}

func (s *Epoch) planOwnerOrder(o *pb.OwnerOrder) (change, error) {
	owner, machine, hash := s.bank.of(o.GetOwner()), s.bank.of(o.GetMachine()), protocol.OwnerOrderHash(s.network, o)
	refusal := cmp.Or(s.checkOwnership(o, owner, machine), s.checkMachineName(o, owner, machine), s.checkOwnersFunds(o, owner, machine))
	dead := s.needLive(o, ownersSubjects(o)...)
	switch t := owner.readTies(); {
	case owner == nil:
		// Any key could fill the log with these. The credit that opens the account voids the order instead.
		return nil, errNoOwner(o, dead)
	case o.GetNonce() <= t.nonce:
		return nil, t.checkRepeat(o.GetNonce(), hash)
	case dead != nil:
		return nil, whyRefused(dead, refusal)
	case len(t.owner) > 0:
		return nil, wrongKey("key %x is a machine's, and so never an owner's", o.GetOwner())
	case o.GetNonce() > t.nonce+1:
		refusal = pb.Refuse(pb.Reason_REASON_CONFLICT, "this owner's next order has nonce %d, not %d", t.nonce+1, o.GetNonce())
	case t.ordersGiven >= spareOrders+ordersAMachine*len(t.machines):
		refusal = pb.Refuse(pb.Reason_REASON_LIMIT, "this owner has given all %d orders that it may in epoch %d", t.ordersGiven, s.Number())
	}
	if refusal != nil {
		return s.refuseForGood(refusal, func(l *Ledger) { l.cutOffOwner(owner) })
	}
	return func(l *Ledger) { l.carryOutForOwner(o, hash, owner) }, nil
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

// cutOffOwner voids all that an owner has signed so far, and after its last spare refusal all that it signs in this epoch.
func (l *Ledger) cutOffOwner(owner *account) {
	owner.changeTies(func(t *ties) { t.ordersRefused++ })
	subject := ownerSubject(owner.key[:])
	if owner.readTies().ordersRefused < spareRefusals {
		l.cutOff(subject)
		return
	}
	l.addCutoff(&pb.Cutoff{Subject: subject, Epoch: l.Number() + 1})
}

// needRecent refuses something that was signed in a later epoch, or too long ago.
func (s *Epoch) needRecent(what string, signedIn uint64) error {
	if signedIn > s.Number() {
		return s.needEpoch(signedIn)
	}
	if orderExpired(signedIn, s.Number()) {
		return pb.Refuse(pb.Reason_REASON_TOO_LATE, "the %s was signed over %d epochs ago", what, OrderEpochs)
	}
	return nil
}

// checkOwnership refuses an order about a machine that is not the owner's, and that the order cannot make so.
func (s *Epoch) checkOwnership(o *pb.OwnerOrder, owner, machine *account) error {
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
	case s.rules() >= protocol.Version4 && owner != nil && owner.weightedEpoch > 0 && owners.nonce == 0:
		// A thief would otherwise leave with a host's key, and pass its funds to a machine of its own.
		return wrongKey("key %x has been a host's, and an owner needs a key that no machine has had", o.GetOwner())
	case len(owners.machines) >= maxMachines:
		return pb.Refuse(pb.Reason_REASON_LIMIT, "an owner has at most %d machines", maxMachines)
	}
	return cmp.Or(s.needRecent("consent", o.GetConsent().GetEpoch()), s.needApproval(o.GetConsent(), owner, machine))
}

// needApproval keeps a host's key, which a thief may have, from giving away the host's funds or weight.
func (s *Epoch) needApproval(c *pb.Consent, owner, machine *account) error {
	const needs = "needs the approval of the operator's present key: ask the operator to run `assay approve` on the consent"
	switch {
	case s.rules() < protocol.Version4 || bytes.Equal(c.GetApprover(), protocol.OperatorKey(s.firstOperator, s.roster.GetSuccessions())):
	case machine != nil:
		return wrongKey("host %x has an account, so its adoption %s", c.GetHost(), needs)
	case owner.readTies().nonce == 0 && !protocol.HasOwnersMark(c.GetOwner()):
		return wrongKey("key %x does not end in 000 as a new owner's does, and may be a host's, so its first adoption %s", c.GetOwner(), needs)
	}
	return nil
}

// checkMachineName keeps an owner to names under its own, so that it cannot take one that the operator is about to use.
func (s *Epoch) checkMachineName(o *pb.OwnerOrder, owner, machine *account) error {
	name, old, owners := o.GetName(), machine.read().name, owner.read().name
	switch {
	case name == "" || name == old:
	case old != "":
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is named %q, not %q", o.GetMachine(), old, name)
	case owners == "" || !strings.HasPrefix(name, owners+"/"):
		return wrongKey("an owner with a name can give only names that start with it and a slash")
	case s.bank.byName[name] != nil:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the name %q belongs to another key", name)
	}
	return nil
}

func (s *Epoch) checkOwnersFunds(o *pb.OwnerOrder, owner, machine *account) error {
	free, fee, missing := owner.read().balance, s.ownersFee(o, owner), lack(machine.message(machine.read()), o.GetAllowance())
	if fee > free || missing > free-fee {
		return pb.Refuse(pb.Reason_REASON_UNFUNDED, "the owner has %d, and this takes %d for the machine and a fee of %d", free, missing, fee)
	}
	return nil
}

// ownersFee is charged because a machine's account, and every order, is kept for good.
func (s *Epoch) ownersFee(o *pb.OwnerOrder, owner *account) uint64 {
	if o.GetConsent() == nil && owner.readTies().ordersGiven < spareOrders {
		return 0
	}
	return s.params().GetFee()
}

func (l *Ledger) carryOutForOwner(o *pb.OwnerOrder, hash []byte, owner *account) {
	fee := l.ownersFee(o, owner)
	owner.changeTies(func(t *ties) {
		t.nonce, t.ordersGiven = o.GetNonce(), t.ordersGiven+1
		t.lastOrders = append(t.lastOrders, hash)
	})
	machine := l.bank.open(o.GetMachine())
	if o.GetName() != "" {
		machine.change(func(h *holding) { h.name = o.GetName() })
		l.bank.byName[o.GetName()] = machine
	}
	if o.GetConsent() != nil {
		adopt(owner, machine)
	}
	l.move(owner, &pb.Line{Kind: pb.LineKind_LINE_KIND_FEE, Amount: -int64(fee), Other: machine.key[:]})
	l.totals.fees += fee
	// Naming the key in force again voids nothing, so the same command is safe to repeat.
	if len(o.GetNewSigner()) > 0 && !bytes.Equal(o.GetNewSigner(), machine.readTies().signer) {
		l.replaceSigner(machine, o.GetNewSigner())
	}
	if o.Allowance != nil {
		l.setAllowance(owner, machine, o.GetAllowance())
	}
	l.noteUncoveredFee(owner, fee)
	owner.change(func(h *holding) { l.chargeEarnings(h, fee) })
}

func adopt(owner, machine *account) {
	machine.changeTies(func(t *ties) { t.owner = owner.key[:] })
	owner.changeTies(func(t *ties) {
		at, _ := slices.BinarySearchFunc(t.machines, machine.key[:], byKey)
		t.machines = slices.Insert(slices.Clone(t.machines), at, machine)
	})
}

// replaceSigner also undoes what the old key has done in this epoch, as far as nothing rests on it yet.
func (l *Ledger) replaceSigner(machine *account, signer []byte) {
	machine.changeTies(func(t *ties) { t.signer = signer })
	machine.change(func(h *holding) { h.leaving = false })
	if l.Phase() == pb.Phase_PHASE_WORK && machine.read().score > 0 {
		machine.change((*holding).refund)
		l.counts().Claims--
	}
}
