package bank

import (
	"bytes"
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func checkOwnersStepShape(o *pb.OwnerOrder) error {
	step := o.GetRecovery()
	alone := &pb.OwnerOrder{
		Owner: o.GetOwner(), Nonce: o.GetNonce(), Epoch: o.GetEpoch(), SeenIndex: o.GetSeenIndex(),
		Signer: o.GetSigner(), Signature: o.GetSignature(), Recovery: step,
	}
	switch key := step.GetAppoint(); {
	case !proto.Equal(o, alone):
		return malformed("an order with a step of recovery has no other part")
	case step.GetKeepGrants() || len(key.GetAppointer())+len(key.GetAppointment()) > 0:
		return malformed("only the operator's step has keep_grants, an appointer or an appointment")
	case step.GetTakeOver() && o.GetNonce() != 0:
		return malformed("a takeover has no nonce")
	}
	return cmp.Or(CheckKey(o.GetOwner()), checkStepShape(step))
}

func (v *View) planOwnersTakeover(o *pb.OwnerOrder) (Change, error) {
	owner := v.Of(o.GetOwner())
	r := owner.readTies().recovery
	err := v.checkTakeover(r, protocol.SigningKey(o.GetOwner(), o.GetSigner()), o)
	if err != nil || r.GetTakeoverAt() != 0 {
		return nil, err
	}
	return func(w *Writer) { w.freezeOwner(owner) }, nil
}

func (w *Writer) freezeOwner(owner *Account) {
	w.transferring.Lock()
	defer w.transferring.Unlock()
	w.remember(owner)
	owner.changeTies(func(t *ties) { t.recovery = w.takenOver(t.recovery) })
	w.watchDelay(owner.readTies().recovery)
	owner.forgetWishes()
}

func checkOwnersAppointment(o *pb.OwnerOrder, owner *Account) error {
	t, key := owner.readTies(), o.GetRecovery().GetAppoint().GetKey()
	switch {
	case t.nonce == 0:
		return wrongKey("key %x is no owner's yet; adopt a machine first", o.GetOwner())
	case bytes.Equal(key, o.GetOwner()) || len(key) > 0 && bytes.Equal(key, t.signer):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is the owner's first or present key, and so cannot be its recovery key", key)
	}
	return checkCountersigner(t.recovery, o.GetRecovery())
}

func (w *Writer) appointForOwner(owner *Account, step *pb.RecoveryStep) {
	if owner.readTies().recovery.GetTakeoverAt() != 0 {
		w.CutOff(ownerSubject(owner.Key[:])) // what was refused of the frozen key stays so
	}
	owner.changeTies(func(t *ties) { t.recovery = w.appointed(t.recovery, step) })
	w.watchDelay(owner.readTies().recovery)
}

// settleRecovery carries out, in the next checkpoint's account, what has waited for its delay.
func (w *Writer) settleRecovery(next *pb.Account) {
	r := next.GetRecovery()
	if !protocol.TakeoverIsDue(r, w.Now) {
		next.Recovery = w.withNextKey(r)
		return
	}
	next.Signer, next.Recovery = r.GetKey().GetKey(), nil
	w.CutOff(ownerSubject(next.GetKey()))
}

// OwnerIsChanging reports whether an account is a machine whose owner's keys wait for a delay. The account may be nil.
func (s *State) OwnerIsChanging(a *Account) bool {
	r := s.ownerOf(a).readTies().recovery
	return r.GetTakeoverAt() != 0 || r.GetNextAt() != 0
}
