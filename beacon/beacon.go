// Package beacon makes the seed and the challenge: threshold BLS signatures
// that a majority of keepers can produce and no minority can predict or bias.
//
// A signature is unique for its key and message, whichever keepers took part.
// It is an ordinary BLS12-381 signature in G1 with a key in G2, under
// [Ciphersuite].
//
// Shares come from a [Ceremony], in which no machine holds the whole key, or
// on a single machine from [Deal].
package beacon

import (
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

const (
	// Ciphersuite names the signature scheme, and is its hash-to-curve tag.
	Ciphersuite = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_"
	// SignatureSize is the size in bytes of a signature or partial signature.
	SignatureSize = bls.SizeOfG1AffineCompressed
	// KeySize is the size in bytes of the group key and of each commitment.
	KeySize = bls.SizeOfG2AffineCompressed
	// MaxKeepers is the largest number of keepers in a group.
	MaxKeepers = 64
)

var errBadSignature = errors.New("signature does not match the key and message")

// Verify checks a signature under a group key.
func Verify(groupKey, message, signature []byte) error {
	key, err := decodeKey(groupKey)
	if err != nil {
		return fmt.Errorf("group key: %w", err)
	}
	return verify(key, message, signature)
}

func verify(key bls.G2Affine, message, signature []byte) error {
	sig, err := decodeSignature(signature)
	if err != nil {
		return fmt.Errorf("signature: %w", err)
	}
	if !signs(key, hashToCurve(message), sig) {
		return errBadSignature
	}
	return nil
}

// signs reports whether sig is the signature under key of a hashed message.
func signs(key bls.G2Affine, hashed, sig bls.G1Affine) bool {
	_, _, _, base := bls.Generators()
	sig.Neg(&sig)
	ok, err := bls.PairingCheck([]bls.G1Affine{sig, hashed}, []bls.G2Affine{base, key})
	return err == nil && ok
}

func hashToCurve(message []byte) bls.G1Affine {
	point, err := bls.HashToG1(message, []byte(Ciphersuite))
	if err != nil {
		panic(err) // it fails only for a tag of over 255 bytes
	}
	return point
}
