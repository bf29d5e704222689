package protocol

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha512"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"
	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
)

// keeperTables holds the multiples of the keys that have signed lately. It has room for those of several rosters, at 40 KB each.
var keeperTables, _ = lru.New[Key, *curve.EdwardsBasepointTable](4 * MaxKeepers)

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
	table, found := keeperTables.Get(key)
	if found {
		return table
	}
	point := usablePoint(key[:])
	if point == nil {
		return nil
	}
	table = curve.NewEdwardsBasepointTable(point)
	keeperTables.Add(key, table)
	return table
}
