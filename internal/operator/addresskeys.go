package operator

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/operator/signing"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/protocol/address"
)

// ErrNotReader means that a key cannot open the address key in force.
var ErrNotReader = errors.New("cannot read hosts' addresses")

// OpenRing returns what some keys can open of the record's address keys. If that is not the one in force, it also returns ErrNotReader.
func OpenRing(ctx context.Context, c *client.Client, readers ...ed25519.PrivateKey) (*address.Ring, error) {
	keys, err := c.AddressKeys(ctx)
	if err != nil {
		return nil, err
	}
	ring := address.OpenRing(keys, readers...)
	if !ring.HasLast() {
		return ring, ErrNotReader
	}
	return ring, nil
}

// PayableBy returns what a key can pay now: what is due, as far as its limit allows. If the key is at hand, it reads the addresses.
func PayableBy(ctx context.Context, c *client.Client, key signing.Key, least uint64) (_ Payable, err error) {
	var ring *address.Ring
	if key.Private != nil {
		ring, err = OpenRing(ctx, c, key.Private)
	}
	if errors.Is(err, ErrNotReader) {
		err = fmt.Errorf("key %x %w: grant it the right to debit, and then run `assay payouts rekey`", key.Public, err)
	}
	if err != nil {
		return Payable{}, err
	}
	payable, err := Payouts(ctx, c, least, ring)
	if err != nil {
		return Payable{}, err
	}
	err = payable.FitLimit(ctx, c, key.Public, least)
	return payable, err
}

// Readership is who can read new addresses, and who should.
type Readership struct {
	address.Rights
	// Keys are the record's address keys. Private is set if its rules take any.
	Keys    []*pb.AddressKey
	Private bool
	// payers are the keys with a right to debit, or the operator's if there is none.
	payers [][]byte
}

// Readership reads the record.
func (o Operator) Readership(ctx context.Context) (Readership, error) {
	now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{WithAddressKeys: true})
	r := Readership{Rights: o.rightsIn(now), Keys: now.GetAddressKeys(), Private: protocol.RulesOf(now.GetEpoch()) >= protocol.Version7}
	r.payers = [][]byte{now.GetPaymentsKey()}
	for _, g := range now.GetGrants() {
		r.payers = append(r.payers, g.GetKey())
	}
	r.payers = slices.DeleteFunc(r.payers, func(key []byte) bool { return !r.MayDebit(key) || protocol.CheckKey(key) != nil })
	if len(r.payers) == 0 && o.Key().Joint == nil && protocol.CheckKey(r.OperatorKey()) == nil {
		r.payers = [][]byte{r.OperatorKey()}
	}
	return r, err
}

func (o Operator) rightsIn(now *pb.GetSettingsResponse) address.Rights {
	return address.RightsIn(o.Client.Network(), now, time.Now().UnixMilli())
}

// Spares returns the spare of the address key in force or, if that names none, each reader that may be it.
func (r Readership) Spares() [][]byte {
	key := address.InForce(r.Keys)
	if spare, isNamed := address.SpareOf(key); isNamed {
		return [][]byte{spare.Key}
	}
	return slices.DeleteFunc(address.Readers(key), r.isPayer)
}

func (r Readership) isPayer(key []byte) bool { return hasKey(r.payers, key) }

func hasKey(keys [][]byte, key []byte) bool {
	return slices.ContainsFunc(keys, func(other []byte) bool { return bytes.Equal(other, key) })
}

// MayBeSpare reports whether a key is one of the Spares.
func (r Readership) MayBeSpare(key []byte) bool { return hasKey(r.Spares(), key) }

// NeedsNewSpare reports whether that of the address key in force has ended.
func (r Readership) NeedsNewSpare() bool { return r.SpareHasEnded(address.InForce(r.Keys)) }

// HasRead reports whether a key is a reader of any address key.
func (r Readership) HasRead(key []byte) bool {
	return slices.ContainsFunc(r.Keys, func(k *pb.AddressKey) bool { return hasKey(address.Readers(k), key) })
}

// IsOutdated reports whether the readers of the address key in force are others than the payers and one spare.
func (r Readership) IsOutdated() bool {
	key := address.InForce(r.Keys)
	readers := address.Readers(key)
	lacksPayer := slices.ContainsFunc(r.payers, func(payer []byte) bool { return !hasKey(readers, payer) })
	return key != nil && (lacksPayer || len(slices.DeleteFunc(readers, r.isPayer)) > 1 || r.CheckReaders(key) != nil)
}

// NextAddressKey makes the key that follows a ring's. Its readers are the payers and a spare key.
func (o Operator) NextAddressKey(ctx context.Context, ring *address.Ring, spare []byte) (*pb.AddressKey, error) {
	r, err := o.Readership(ctx)
	if err != nil {
		return nil, err
	}
	if !r.Private {
		return nil, client.ErrPublicAddresses
	}
	return ring.NextKey(address.Spare{Key: spare, OperatorKey: r.OperatorKey()}, r.payers...)
}

// refuseFormerReaders judges an order with an address key.
func (o Operator) refuseFormerReaders(_ context.Context, now *pb.GetSettingsResponse, order *pb.Order) error {
	if former := o.rightsIn(now).FormerReaders(order.GetAddressKey()); len(former) > 0 {
		return fmt.Errorf("key %x would read addresses, and has lost its right since this order was made: run `assay payouts rekey` again", former[0])
	}
	return nil
}

// SetAddressKey has new addresses encrypted to a key from NextAddressKey.
func (o Operator) SetAddressKey(ctx context.Context, key *pb.AddressKey) error {
	return o.giveNow(ctx, &pb.Order{AddressKey: key})
}
