package bank

import (
	"bytes"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// From rules 7 on, the rules know a new payout address only by its tag, and carry its encrypted text unread.
// journal/private-addresses.md has the reasons.

// AddressKeys returns the keys that payout addresses have been encrypted to, in order of number.
func (v *View) AddressKeys() []*pb.AddressKey { return v.addressKeys }

// checkAddressShape lets an empty address pass, and one that is not encrypted.
func checkAddressShape(text string, encrypted *pb.EncryptedAddress) error {
	switch {
	case encrypted == nil && text == "":
		return nil
	case encrypted == nil:
		return protocol.CheckAddress(text)
	case !address.IsTag(text):
		return malformed("an encrypted address goes with its tag")
	case encrypted.GetKeyNumber() == 0 || len(encrypted.GetForPayer()) != address.EncryptedSize || len(encrypted.GetForHolder()) != address.EncryptedSize:
		return malformed("an encrypted address has its key's number, and two texts of %d bytes", address.EncryptedSize)
	}
	return nil
}

// addressed is an instruction or an owner's order.
type addressed interface {
	GetAddress() string
	GetEncrypted() *pb.EncryptedAddress
}

// needEncrypted refuses a new address that others than today's payers could read. Such a refusal must never be logged.
func (v *View) needEncrypted(m addressed) error {
	switch number := m.GetEncrypted().GetKeyNumber(); {
	case m.GetAddress() == "" || !v.hasRules7():
		return nil
	case number == 0:
		return pb.Refuse(pb.Reason_REASON_OUTDATED, "this network takes only encrypted payout addresses: upgrade assay, and give the address again")
	case number > uint64(len(v.addressKeys)):
		return pb.Refuse(pb.Reason_REASON_TOO_EARLY, "the address is encrypted to address key %d, and the record has only %d", number, len(v.addressKeys))
	case number < uint64(len(v.addressKeys)):
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the address is encrypted to address key %d, and key %d is in force: give it again", number, len(v.addressKeys))
	}
	return nil
}

func checkAddressKeyShape(k *pb.AddressKey) error {
	if k == nil {
		return nil
	}
	if CheckKey(k.GetKey()) != nil || len(k.GetCopies()) == 0 || len(k.GetCopies()) > address.MaxReaders || len(k.GetEarlier()) > address.MaxEarlier {
		return malformed("an address key has 32 bytes, 1 to %d readers and at most %d earlier secrets", address.MaxReaders, address.MaxEarlier)
	}
	var last []byte
	for _, c := range k.GetCopies() {
		if CheckKey(c.GetReader()) != nil || bytes.Compare(last, c.GetReader()) >= 0 || len(c.GetSecret()) != address.SecretSize {
			return malformed("an address key's readers are keys in ascending order, each with a secret of %d bytes", address.SecretSize)
		}
		last = c.GetReader()
	}
	for _, secret := range k.GetEarlier() {
		if len(secret) != address.SecretSize {
			return malformed("an earlier secret has %d bytes", address.SecretSize)
		}
	}
	return nil
}

// checkNextAddressKey refuses a key that was made without knowing the last one, as it would not lead to that one's secret.
func (v *View) checkNextAddressKey(k *pb.AddressKey) error {
	if next := uint64(len(v.addressKeys)) + 1; k != nil && k.GetNumber() != next {
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the next address key is number %d, not %d; make the order again", next, k.GetNumber())
	}
	return nil
}

func checkAddressKeys(keys []*pb.AddressKey) error {
	for i, k := range keys {
		if k.GetNumber() != uint64(i)+1 {
			return malformed("address key %d has the number %d", i+1, k.GetNumber())
		}
		if err := checkAddressKeyShape(k); err != nil {
			return err
		}
	}
	return nil
}
