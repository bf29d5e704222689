package keepertest

import (
	"encoding/hex"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol/address"
)

// TakeAddresses sets a payout delay, with a first address key whose readers are the operator and the keys that may debit.
func (c *Cluster) TakeAddresses(delay time.Duration) {
	c.t.Helper()
	key, err := c.AsOperator().NextAddressKey(c.t.Context(), address.OpenRing(nil), c.Operator.SigningKey())
	if err == nil {
		err = c.AsOperator().SetPayoutDelay(c.t.Context(), delay, key)
	}
	if err != nil {
		c.t.Fatal(err)
	}
}

// AddressOf returns the parts of an instruction that give a host an address.
func (c *Cluster) AddressOf(host []byte, text string) *pb.Instruction {
	c.t.Helper()
	tag, encrypted, err := c.Client.EncryptAddress(c.t.Context(), hex.EncodeToString(host), text)
	if err != nil {
		c.t.Fatal(err)
	}
	return &pb.Instruction{Address: &tag, Encrypted: encrypted}
}
