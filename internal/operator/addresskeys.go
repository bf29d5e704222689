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
	if len(keys) > 0 && !ring.Has(uint64(len(keys))) {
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

// LacksAddressKey reports whether the network's rules take an address key, and it has none.
func (o Operator) LacksAddressKey(ctx context.Context) (bool, error) {
	now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{WithAddressKeys: true})
	return protocol.RulesOf(now.GetEpoch()) >= protocol.Version7 && len(now.GetAddressKeys()) == 0, err
}

// NextAddressKey makes the key that follows a ring's. Its readers are the payers and a spare key.
func (o Operator) NextAddressKey(ctx context.Context, ring *address.Ring, spare []byte) (*pb.AddressKey, error) {
	now, err := o.settings(ctx)
	if err != nil {
		return nil, err
	}
	if protocol.RulesOf(now.GetEpoch()) < protocol.Version7 {
		return nil, client.ErrPublicAddresses
	}
	return ring.NextKey(append(o.payers(now), spare)...)
}

// payers returns the keys that may debit, or the operator's if none may.
func (o Operator) payers(now *pb.GetSettingsResponse) [][]byte {
	payers := [][]byte{now.GetPaymentsKey()}
	for _, g := range now.GetGrants() {
		if protocol.CheckGrant(g.GetKey(), g, time.Now().UnixMilli(), pb.Right_RIGHT_DEBIT) == nil {
			payers = append(payers, g.GetKey())
		}
	}
	isNoKey := func(key []byte) bool { return protocol.CheckKey(key) != nil }
	payers = slices.DeleteFunc(payers, isNoKey)
	if len(payers) == 0 && o.Key().Joint == nil {
		payers = append(payers, o.Key().Public)
	}
	return payers
}

// OutdatedReaders reports whether the readers of the address key in force are others than the payers and one spare.
// It also returns those that are no payers.
func (o Operator) OutdatedReaders(ctx context.Context) (outdated bool, others [][]byte, _ error) {
	now, err := o.Client.GetSettings(ctx, &pb.GetSettingsRequest{WithAddressKeys: true})
	keys := now.GetAddressKeys()
	if len(keys) == 0 {
		return false, nil, err
	}
	lacking := o.payers(now)
	for _, c := range keys[len(keys)-1].GetCopies() {
		if at := slices.IndexFunc(lacking, func(key []byte) bool { return bytes.Equal(key, c.GetReader()) }); at >= 0 {
			lacking = slices.Delete(lacking, at, at+1)
		} else {
			others = append(others, c.GetReader())
		}
	}
	return len(lacking) > 0 || len(others) > 1, others, nil
}

// SetAddressKey has new addresses encrypted to a key from NextAddressKey.
func (o Operator) SetAddressKey(ctx context.Context, key *pb.AddressKey) error {
	return o.giveNow(ctx, &pb.Order{AddressKey: key})
}
