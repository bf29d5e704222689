package bank

import (
	"bytes"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A Verifier shows that a command is signed by the key that it names. The checks here say whether that key may sign it.

// CheckSigner refuses a host's post that names another signer than the account's. A key with no account signs for itself.
func (a *Account) CheckSigner(signer []byte) error {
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

func (v *View) operatorKey() []byte {
	return protocol.OperatorKey(v.FirstOperator, v.Roster.GetSuccessions())
}

// authorize is the one rule for who may sign in the operator's name. It returns the grant that gives a key the rights,
// or nil for the operator's own key, which has all.
func (v *View) authorize(key []byte, rights ...pb.Right) (*pb.Grant, error) {
	if bytes.Equal(key, v.operatorKey()) { // guard: operator-key
		return nil, v.checkFrozen(v.recovery, nil)
	}
	grant := v.grantOf(key)
	return grant, protocol.CheckGrant(key, grant, v.Now, rights...)
}

func (v *View) signerOf(o *pb.Order) []byte {
	return protocol.SigningKey(v.FirstOperator, o.GetSigner())
}

// authorizeOrder is authorize, with the two orders that end a takeover.
func (v *View) authorizeOrder(o *pb.Order) (*pb.Grant, error) {
	signer := v.signerOf(o)
	if recovery := v.addedRecovery(o); recovery != nil {
		return nil, v.checkRecoverer(signer, recovery)
	}
	if o.GetRecovery() != nil && bytes.Equal(signer, v.operatorKey()) {
		return nil, v.checkFrozen(v.recovery, o.GetRecovery())
	}
	return v.authorize(signer, protocol.RightsFor(o)...)
}

// checkRight refuses a key that may not sign something outside an order in the operator's name.
func (v *View) checkRight(key []byte, right pb.Right) error {
	_, err := v.authorize(key, right)
	return err
}

// checkOwnersKey refuses a message of an owner's that names another signer than the key in force. Empty names its first key.
func (v *View) checkOwnersKey(owner *Account, signer []byte, step *pb.RecoveryStep) error {
	t := owner.readTies()
	if !bytes.Equal(signer, t.signer) { // guard: owner-key
		return wrongKey("this is not the owner's key in force")
	}
	return v.checkFrozen(t.recovery, step)
}
