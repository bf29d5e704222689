//go:build !purego

package batchsig

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/sha512"
	"slices"
	"sync"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"golang.org/x/sys/cpu"
)

// Available reports whether this processor can run AllValid.
var Available = cpu.X86.HasAVX512F && cpu.X86.HasAVX512IFMA

// A false signature passes with a chance of one in 2^weightBits.
const weightBits, scalarBits = 128, 256

var sums = sync.Pool{New: func() any { return new(sum) }}

// smallOrder has the encodings of the points of small order, without the sign of x.
var smallOrder = func() (all [][32]byte) {
	for _, p := range curve.EIGHT_TORSION {
		all = append(all, withoutSign(*curve.NewCompressedEdwardsY().SetEdwardsPoint(p)))
	}
	return all
}()

func withoutSign(encoded [32]byte) [32]byte {
	encoded[31] &^= 1 << 7
	return encoded
}

func isUsable(encoded curve.CompressedEdwardsY) bool {
	return encoded.IsCanonicalVartime() && !slices.Contains(smallOrder, withoutSign(encoded))
}

// AllValid reports whether every signature is valid under the cofactored equation, with canonical encodings and no point of small order.
// It gives each a random weight z, and checks that the sum of z(R + kA - sB) has small order.
func AllValid[S ~Signed](messages []S) bool {
	total := sums.Get().(*sum)
	defer sums.Put(total)
	total.reset()
	var ofBase scalar.Scalar
	for some := range slices.Chunk(messages, width) {
		g := newGroup()
		for place, m := range some {
			if !g.set(place, Signed(m), &ofBase) {
				return false
			}
		}
		if !total.addMultiples(&g.commitments, &g.ofCommitments, weightBits) || !total.addMultiples(&g.keys, &g.ofKeys, scalarBits) {
			return false
		}
	}
	base := newGroup()
	_ = ofBase.ToBytes(base.ofKeys[0][:]) // the length is right
	return total.addMultiples(&base.keys, &base.ofKeys, scalarBits) && total.hasSmallOrder()
}

// group has the points R and A of one signature in each place, and their factors.
type group struct {
	commitments, keys     encodings
	ofCommitments, ofKeys factors
}

// newGroup has the base point with a factor of zero in each place.
func newGroup() (g group) {
	for place := range width {
		g.commitments[place], g.keys[place] = *curve.ED25519_BASEPOINT_COMPRESSED, *curve.ED25519_BASEPOINT_COMPRESSED
	}
	return g
}

// set fills a place, and takes zs from the base point's factor. It fails if the signature or its key has a form that is never valid.
func (g *group) set(place int, m Signed, ofBase *scalar.Scalar) (ok bool) {
	if len(m.Key) != ed25519.PublicKeySize || len(m.Signature) != ed25519.SignatureSize {
		return false
	}
	commitment, key := [32]byte(m.Signature), [32]byte(m.Key)
	var s, k, z scalar.Scalar
	if _, err := s.SetCanonicalBytes(m.Signature[len(commitment):]); err != nil || !isUsable(commitment) || !isUsable(key) {
		return false
	}
	g.commitments[place], g.keys[place] = commitment, key
	rand.Read(g.ofCommitments[place][:weightBits/8])
	hashed := append(append(append(make([]byte, 0, sha512.BlockSize), commitment[:]...), key[:]...), m.Hash...)
	digest := sha512.Sum512(hashed)
	// These fail only on a wrong length.
	_, _ = z.SetBits(g.ofCommitments[place][:])
	_, _ = k.SetBytesModOrderWide(digest[:])
	_ = k.Mul(&k, &z).ToBytes(g.ofKeys[place][:])
	ofBase.Sub(ofBase, s.Mul(&s, &z))
	return true
}
