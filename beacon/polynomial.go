package beacon

import (
	"fmt"
	"io"
	"math/big"
	"slices"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr"
	"github.com/consensys/gnark-crypto/ecc/bls12-381/fr/polynomial"
)

// secretPolynomial has a secret at 0 and keeper i's share of it at i.
type secretPolynomial polynomial.Polynomial

// randomPolynomial returns a polynomial that takes threshold shares to rebuild.
func randomPolynomial(threshold int, rand io.Reader) (secretPolynomial, error) {
	p := make(secretPolynomial, threshold)
	for i := range p {
		// Twice the scalar's size leaves no measurable bias after reduction.
		var wide [2 * fr.Bytes]byte
		if _, err := io.ReadFull(rand, wide[:]); err != nil {
			return nil, fmt.Errorf("read randomness: %w", err)
		}
		p[i].SetBytes(wide[:])
	}
	return p, nil
}

func (p secretPolynomial) share(id uint64) Share {
	x := fr.NewElement(id)
	return Share{Index: id, secret: (*polynomial.Polynomial)(&p).Eval(&x)}
}

func (p secretPolynomial) public() publicPolynomial {
	commits := make(publicPolynomial, len(p))
	for i, coefficient := range p {
		commits[i] = publicKey(coefficient)
	}
	return commits
}

// publicPolynomial holds the public key of each coefficient of a secret one.
type publicPolynomial []bls.G2Affine

// keyAt returns the public key of keeper id's share.
func (p publicPolynomial) keyAt(id uint64) bls.G2Affine {
	x := new(big.Int).SetUint64(id)
	var key bls.G2Affine
	for _, commit := range slices.Backward(p) {
		key.ScalarMultiplication(&key, x).Add(&key, &commit)
	}
	return key
}

func (p publicPolynomial) holds(s Share) bool {
	want, got := p.keyAt(s.Index), publicKey(s.secret)
	return s.Index != 0 && got.Equal(&want)
}

func (p publicPolynomial) group() Group {
	commits := make([][]byte, len(p))
	for i, commit := range p {
		commits[i] = encodeKey(commit)
	}
	return Group{Commits: commits}
}

// lagrange returns the weight of id's share when the shares of ids, which are
// distinct, are interpolated at 0.
func lagrange(id uint64, ids []uint64) fr.Element {
	x, numerator, denominator := fr.NewElement(id), fr.One(), fr.One()
	for _, other := range ids {
		if other != id {
			y := fr.NewElement(other)
			numerator.Mul(&numerator, &y)
			denominator.Mul(&denominator, y.Sub(&y, &x))
		}
	}
	return *numerator.Div(&numerator, &denominator)
}

func publicKey(secret fr.Element) (key bls.G2Affine) {
	return *key.ScalarMultiplicationBase(integer(secret))
}

func integer(e fr.Element) *big.Int { return e.BigInt(new(big.Int)) }
