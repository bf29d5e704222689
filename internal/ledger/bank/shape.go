package bank

import (
	"cmp"
	"crypto/ed25519"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// CheckIdentity checks a host's key, and its name if it has one.
// CheckIdentity refuses a malformed key or name. The name may be empty.
func CheckIdentity(key []byte, name string) error {
	if err := CheckKey(key); err != nil || name == "" {
		return err
	}
	return protocol.CheckName(name)
}

// CheckKey refuses a key of the wrong length.
func CheckKey(key []byte) error {
	if len(key) != ed25519.PublicKeySize {
		return malformed("a host's key has %d bytes, not %d", ed25519.PublicKeySize, len(key))
	}
	return nil
}

func wrongKey(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_WRONG_KEY, format, args...)
}

func malformed(format string, args ...any) error {
	return pb.Refuse(pb.Reason_REASON_MALFORMED, format, args...)
}

// CheckOrderShape refuses an order of the operator's whose grants, leases, recovery, payouts or bans no state would accept.
func CheckOrderShape(o *pb.Order) error {
	return cmp.Or(checkOrderedGrants(o.GetGrants()), checkLeases(o.GetLeases()), checkOperatorsStepShape(o), checkPayoutsShape(o), checkBansShape(o))
}
