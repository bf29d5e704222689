package rules4

import (
	"bytes"
	"fmt"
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
	case bytes.Equal(signer, t.signer):
		return nil
	case len(t.signer) == 0:
		return wrongKey("only this host's first key signs for it; its owner has not replaced that")
	default:
		return wrongKey("this host's owner has replaced its key, and only %x signs for it now", t.signer)
	}
}

// checkOrderer refuses an order that its signer may not give, and reports whether that is the operator.
func (s *Epoch) checkOrderer(o *pb.Order) (byOperator bool, _ error) {
	switch signer := protocol.SigningKey(s.firstOperator, o.GetSigner()); {
	case bytes.Equal(signer, protocol.OperatorKey(s.firstOperator, s.roster.GetSuccessions())):
		return true, nil
	case !bytes.Equal(signer, s.paymentsKey):
		return false, wrongKey("key %.32x is neither the operator's key nor the payments key, or has been replaced%s", signer, s.noteIfUsed(o.GetId()))
	case !onlyDebits(o):
		return false, wrongKey("the payments key can only debit")
	}
	return false, nil
}

// noteIfUsed keeps the refusal of a replaced key's repeat from being taken for that of the order itself.
func (s *Epoch) noteIfUsed(id string) string {
	past := s.ordersByID[id]
	if past == nil {
		return ""
	}
	return fmt.Sprintf("; an order with this ID WAS carried out in epoch %d, so repeat it with a key in force", past.GetEpoch())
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
func (s *Epoch) checkSuccession(r *pb.Roster) error {
	if len(r.GetSuccessions()) != len(s.roster.GetSuccessions())+1 || !bytes.Equal(protocol.RosterHash(r), protocol.RosterHash(s.roster)) {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the operator's key is replaced by ordering the roster in force with one more succession")
	}
	return nil
}

// checkPredatesOwners refuses a command of rules 1 or 2 with a field that those would not look at.
func checkPredatesOwners(cmd *pb.Command) error {
	o := cmd.GetOrder()
	signers := slices.Concat(cmd.GetClaim().GetSigner(), cmd.GetOpening().GetSigner(), cmd.GetBallot().GetSigner(), cmd.GetGoodbye().GetSigner(), o.GetSigner())
	if len(signers) > 0 || o != nil && (o.GetSkipShort() || o.PaymentsKey != nil || len(o.GetRoster().GetSuccessions()) > 0) {
		return malformed("rules 1 and 2 have no such command")
	}
	return nil
}

func wrongKey(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, format, args...)
}
