package bank

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// This file has what an owner's order or an enrolment does to one machine.

// checkOwnership refuses an order about a machine that is not the owner's, and that the order cannot make so.
func (v *View) checkOwnership(o *pb.OwnerOrder, owner, machine *Account) error {
	owners, machines := owner.readTies(), machine.readTies()
	switch {
	case o.GetConsent() == nil && !bytes.Equal(machines.owner, o.GetOwner()):
		return wrongKey("key %x is not the owner of host %x", o.GetOwner(), o.GetMachine())
	case o.GetConsent() == nil:
		return nil
	case len(machines.owner) > 0 || machines.nonce > 0:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x has an owner already, or is one", o.GetMachine())
	case len(owners.owner) > 0 || owner != nil && owner.Weight > 0 || owner.Read().Score > 0:
		return wrongKey("key %x is a host's, and an owner needs a key that no machine has", o.GetOwner())
	case owner != nil && owner.WeightedEpoch > 0 && owners.nonce == 0:
		// A thief would otherwise leave with a host's key, and pass its funds to a machine of its own.
		return wrongKey("key %x has been a host's, and an owner needs a key that no machine has had", o.GetOwner())
	case machine.Read().payee.GetFrozen():
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the operator has frozen host %x, so its funds cannot pass to an owner", o.GetMachine())
	case machine.Read().payee.GetClosed() && v.hasRules6():
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "host %x has closed its account, so its funds cannot pass to an owner", o.GetMachine())
	case len(owners.machines) >= protocol.MaxMachines:
		return errTooManyMachines
	}
	return cmp.Or(needUnbannedOwner(owner), v.refuseNewMachine(machine),
		v.needRecent("consent", o.GetConsent().GetEpoch()), v.needApproval(o.GetConsent(), owner, machine))
}

// refuseNewMachine keeps owners from opening accounts while that would cost them nothing. It takes nil for a key with no account.
func (v *View) refuseNewMachine(machine *Account) error {
	if machine == nil && v.InShadow {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "in shadow only the operator opens accounts: have it admit this machine, and approve the adoption")
	}
	return nil
}

// needApproval keeps a host's key, which a thief may have, from giving away the host's funds or weight.
func (v *View) needApproval(c *pb.Consent, owner, machine *Account) error {
	const needs = "needs the approval of the operator's present key: ask the operator to run `assay approve` on the consent"
	switch {
	case v.checkRight(c.GetApprover(), pb.Right_RIGHT_APPROVE) == nil:
	case machine != nil:
		return wrongKey("host %x has an account, so its adoption %s", c.GetHost(), needs)
	case owner.readTies().nonce == 0 && !protocol.HasOwnersMark(c.GetOwner()):
		return wrongKey("key %x does not end in 000 as a new owner's does, and may be a host's, so its first adoption %s", c.GetOwner(), needs)
	}
	return nil
}

// checkMachineName keeps an owner to names under its own, so that it cannot take one that the operator is about to use.
func (v *View) checkMachineName(o *pb.OwnerOrder, owner, machine *Account) error {
	name, old, owners := o.GetName(), machine.Read().Name, owner.Read().Name
	switch {
	case name == "" || name == old:
	case old != "":
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is named %q, not %q", o.GetMachine(), old, name)
	case owners == "" || !strings.HasPrefix(name, owners+"/"):
		return wrongKey("an owner with a name can give only names that start with it and a slash")
	case v.byName.get(name) != nil:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the name %q belongs to another key", name)
	}
	return nil
}

func (w *Writer) carryOutForMachine(o *pb.OwnerOrder, owner *Account, fee uint64) {
	machine := w.open(o.GetMachine())
	w.remember(machine)
	if o.GetName() != "" {
		machine.Change(func(h *Holding) { h.Name = o.GetName() })
		w.byName.add(o.GetName(), machine)
	}
	if o.GetConsent() != nil {
		w.adopt(owner, machine)
	}
	w.chargeOwner(owner, fee, machine.Key[:])
	w.changeMachine(owner, machine, o.GetNewSigner(), o.Allowance)
	w.netOwnersFee(owner, fee)
}

func (w *Writer) changeMachine(owner, machine *Account, signer []byte, allowance *uint64) {
	// Naming the key in force again voids nothing, so the same command is safe to repeat.
	if len(signer) > 0 && !bytes.Equal(signer, machine.readTies().signer) {
		w.replaceSigner(machine, signer)
	}
	if allowance != nil {
		w.setAllowance(owner, machine, *allowance)
	}
}

func (w *Writer) adopt(owner, machine *Account) {
	passPayeeOn(owner, machine)
	machine.changeTies(func(t *ties) { t.owner = owner.Key[:] })
	owner.changeTies(func(t *ties) {
		at, _ := slices.BinarySearchFunc(t.machines, machine.Key[:], byKey)
		t.machines = slices.Insert(slices.Clone(t.machines), at, machine)
	})
	if count := len(owner.readTies().machines); count%fleetStep == 0 && w.hasRules6() {
		w.CutOff(fleetSubject(owner.Key[:], count))
	}
}

// replaceSigner also undoes what the old key has done in this epoch, as far as nothing rests on it yet.
func (w *Writer) replaceSigner(machine *Account, signer []byte) {
	machine.changeTies(func(t *ties) { t.signer = signer })
	w.Rekeyed = true
	machine.Change(func(h *Holding) { h.Leaving = false })
	if w.Epoch.GetPhase() == pb.Phase_PHASE_WORK && machine.Read().Score > 0 {
		machine.Change((*Holding).Refund)
		w.Epoch.GetCounts().Claims--
	}
}
