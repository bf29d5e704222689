package address

import (
	"bytes"
	"crypto/ed25519"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// A key may read new addresses while it may debit, or is the spare. A grant can end with no order given,
// so this is judged from the record whenever an address is encrypted or admitted.

// Spare is the reader that needs no right. It is kept with the operator's key, and so ends when that is replaced.
type Spare struct{ Key, OperatorKey []byte }

// spareMark begins the entry of AddressKey.earlier that names the spare. That has the size of a secret, so the rules carry it unread.
const spareMark = "assay-spare-key:"

func (s Spare) entry() []byte { return slices.Concat([]byte(spareMark), s.Key, s.OperatorKey) }

// SpareOf returns an address key's spare. Keys that version 7 made name none.
func SpareOf(key *pb.AddressKey) (_ Spare, isNamed bool) {
	for _, entry := range key.GetEarlier() {
		if keys, isMarked := bytes.CutPrefix(entry, []byte(spareMark)); isMarked && len(entry) == SecretSize {
			return Spare{Key: keys[:ed25519.PublicKeySize], OperatorKey: keys[ed25519.PublicKeySize:]}, true
		}
	}
	return Spare{}, false
}

// WithSpareEnded returns a record's address keys for a network with another operator. That ends a spare which the key in force
// names. If it names none, nothing would show the new network that its spare is another's, so it gets one that no operator has kept.
func WithSpareEnded(keys []*pb.AddressKey) []*pb.AddressKey {
	key := proto.CloneOf(InForce(keys))
	if _, isNamed := SpareOf(key); key == nil || isNamed || len(key.GetEarlier()) == MaxEarlier {
		return keys
	}
	nobody := make([]byte, ed25519.PublicKeySize)
	key.Earlier = append(key.Earlier, Spare{Key: nobody, OperatorKey: nobody}.entry())
	return append(slices.Clone(keys[:len(keys)-1]), key)
}

// Readers returns the keys that can open an address key, in ascending order.
func Readers(key *pb.AddressKey) (readers [][]byte) {
	for _, c := range key.GetCopies() {
		readers = append(readers, c.GetReader())
	}
	return readers
}

// InForce returns the last of a record's address keys, or nil.
func InForce(keys []*pb.AddressKey) *pb.AddressKey {
	if len(keys) == 0 {
		return nil
	}
	return keys[len(keys)-1]
}

// Rights is all that decides who may debit at one moment.
type Rights struct {
	FirstOperatorKey []byte
	Successions      []*pb.Succession
	Recovery         *pb.Recovery
	Grants           []*pb.Grant
	PaymentsKey      []byte
	Now              int64
}

// RightsIn returns those of a network's settings, at a time in milliseconds.
func RightsIn(network *pb.Network, s *pb.GetSettingsResponse, now int64) Rights {
	return Rights{
		FirstOperatorKey: network.GetOperatorKey(), Successions: s.GetRoster().GetSuccessions(), Recovery: s.GetRecovery(),
		Grants: s.GetGrants(), PaymentsKey: s.GetPaymentsKey(), Now: now,
	}
}

// OperatorKey returns the one in force.
func (r Rights) OperatorKey() []byte { return protocol.OperatorKey(r.FirstOperatorKey, r.Successions) }

// MayDebit reports whether the rules would take a debit from a key.
func (r Rights) MayDebit(key []byte) bool {
	if bytes.Equal(key, r.OperatorKey()) {
		return r.Recovery.GetTakeoverAt() == 0
	}
	return protocol.CheckGrant(key, protocol.FindGrant(r.Grants, r.PaymentsKey, key), r.Now, pb.Right_RIGHT_DEBIT) == nil
}

// SpareHasEnded reports whether an address key's spare may have been kept with an operator's key that is replaced.
func (r Rights) SpareHasEnded(key *pb.AddressKey) bool {
	if spare, isNamed := SpareOf(key); isNamed {
		return !bytes.Equal(spare.OperatorKey, r.OperatorKey())
	}
	return key != nil && len(r.Successions) > 0
}

// FormerReaders returns the readers of an address key that have no right to be. If the key names no spare,
// a lone reader with no right is taken for it, unless the record shows that it has had one.
func (r Rights) FormerReaders(key *pb.AddressKey) [][]byte {
	others := slices.DeleteFunc(Readers(key), r.MayDebit)
	switch spare, isNamed := SpareOf(key); {
	case r.SpareHasEnded(key):
	case isNamed:
		return slices.DeleteFunc(others, func(reader []byte) bool { return bytes.Equal(reader, spare.Key) })
	case len(others) == 1 && !r.knows(others[0]):
		return nil
	}
	return others
}

func (r Rights) knows(key []byte) bool {
	return bytes.Equal(key, r.FirstOperatorKey) || protocol.FindGrant(r.Grants, nil, key) != nil
}

// CheckReaders refuses an address key to which no new address may be encrypted.
func (r Rights) CheckReaders(key *pb.AddressKey) error {
	if former := r.FormerReaders(key); len(former) > 0 {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "key %x has lost its right to read payout addresses, "+
			"so this network takes none until its operator has run `assay payouts rekey`", former[0])
	}
	return nil
}

// Exposes reports whether a debit's text may be a private address in the clear: it is no tag, and not public on the account's record.
func Exposes(text string, payee *pb.Payee) bool {
	return text != "" && !IsTag(text) && text != payee.GetAddress() && text != payee.GetNextAddress()
}
