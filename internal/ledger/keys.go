package ledger

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A Verifier shows that a command is signed by the key that it names. The checks here say whether that key may sign it.

// checkSigner refuses a host's post that names another signer than the account's. A key with no account signs for itself.
func (a *account) checkSigner(signer []byte) error {
	switch t := a.readTies(); {
	case t.nonce > 0:
		return wrongKey("this is an owner's key, which neither claims nor votes")
	case bytes.Equal(signer, t.signer): // guard: machine-key
		return nil
	case len(t.signer) == 0:
		return wrongKey("only this host's first key signs for it; its owner has not replaced that")
	default:
		return wrongKey("this host's owner has replaced its key, and only %x signs for it now", t.signer)
	}
}

// checkOrderer refuses an order that its signer may not give, and reports whether that is the operator.
func (s *state) checkOrderer(o *pb.Order) (byOperator bool, _ error) {
	switch signer := protocol.SigningKey(s.firstOperator, o.GetSigner()); {
	case bytes.Equal(signer, protocol.OperatorKey(s.firstOperator, s.roster.GetSuccessions())): // guard: operator-key
		return true, nil
	case !bytes.Equal(signer, s.paymentsKey): // guard: payments-key
		return false, wrongKey("key %.32x is neither the operator's key nor the payments key, or has been replaced", signer)
	case !onlyDebits(o):
		return false, wrongKey("the payments key can only debit")
	}
	return false, nil
}

// onlyDebits lists what an order may have, so that a field which is added later is the operator's alone.
func onlyDebits(o *pb.Order) bool {
	allowed := &pb.Order{
		Id: o.GetId(), Epoch: o.GetEpoch(), Transfers: o.GetTransfers(), SkipShort: o.GetSkipShort(),
		SeenIndex: o.GetSeenIndex(), Earnings: o.GetEarnings(), LeaveOut: o.GetLeaveOut(), ListHash: o.GetListHash(),
		Signer: o.GetSigner(), Signature: o.GetSignature(),
	}
	noDebit := func(t *pb.Transfer) bool { return t.GetCredit() > 0 || t.GetDebit() == 0 }
	return len(o.GetTransfers()) > 0 && !slices.ContainsFunc(o.GetTransfers(), noDebit) && proto.Equal(o, allowed)
}

// checkSuccession refuses a roster that names a new operator's key, unless it changes nothing else.
func (s *state) checkSuccession(r *pb.Roster) error {
	if len(r.GetSuccessions()) != len(s.roster.GetSuccessions())+1 || !bytes.Equal(protocol.RosterHash(r), protocol.RosterHash(s.roster)) {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the operator's key is replaced by ordering the roster in force with one more succession")
	}
	return nil
}

// PaymentsKey returns the key that may order debits, or nothing if there is none.
func (v *View) PaymentsKey() []byte { return v.paymentsKey }

func wrongKey(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, format, args...)
}
