package bank

import (
	"bytes"
	"cmp"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// An owner's order that names no one machine is about its fleet: how it is paid, its tokens, or many machines.

// changesAFee is how many changes take about as much of the log as one claim does, and so cost its fee.
const changesAFee = 128

func isFleetOrder(o *pb.OwnerOrder) bool {
	return o.GetAddress() != "" || o.GetEncrypted() != nil || o.Withdrawal != nil || o.GetToken() != nil || len(o.GetChanges()) > 0
}

func checkFleetOrderShape(o *pb.OwnerOrder) error {
	switch {
	case len(o.GetMachine())+len(o.GetName())+len(o.GetNewSigner()) > 0 || o.GetConsent() != nil || o.Allowance != nil:
		return malformed("an order about one machine has no address, withdrawal, token or changes")
	case len(o.GetChanges()) > protocol.MaxMachines || o.GetToken().GetMachines() > protocol.MaxMachines:
		return malformed("an owner has at most %d machines", protocol.MaxMachines)
	case o.GetToken() != nil && CheckKey(o.GetToken().GetKey()) != nil:
		return malformed("a token needs a public key")
	}
	var last []byte
	for _, c := range o.GetChanges() {
		if bytes.Compare(last, c.GetMachine()) >= 0 || len(c.GetNewSigner()) == 0 && c.Allowance == nil {
			return malformed("changes are in rising order of machine, and each has a new key or an allowance")
		}
		if err := cmp.Or(CheckKey(c.GetMachine()), checkNewSigner(c.GetNewSigner(), c.GetMachine(), o.GetOwner())); err != nil {
			return err
		}
		last = c.GetMachine()
	}
	return cmp.Or(CheckKey(o.GetOwner()), checkAddressShape(o.GetAddress(), o.GetEncrypted()))
}

// verifyFleetOrder refuses a token's or a machine's key that cannot sign.
func verifyFleetOrder(o *pb.OwnerOrder) error {
	for _, c := range o.GetChanges() {
		if len(c.GetNewSigner()) == 0 {
			continue
		}
		if err := protocol.CheckKey(c.GetNewSigner()); err != nil {
			return err
		}
	}
	if o.GetToken() == nil {
		return nil
	}
	return protocol.CheckKey(o.GetToken().GetKey())
}

func (v *View) checkFleetOrder(o *pb.OwnerOrder, owner *Account) error {
	now := owner.Message(owner.Read())
	hasWorked := now.GetWeight() > 0 || now.GetWeightedEpoch() > 0 || owner.Read().Score > 0
	switch {
	case now.GetNonce() == 0 && (hasWorked || !protocol.HasOwnersMark(o.GetOwner())):
		// An owner's address does not wait, so a thief would make a host's key an owner.
		return wrongKey("key %x may be a host's, so only an approved adoption can make it an owner", o.GetOwner())
	case now.GetPayee().GetClosed() && (o.GetAddress() != "" || o.Withdrawal != nil):
		return errClosed
	}
	var missing uint64
	for _, c := range o.GetChanges() {
		machine := v.Of(c.GetMachine())
		if !bytes.Equal(machine.readTies().owner, o.GetOwner()) {
			return wrongKey("key %x is not the owner of host %x", o.GetOwner(), c.GetMachine())
		}
		missing += min(lack(machine.Message(machine.Read()), c.GetAllowance()), ^missing)
	}
	return cmp.Or(v.needPayoutDelay(o.GetAddress(), o.GetWithdrawal()), checkRoomFor(o.GetToken(), owner), checkCovers(owner, missing, v.ownersFee(o, owner)))
}

func (v *View) feeOfChanges(count int) uint64 {
	fees := (count + changesAFee - 1) / changesAFee
	return protocol.MulDiv(v.params().GetFee(), uint64(fees), 1)
}

func (w *Writer) carryOutForFleet(o *pb.OwnerOrder, owner *Account, fee uint64) {
	w.chargeOwner(owner, fee, nil)
	owner.changePayee(func(p *pb.Payee) {
		if o.GetAddress() != "" {
			setAddress(p, o.GetAddress(), o.GetEncrypted())
		}
		if o.Withdrawal != nil {
			p.Withdrawal = min(o.GetWithdrawal(), MaxSupply)
		}
	})
	if o.GetToken() != nil {
		owner.putToken(o.GetToken())
	}
	if o.GetToken().GetMachines() > 0 && w.hasRules6() {
		w.CutOff(enrolmentSubject(o.GetOwner(), o.GetToken().GetKey()))
	}
	for _, c := range o.GetChanges() {
		machine := w.Of(c.GetMachine())
		w.remember(machine)
		w.changeMachine(owner, machine, c.GetNewSigner(), c.Allowance)
	}
	w.netOwnersFee(owner, fee)
}

// forgetWishes ends what would go on serving a thief who had the owner's key: its tokens, its address and its withdrawal.
func (a *Account) forgetWishes() {
	a.changeTies(func(t *ties) { t.tokens = nil })
	a.changePayee(func(p *pb.Payee) {
		setAddress(p, "", nil)
		p.Withdrawal = 0
	})
}
