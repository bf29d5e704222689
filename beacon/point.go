package beacon

import (
	"errors"
	"fmt"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
)

// point is a point of G1 or G2.
type point interface {
	SetBytes([]byte) (int, error)
	IsInfinity() bool
}

// decodePoint accepts only the compressed form, so that a signature has one
// encoding, and refuses the identity, which as a key would sign everything.
// The library checks that the point is in the subgroup.
func decodePoint(p point, data []byte, size int) error {
	if len(data) != size {
		return fmt.Errorf("has %d bytes, want %d", len(data), size)
	}
	if _, err := p.SetBytes(data); err != nil {
		return fmt.Errorf("is not a valid point: %w", err)
	}
	if p.IsInfinity() {
		return errors.New("is the point at infinity")
	}
	return nil
}

func decodeSignature(data []byte) (sig bls.G1Affine, err error) {
	err = decodePoint(&sig, data, SignatureSize)
	return sig, err
}

func decodeKey(data []byte) (key bls.G2Affine, err error) {
	err = decodePoint(&key, data, KeySize)
	return key, err
}

func encodeSignature(sig bls.G1Affine) []byte {
	data := sig.Bytes()
	return data[:]
}

func encodeKey(key bls.G2Affine) []byte {
	data := key.Bytes()
	return data[:]
}
