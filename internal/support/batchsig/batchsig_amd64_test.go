//go:build !purego

package batchsig

import (
	"bytes"
	"crypto/sha512"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ifAvailable does not skip, since CI counts that as a failure, and may run on any processor.
func ifAvailable(t *testing.T, test func(random *rand.Rand)) {
	if !Available {
		t.Log("this processor never runs this code")
		return
	}
	test(rand.New(rand.NewPCG(1, 2)))
}

func valueOf(limbs [5]uint64) *big.Int {
	value := new(big.Int)
	for _, limb := range slices.Backward(limbs[:]) {
		value.Lsh(value, limbBits).Add(value, new(big.Int).SetUint64(limb))
	}
	return value
}

func (e *element) value(place int) *big.Int {
	return valueOf([5]uint64{e[0][place], e[1][place], e[2][place], e[3][place], e[4][place]})
}

// edgyElement has limbs that are mostly at the edges of a carry.
func edgyElement(random *rand.Rand) (e element) {
	edges := []uint64{0, 1, 18, 19, limbMask - 19, limbMask - 18, limbMask - 17, limbMask, limbMask + 1, 2*limbMask + 1}
	for place := range width {
		usual := edges[random.IntN(len(edges))]
		for i := range e {
			e[i][place] = []uint64{usual, usual, edges[random.IntN(len(edges))], random.Uint64N(1 << 52)}[random.IntN(4)]
		}
	}
	return e
}

func TestArithmeticIsThatOfBigNumbersAndKeepsLimbsSmall(t *testing.T) {
	ifAvailable(t, func(random *rand.Rand) {
		for name, op := range map[string]struct {
			fast  func(out, a, b *element)
			plain func(out, a, b *big.Int) *big.Int
		}{
			"mul": {mul, (*big.Int).Mul}, "add": {add, (*big.Int).Add}, "sub": {sub, (*big.Int).Sub},
			"square": {func(out, a, _ *element) { square(out, a, 2) }, func(out, a, _ *big.Int) *big.Int { return out.Exp(a, big.NewInt(4), nil) }},
			"none":   {func(out, a, _ *element) { *out = *a }, func(_, a, _ *big.Int) *big.Int { return a }},
		} {
			for range 2000 {
				a, b, out := edgyElement(random), edgyElement(random), element{}
				op.fast(&out, &a, &b)
				for place := range width {
					want := op.plain(new(big.Int), a.value(place), b.value(place))
					isLarge := func(limb [width]uint64) bool { return limb[place] >= 1<<52 }
					if valueOf(out.reduced(place)).Cmp(want.Mod(want, prime)) != 0 || slices.ContainsFunc(out[:], isLarge) {
						t.Fatalf("%s of %x and %x is %x in place %d", name, a, b, out, place)
					}
				}
			}
		}
	})
}

func randomBytes(random *rand.Rand, count int) []byte {
	all := make([]byte, count)
	for i := range all {
		all[i] = byte(random.Uint32())
	}
	return all
}

func randomScalar(random *rand.Rand) *scalar.Scalar {
	s, _ := scalar.NewFromBytesModOrderWide(randomBytes(random, 64))
	return s
}

// sign adds points of small order, by their numbers, to the key and to R. A secret of zero leaves only those.
func sign(secret, nonce *scalar.Scalar, keyTorsion, nonceTorsion int, hash []byte) Signed {
	encode := func(s *scalar.Scalar, torsion int) []byte {
		p := curve.NewEdwardsPoint().MulBasepoint(curve.ED25519_BASEPOINT_TABLE, s)
		return curve.NewCompressedEdwardsY().SetEdwardsPoint(p.Add(p, curve.EIGHT_TORSION[torsion]))[:]
	}
	key, commitment := encode(secret, keyTorsion), encode(nonce, nonceTorsion)
	digest := sha512.Sum512(slices.Concat(commitment, key, hash))
	s, _ := scalar.NewFromBytesModOrderWide(digest[:])
	response, _ := s.Add(s.Mul(s, secret), nonce).MarshalBinary()
	return Signed{key, hash, slices.Concat(commitment, response)}
}

func soundOnes(random *rand.Rand, count int) []Signed {
	all := make([]Signed, count)
	for i := range all {
		all[i] = sign(randomScalar(random), randomScalar(random), 0, 0, randomBytes(random, 32))
	}
	return all
}

var rule = &ed25519.Options{Verify: &ed25519.VerifyOptions{}}

func isValid(m Signed) bool {
	return len(m.Key) == ed25519.PublicKeySize && ed25519.VerifyWithOptions(m.Key, m.Hash, m.Signature, rule)
}

// oddOnes returns signatures at the edges of the rule, both valid and not.
func oddOnes(random *rand.Rand) (all []Signed) {
	for torsion := range curve.EIGHT_TORSION {
		secret, nonce, hash := randomScalar(random), randomScalar(random), randomBytes(random, 30*torsion)
		all = append(all, sign(secret, nonce, torsion, 7-torsion, hash), sign(scalar.New(), nonce, torsion, 0, hash), sign(secret, scalar.New(), 0, torsion, hash))
	}
	sound := soundOnes(random, 1)[0]
	whole := slices.Concat(sound.Key, sound.Signature, sound.Hash)
	for bit := range 8 * len(whole) {
		flipped := bytes.Clone(whole)
		flipped[bit/8] ^= 1 << (bit % 8)
		all = append(all, Signed{flipped[:32], flipped[96:], flipped[32:96]})
	}
	// With a key of small order, s is the nonce, whatever the hash. So these would pass the equation.
	anyKey := sign(scalar.New(), randomScalar(random), 0, 0, nil)
	for _, key := range [][]byte{{0: 1, 31: 0x80}, slices.Concat([]byte{0xee}, bytes.Repeat([]byte{0xff}, 30), []byte{0x7f})} {
		all = append(all, Signed{key, nil, anyKey.Signature})
	}
	order, _ := scalar.BASEPOINT_ORDER.MarshalBinary()
	unreduced := bytes.Clone(sound.Signature)
	for i, carry := 0, 0; i < len(order); i++ {
		carry += int(unreduced[32+i]) + int(order[i])
		unreduced[32+i], carry = byte(carry), carry>>8
	}
	return append(all, Signed{sound.Key, sound.Hash, unreduced}, Signed{sound.Key[1:], sound.Hash, sound.Signature}, Signed{sound.Key, sound.Hash, nil})
}

func TestABatchIsValidJustIfTheLibraryTakesEachSignature(t *testing.T) {
	ifAvailable(t, func(random *rand.Rand) {
		sound := soundOnes(random, 5*width)
		for count := range len(sound) + 1 {
			if !AllValid(sound[:count]) {
				t.Errorf("%d sound signatures are refused", count)
			}
		}
		for _, odd := range oddOnes(random) {
			batch := slices.Clone(sound[:1+random.IntN(3*width)])
			batch[random.IntN(len(batch))] = odd
			if got := AllValid(batch); got != isValid(odd) {
				t.Errorf("a batch of %d with %x gives %t", len(batch), odd, got)
			}
		}
	})
}

func TestTwoErrorsDoNotCancel(t *testing.T) {
	ifAvailable(t, func(random *rand.Rand) {
		for other := 1; other <= 2*width; other++ {
			batch, shift := soundOnes(random, 1+2*width), randomScalar(random)
			for _, m := range []Signed{batch[0], batch[other]} {
				s, _ := scalar.NewFromCanonicalBytes(m.Signature[32:])
				_ = s.Add(s, shift.Neg(shift)).ToBytes(m.Signature[32:])
			}
			if AllValid(batch) {
				t.Errorf("the errors of signatures 0 and %d cancel", other)
			}
		}
	})
}

func BenchmarkBatch(b *testing.B) {
	for _, count := range []int{2, 3, 4, 8, 32, 128} {
		batch := soundOnes(rand.New(rand.NewPCG(1, 2)), count)
		b.Run(fmt.Sprint("library/", count), func(b *testing.B) {
			for b.Loop() {
				v := ed25519.NewBatchVerifierWithCapacity(count).ForceNoPublicKeyExpansion()
				for _, m := range batch {
					v.AddWithOptions(m.Key, m.Hash, m.Signature, rule)
				}
				v.VerifyBatchOnly(nil)
			}
		})
		if Available {
			b.Run(fmt.Sprint("own/", count), func(b *testing.B) {
				for b.Loop() {
					AllValid(batch)
				}
			})
		}
	}
}
