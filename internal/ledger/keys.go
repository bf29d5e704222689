package ledger

import (
	"bytes"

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

func (s *state) operatorKey() []byte {
	return protocol.OperatorKey(s.firstOperator, s.roster.GetSuccessions())
}

// authorize is the one rule for who may sign in the operator's name. It returns the grant that gives a key the rights,
// or nil for the operator's own key, which has all.
func (s *state) authorize(key []byte, rights ...pb.Right) (*pb.Grant, error) {
	if bytes.Equal(key, s.operatorKey()) { // guard: operator-key
		return nil, s.checkFrozen(s.recovery, nil)
	}
	grant := s.grantOf(key)
	return grant, protocol.CheckGrant(key, grant, s.now, rights...)
}

func (s *state) signerOf(o *pb.Order) []byte {
	return protocol.SigningKey(s.firstOperator, o.GetSigner())
}

// authorizeOrder is authorize, with the two orders that end a takeover.
func (s *state) authorizeOrder(o *pb.Order) (*pb.Grant, error) {
	signer := s.signerOf(o)
	if recovery := s.addedRecovery(o); recovery != nil {
		return nil, s.checkRecoverer(signer, recovery)
	}
	if o.GetRecovery() != nil && bytes.Equal(signer, s.operatorKey()) {
		return nil, s.checkFrozen(s.recovery, o.GetRecovery())
	}
	return s.authorize(signer, protocol.RightsFor(o)...)
}

// checkRight refuses a key that may not sign something outside an order in the operator's name.
func (s *state) checkRight(key []byte, right pb.Right) error {
	_, err := s.authorize(key, right)
	return err
}

// checkOwnersKey refuses a message of an owner's that names another signer than the key in force. Empty names its first key.
func (s *state) checkOwnersKey(owner *account, signer []byte, step *pb.RecoveryStep) error {
	t := owner.readTies()
	if !bytes.Equal(signer, t.signer) { // guard: owner-key
		return wrongKey("this is not the owner's key in force")
	}
	return s.checkFrozen(t.recovery, step)
}

// checkSuccession refuses a roster that names a new operator's key, unless it changes nothing else.
func (s *state) checkSuccession(r *pb.Roster) error {
	if len(r.GetSuccessions()) != len(s.roster.GetSuccessions())+1 || !bytes.Equal(protocol.RosterHash(r), protocol.RosterHash(s.roster)) {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the operator's key is replaced by ordering the roster in force with one more succession")
	}
	return nil
}

func wrongKey(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, format, args...)
}
