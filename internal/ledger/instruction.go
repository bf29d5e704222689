package ledger

import (
	"bytes"
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// instructionsSubject has no cutoff in a checkpoint, since an instruction ends with its epoch.
const instructionsSubject = "instructions"

func checkInstructionShape(i *pb.Instruction) error {
	if hasPart := i != nil && (i.Address != nil || i.Withdrawal != nil); hasPart == i.GetClose() {
		return malformed("an instruction either closes, or has an address, a withdrawal or both")
	}
	return cmp.Or(checkKey(i.GetHost()), checkAddressShape(i.GetAddress(), i.GetEncrypted()))
}

func (s *state) planInstruction(i *pb.Instruction) (change, error) {
	a := s.bank.of(i.GetHost())
	h, hash := a.read(), protocol.InstructionID(s.network, i)
	if bytes.Equal(hash, h.payee.GetLastInstruction()) || i.GetClose() && h.payee.GetClosed() {
		return nil, nil
	}
	if err := cmp.Or(s.needEncrypted(i), s.needEpoch(i.GetEpoch()), s.needLiveInstruction(i, h)); err != nil {
		return nil, err
	}
	switch follows := bytes.Equal(i.GetFollows(), h.payee.GetLastInstruction()); {
	case a == nil:
		return nil, pb.Refuse(pb.Reason_REASON_UNFUNDED, "key %x has no account until the market has credited it", i.GetHost())
	case protocol.Tied(a.message(h)):
		return nil, wrongKey("key %x is a machine's or an owner's, so only the owner's orders say how it is paid", i.GetHost())
	case i.GetClose():
		// A thief has the same key. So nothing that the key can do must be able to keep this out.
		return func(l *Ledger) { l.closeAccount(a) }, nil
	case h.payee.GetClosed():
		return nil, errClosed
	case s.isUndated(i) && slices.Contains(h.undated, string(hash)):
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "this instruction was refused or replaced before; see `assay account` for what stands")
	case s.isUndated(i) && len(h.undated) >= maxUndated:
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "this key has tried all %d instructions with no seen_index that it may in epoch %d", maxUndated, s.number())
	case !follows && s.isUndated(i):
		// The refusal is logged, since the instruction that it follows may yet arrive.
		return func(l *Ledger) { l.noteIfUndated(a, i, hash) }, errNotNext
	case !follows:
		return nil, errNotNext
	case h.instructions >= protocol.MaxInstructions:
		return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "this key has given all %d instructions that it may in epoch %d; "+
			"if they were not yours, run `assay host close`", h.instructions, s.number())
	}
	if err := s.needPayoutDelay(i.GetAddress(), i.GetWithdrawal()); err != nil {
		return nil, err
	}
	return func(l *Ledger) { l.instruct(a, i, hash) }, nil
}

// needLiveInstruction makes refusals final that are not logged: whatever ends the cause of one voids all that was signed before.
func (s *state) needLiveInstruction(i *pb.Instruction, h holding) error {
	cutoff := h.openedIn
	if !i.GetClose() {
		cutoff = max(cutoff, s.delayedIn)
		if i.GetSeenIndex() > 0 { // or a program that dates none could give only one in an epoch
			cutoff = max(cutoff, h.instructedIn)
		}
	}
	if s.hasRules6() && i.GetSeenIndex() < cutoff {
		return s.errVoid(i, &pb.Cutoff{Subject: instructionsSubject, Index: cutoff})
	}
	return s.needDate(i)
}

// maxUndated is how many of an account's instructions with no seen_index are logged in an epoch, refused or not.
const maxUndated = 2 * protocol.MaxInstructions

// isUndated reports whether an instruction lacks a seen_index that it could have.
func (s *state) isUndated(i *pb.Instruction) bool { return s.hasRules6() && i.GetSeenIndex() == 0 }

// noteIfUndated keeps an instruction that no cutoff can void from being decided twice.
func (l *Ledger) noteIfUndated(a *account, i *pb.Instruction, hash []byte) {
	if l.isUndated(i) {
		a.change(func(h *holding) { h.undated = append(h.undated, string(hash)) })
	}
}

var errNotNext = pb.Refuse(pb.Reason_REASON_CONFLICT, "this key has given a later instruction; see `assay account` for what stands")

var errClosed = pb.Refuse(pb.Reason_REASON_CONFLICT, "this account is closed, so its address and its withdrawal cannot change")

func (l *Ledger) closeAccount(a *account) {
	l.remember(a)
	a.changePayee(func(p *pb.Payee) {
		p.Closed, p.Withdrawal = true, 0
		cancelChange(p)
	})
}

func (l *Ledger) instruct(a *account, i *pb.Instruction, hash []byte) {
	l.remember(a)
	a.change(func(h *holding) {
		h.instructions, h.instructedIn = h.instructions+1, l.index
		h.payee = editedPayee(h.payee, func(p *pb.Payee) {
			p.LastInstruction = hash
			if i.Withdrawal != nil {
				p.Withdrawal = min(i.GetWithdrawal(), maxSupply)
			}
			switch {
			case i.Address == nil:
			case i.GetAddress() == "" || i.GetAddress() == p.GetAddress():
				cancelChange(p)
			case i.GetAddress() != p.GetNextAddress():
				p.NextAddress, p.NextEncrypted, p.NextWaitMs = i.GetAddress(), i.GetEncrypted(), l.newWaitMs()
			}
		})
	})
	l.noteIfUndated(a, i, hash) // last, so that a reader takes a copy for a repeat
}
