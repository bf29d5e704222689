package bank

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// instructionsSubject has no cutoff in a checkpoint, since an instruction ends with its epoch.
const instructionsSubject = "instructions"

// CheckInstructionShape refuses an instruction that no state would accept.
func CheckInstructionShape(i *pb.Instruction) error {
	if hasPart := i != nil && (i.Address != nil || i.Withdrawal != nil); hasPart == i.GetClose() {
		return malformed("an instruction either closes, or has an address, a withdrawal or both")
	}
	return cmp.Or(CheckKey(i.GetHost()), checkAddressShape(i.GetAddress(), i.GetEncrypted()))
}

// PlanInstruction checks a host's word on how it is paid.
func (v *View) PlanInstruction(i *pb.Instruction) (Change, error) {
	a := v.Of(i.GetHost())
	h, hash := a.Read(), protocol.InstructionID(v.Network, i)
	if bytes.Equal(hash, h.payee.GetLastInstruction()) || i.GetClose() && h.payee.GetClosed() {
		return nil, nil
	}
	if err := cmp.Or(v.needEncrypted(i), v.needEpoch(i.GetEpoch()), v.needLiveInstruction(i, h)); err != nil {
		return nil, err
	}
	switch follows := bytes.Equal(i.GetFollows(), h.payee.GetLastInstruction()); {
	case a == nil:
		return nil, pb.Refuse(pb.Reason_REASON_UNFUNDED, "key %x has no account until the market has credited it", i.GetHost())
	case protocol.Tied(a.Message(h)):
		return nil, wrongKey("key %x is a machine's or an owner's, so only the owner's orders say how it is paid", i.GetHost())
	case i.GetClose():
		// A thief has the same key. So nothing that the key can do must be able to keep this out.
		return func(w *Writer) { w.closeAccount(a) }, nil
	case h.payee.GetClosed():
		return nil, errClosed
	case v.isUndated(i) && slices.Contains(h.undated, string(hash)):
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "this instruction was refused or replaced before; see `assay account` for what stands")
	case v.isUndated(i) && len(h.undated) >= maxUndated:
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "this key has tried all %d instructions with no seen_index that it may in epoch %d", maxUndated, v.number())
	case !follows && v.isUndated(i):
		// The refusal is logged, since the instruction that it follows may yet arrive.
		return func(w *Writer) { w.noteIfUndated(a, i, hash) }, errNotNext
	case !follows:
		return nil, errNotNext
	case h.instructions >= protocol.MaxInstructions:
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "this key has given all %d instructions that it may in epoch %d; "+
			"if they were not yours, run `assay host close`", h.instructions, v.number())
	}
	if err := v.needPayoutDelay(i.GetAddress(), i.GetWithdrawal()); err != nil {
		return nil, err
	}
	return func(w *Writer) { w.instruct(a, i, hash) }, nil
}

// needLiveInstruction makes refusals final that are not logged: whatever ends the cause of one voids all that was signed before.
func (v *View) needLiveInstruction(i *pb.Instruction, h Holding) error {
	cutoff := h.openedIn
	if !i.GetClose() {
		cutoff = max(cutoff, v.delayedIn)
		if i.GetSeenIndex() > 0 { // or a program that dates none could give only one in an epoch
			cutoff = max(cutoff, h.instructedIn)
		}
	}
	if v.hasRules6() && i.GetSeenIndex() < cutoff {
		return v.errVoid(i, &pb.Cutoff{Subject: instructionsSubject, Index: cutoff})
	}
	return v.needDate(i)
}

// maxUndated is how many of an account's instructions with no seen_index are logged in an epoch, refused or not.
const maxUndated = 2 * protocol.MaxInstructions

// isUndated reports whether an instruction lacks a seen_index that it could have.
func (v *View) isUndated(i *pb.Instruction) bool { return v.hasRules6() && i.GetSeenIndex() == 0 }

// noteIfUndated keeps an instruction that no cutoff can void from being decided twice.
func (w *Writer) noteIfUndated(a *Account, i *pb.Instruction, hash []byte) {
	if w.isUndated(i) {
		a.Change(func(h *Holding) { h.undated = append(h.undated, string(hash)) })
	}
}

var errNotNext = pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has given a later instruction; see `assay account` for what stands")

var errClosed = pb.Refuse(pb.Reason_REASON_CONFLICT, "this account is closed, so its address and its withdrawal cannot change")

func (w *Writer) closeAccount(a *Account) {
	w.remember(a)
	a.changePayee(func(p *pb.Payee) {
		p.Closed, p.Withdrawal = true, 0
		cancelChange(p)
	})
}

func (w *Writer) instruct(a *Account, i *pb.Instruction, hash []byte) {
	w.remember(a)
	a.Change(func(h *Holding) {
		h.instructions, h.instructedIn = h.instructions+1, w.Index
		h.payee = editedPayee(h.payee, func(p *pb.Payee) {
			p.LastInstruction = hash
			if i.Withdrawal != nil {
				p.Withdrawal = min(i.GetWithdrawal(), MaxSupply)
			}
			switch {
			case i.Address == nil:
			case i.GetAddress() == "" || i.GetAddress() == p.GetAddress():
				cancelChange(p)
			case i.GetAddress() != p.GetNextAddress():
				p.NextAddress, p.NextEncrypted, p.NextWaitMs = i.GetAddress(), i.GetEncrypted(), w.newWaitMs()
			}
		})
	})
	w.noteIfUndated(a, i, hash) // last, so that a reader takes a copy for a repeat
}
