package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"
	"sync/atomic"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// keptTables is room for the keys of several rosters, at 40 KB each.
const keptTables = 4 * MaxKeepers

type keeperTable struct {
	key       Key
	multiples *curve.EdwardsBasepointTable
}

// keeperTables is a ring of the tables that were made last. It has no lock, since every check in a process reads it.
var (
	keeperTables [keptTables]atomic.Pointer[keeperTable]
	tablesMade   atomic.Uint64
)

// CheckKeeperSignature returns what CheckSignature does, in half the time for a key that signs again and again.
// A key's first signature takes several times as long, so the key must come from a roster.
func CheckKeeperSignature(key, hash, signature []byte) error {
	if signsPlainly(key, hash, signature) {
		return nil
	}
	return CheckSignature(key, hash, signature)
}

// signsPlainly reports whether R is the encoding of [S]B - [k]A, as it is in all that a sound signer makes.
// That implies the cofactored equation. It refuses nothing for good: signatureRule has the last word on the rest.
func signsPlainly(key, hash, signature []byte) bool {
	if len(key) != ed25519.PublicKeySize || len(signature) != ed25519.SignatureSize {
		return false
	}
	r, table := signature[:curve.CompressedPointSize], tableOf(Key(key))
	s, err := scalar.NewFromCanonicalBytes(signature[len(r):])
	if err != nil || table == nil {
		return false
	}
	digest := sha512.Sum512(slices.Concat(r, key, hash))
	k, err := scalar.NewFromBytesModOrderWide(digest[:])
	if err != nil {
		return false
	}
	var byBase, byKey, difference curve.EdwardsPoint
	difference.Sub(byBase.MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s), byKey.MulBasepoint(table, k))
	var encoded curve.CompressedEdwardsY
	encoded.SetEdwardsPoint(&difference)
	return bytes.Equal(encoded[:], r) && !difference.IsSmallOrder()
}

// tableOf returns nil for a key that is not usable.
func tableOf(key Key) *curve.EdwardsBasepointTable {
	for i := range keeperTables {
		if kept := keeperTables[i].Load(); kept != nil && kept.key == key {
			return kept.multiples
		}
	}
	point := usablePoint(key[:])
	if point == nil {
		return nil
	}
	table := curve.NewEdwardsBasepointTable(point)
	place := (tablesMade.Add(1) - 1) % keptTables
	keeperTables[place].Store(&keeperTable{key, table})
	return table
}
