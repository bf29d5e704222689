package address

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/support/canon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// MaxReaders leaves room for every key that can have the right to debit, and a spare.
	MaxReaders = protocol.MaxGrants + 2
	// MaxEarlier is how many entries an address key has for its spare and for earlier secrets. One secret is enough, unless a key was made without its forerunner's.
	MaxEarlier = 16
	// SecretSize is the size of an address key's encrypted secret.
	SecretSize = ed25519.SeedSize + overhead
)

// ErrNoSecret means that a ring lacks the address key that an address is encrypted to.
var ErrNoSecret = errors.New("this key is no reader of the address key that the address is encrypted to")

var secretInfo = canon.New("address-key").Sum()

// A Ring has the secrets of the address keys that some readers can open. Each address key carries the secrets of
// earlier ones, so a new reader reads all addresses, and none has to be encrypted again.
type Ring struct {
	keys   []*pb.AddressKey
	opened map[uint64]decrypter
	// heads are the secrets that no later key carries. They lead to all the others.
	heads []ed25519.PrivateKey
}

// OpenRing opens what the readers can of a record's address keys, which may be nothing.
func OpenRing(keys []*pb.AddressKey, readers ...ed25519.PrivateKey) *Ring {
	r := &Ring{keys: keys, opened: map[uint64]decrypter{}}
	carried := map[string]ed25519.PrivateKey{}
	for _, key := range slices.Backward(keys) {
		secret, isCarried := carried[string(key.GetKey())]
		if !isCarried {
			secret = ownCopy(key, readers)
		}
		if secret == nil {
			continue
		}
		if !isCarried {
			r.heads = append(r.heads, secret)
		}
		opener := newDecrypter(secret)
		r.opened[key.GetNumber()] = opener
		for _, text := range key.GetEarlier() {
			if earlier := opener.secret(text); earlier != nil {
				carried[string(publicOf(earlier))] = earlier
			}
		}
	}
	return r
}

// ownCopy returns an address key's secret, or nil if none of the readers has a true copy.
func ownCopy(key *pb.AddressKey, readers []ed25519.PrivateKey) ed25519.PrivateKey {
	for _, reader := range readers {
		at := slices.IndexFunc(key.GetCopies(), func(c *pb.SecretCopy) bool { return bytes.Equal(c.GetReader(), publicOf(reader)) })
		if at < 0 {
			continue
		}
		secret := newDecrypter(reader).secret(key.GetCopies()[at].GetSecret())
		if secret != nil && bytes.Equal(publicOf(secret), key.GetKey()) {
			return secret
		}
	}
	return nil
}

// secret returns nil if the text is no secret for this key.
func (d decrypter) secret(text []byte) ed25519.PrivateKey {
	seed, err := d.decrypt(secretInfo, text)
	if err != nil || len(seed) != ed25519.SeedSize {
		return nil
	}
	return ed25519.NewKeyFromSeed(seed)
}

func publicOf(key ed25519.PrivateKey) []byte { return key[ed25519.SeedSize:] }

// Has reports whether the ring has the secret of an address key.
func (r *Ring) Has(number uint64) bool {
	_, has := r.opened[number]
	return has
}

// HasLast reports whether the ring has the secret of the address key in force, if there is one.
func (r *Ring) HasLast() bool { return len(r.keys) == 0 || r.Has(uint64(len(r.keys))) }

// Read returns an account's address in force, to the payer. One that is not encrypted stands for itself.
// It is safe for concurrent use.
func (r *Ring) Read(a *pb.Account) (string, error) {
	tag, encrypted := a.GetPayee().GetAddress(), a.GetPayee().GetEncrypted()
	if encrypted == nil {
		return tag, nil
	}
	opener, has := r.opened[encrypted.GetKeyNumber()]
	if !has {
		return "", ErrNoSecret
	}
	return opener.address(a.GetKey(), tag, encrypted.GetForPayer())
}

// NextKey makes the address key that follows the ring's. The spare and the payers can read all that the ring can, and only they read new addresses.
func (r *Ring) NextKey(spare Spare, payers ...[]byte) (*pb.AddressKey, error) {
	public, secret, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	if len(r.heads) >= MaxEarlier {
		return nil, fmt.Errorf("a new address key can carry %d secrets, and %d are needed", MaxEarlier-1, len(r.heads))
	}
	key := &pb.AddressKey{Number: uint64(len(r.keys)) + 1, Key: public, Earlier: [][]byte{spare.entry()}}
	readers := append(slices.Clip(payers), spare.Key)
	for _, reader := range slices.CompactFunc(slices.SortedFunc(slices.Values(readers), bytes.Compare), bytes.Equal) {
		text, err := encrypt(reader, secretInfo, secret.Seed())
		if err != nil {
			return nil, err
		}
		key.Copies = append(key.Copies, &pb.SecretCopy{Reader: reader, Secret: text})
	}
	for _, head := range r.heads {
		text, err := encrypt(public, secretInfo, head.Seed())
		if err != nil {
			return nil, err
		}
		key.Earlier = append(key.Earlier, text)
	}
	return key, nil
}
