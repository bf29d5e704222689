package beacon

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	bls "github.com/consensys/gnark-crypto/ecc/bls12-381"
	"pgregory.net/rapid"

	"kestrelgrid.example/assay/internal/support/testmode"
)

var (
	message = []byte("seed of epoch 7")
	five    = []uint64{1, 2, 3, 4, 5}
)

func seeded(seed byte) io.Reader { return rand.NewChaCha8([32]byte{seed}) }

// fataler is the part of testing.TB that rapid.T has too.
type fataler interface {
	Helper()
	Fatalf(format string, args ...any)
}

func noError(t fataler, err error) {
	t.Helper()
	if err != nil {
		t.Fatalf("unexpected error: %v", err)
	}
}

func wantError(t fataler, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one containing %q", err, text)
	}
}

func dealt(t fataler, ids []uint64, seed byte) (Group, []Share) {
	t.Helper()
	group, shares, err := Deal(ids, seeded(seed))
	noError(t, err)
	return group, shares
}

func partialsOf(shares []Share) map[uint64][]byte {
	partials := make(map[uint64][]byte)
	for _, s := range shares {
		partials[s.Index] = s.Sign(message)
	}
	return partials
}

// signed returns the verified signature that shares make of message.
func signed(t fataler, g Group, shares []Share) []byte {
	t.Helper()
	signature, err := g.Combine(message, partialsOf(shares))
	noError(t, err)
	noError(t, Verify(g.Key(), message, signature))
	return signature
}

func drawIDs(t *rapid.T, most int) []uint64 {
	return rapid.SliceOfNDistinct(rapid.Uint64Min(1), 1, most, rapid.ID).Draw(t, "ids")
}

func TestAnyMajorityMakesTheSameSignature(t *testing.T) {
	testmode.Full(t)
	rapid.Check(t, func(t *rapid.T) {
		ids := drawIDs(t, 7)
		group, shares := dealt(t, ids, rapid.Byte().Draw(t, "seed"))
		if got := group.Threshold(); 2*got <= len(ids) || 2*(got-1) > len(ids) {
			t.Fatalf("threshold %d is not the smallest majority of %d", got, len(ids))
		}
		some := rapid.Permutation(shares).Draw(t, "order")[:group.Threshold()]
		if !bytes.Equal(signed(t, group, some), signed(t, group, shares)) {
			t.Fatal("two majorities made different signatures")
		}
	})
}

func TestMinorityCannotSign(t *testing.T) {
	group, shares := dealt(t, five, 1)
	partials := partialsOf(shares[:2])
	if _, err := group.Combine(message, partials); !errors.Is(err, ErrTooFewPartials) {
		t.Fatalf("got %v, want ErrTooFewPartials", err)
	}
	// Going round the count must not help either.
	points := group.choose(partials, func(uint64, bls.G1Affine) bool { return true })
	wantError(t, Verify(group.Key(), message, encodeSignature(interpolate(points))), "does not match")
}

func TestCombinePassesOverBadPartials(t *testing.T) {
	group, shares := dealt(t, five, 1)
	_, strangers := dealt(t, five, 2)
	want := signed(t, group, shares)
	for name, bad := range map[string][]byte{
		"empty":            nil,
		"not a point":      bytes.Repeat([]byte{0xff}, SignatureSize),
		"infinity":         encodeSignature(bls.G1Affine{}),
		"another message":  shares[0].Sign([]byte("other")),
		"another keeper's": shares[4].Sign(message),
		"another group's":  strangers[0].Sign(message),
	} {
		t.Run(name, func(t *testing.T) {
			partials := partialsOf(shares)
			partials[0], partials[1], partials[2] = bad, bad, bad
			got, err := group.Combine(message, partials)
			if err != nil || !bytes.Equal(got, want) {
				t.Fatalf("with three good partials got %x, %v", got, err)
			}
			partials[3] = bad
			if _, err := group.Combine(message, partials); !errors.Is(err, ErrTooFewPartials) {
				t.Fatalf("with two good partials got %v", err)
			}
		})
	}
}

func TestGroupHoldsOnlyItsOwnShares(t *testing.T) {
	group, shares := dealt(t, five, 1)
	_, strangers := dealt(t, five, 2)
	if !group.Holds(shares[1]) {
		t.Error("own share refused")
	}
	for _, s := range []Share{{}, strangers[1], {Index: 3, secret: shares[1].secret}} {
		if group.Holds(s) {
			t.Errorf("%v accepted", s)
		}
	}
}

func TestDamagedGroupIsRefused(t *testing.T) {
	good, shares := dealt(t, five, 1)
	noError(t, good.Validate())
	for name, commits := range map[string][][]byte{
		"empty":     nil,
		"short key": {good.Key()[1:]},
		"infinity":  {good.Key(), encodeKey(bls.G2Affine{})},
		"too long":  slices.Repeat(good.Commits, 12),
	} {
		g := Group{Commits: commits}
		_, err := g.Combine(message, partialsOf(shares))
		if g.Validate() == nil || g.Holds(shares[0]) || err == nil {
			t.Errorf("%s: accepted", name)
		}
	}
}

func TestDealRefusesBadIDs(t *testing.T) {
	for want, ids := range map[string][]uint64{
		"got 0 keepers":  nil,
		"got 65 keepers": make([]uint64, MaxKeepers+1),
		"start at 1":     {1, 0},
		"listed twice":   {4, 2, 4},
	} {
		_, _, err := Deal(ids, seeded(1))
		wantError(t, err, want)
	}
}

func TestDealFailsWithoutRandomness(t *testing.T) {
	_, _, err := Deal(five, io.LimitReader(seeded(1), 100))
	wantError(t, err, "read randomness")
}

func TestShareSurvivesStorage(t *testing.T) {
	_, shares := dealt(t, []uint64{math.MaxUint64}, 1)
	data, err := shares[0].MarshalBinary()
	noError(t, err)
	var got Share
	noError(t, got.UnmarshalBinary(data))
	if got != shares[0] {
		t.Fatal("share changed")
	}
	wantError(t, got.UnmarshalBinary(data[:40]), "has 40 bytes")
	wantError(t, got.UnmarshalBinary(slices.Concat([]byte{2}, data[1:])), "version 2")
	wantError(t, got.UnmarshalBinary(slices.Concat(data[:1], make([]byte, 8), data[9:])), "start at 1")
	wantError(t, got.UnmarshalBinary(slices.Concat(data[:9], bytes.Repeat([]byte{0xff}, 32))), "secret")
}

func TestSecretsAreNotPrinted(t *testing.T) {
	_, shares := dealt(t, five, 1)
	if got := fmt.Sprintf("%v, %+v", shares[0], identityOf(1)); got != "share of keeper 1, secret identity" {
		t.Fatalf("printed %q", got)
	}
}

func FuzzShareHasOneEncoding(f *testing.F) {
	_, shares := dealt(f, five, 1)
	data, err := shares[0].MarshalBinary()
	noError(f, err)
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		var s Share
		if s.UnmarshalBinary(data) != nil {
			return
		}
		if again, _ := s.MarshalBinary(); !bytes.Equal(again, data) {
			t.Fatalf("%x decodes to a share that encodes as %x", data, again)
		}
	})
}

func FuzzSignatureIsUnique(f *testing.F) {
	group, shares := dealt(f, five, 1)
	want := signed(f, group, shares)
	f.Add(want)
	f.Add(shares[0].Sign(message))
	f.Fuzz(func(t *testing.T, data []byte) {
		if valid := Verify(group.Key(), message, data) == nil; valid != bytes.Equal(data, want) {
			t.Fatalf("signature %x: valid = %v", data, valid)
		}
		partials := partialsOf(shares[1:4])
		partials[1] = data
		if got, err := group.Combine(message, partials); !bytes.Equal(got, want) {
			t.Fatalf("partial %x led to %x, %v", data, got, err)
		}
	})
}

func FuzzGroupHasOneEncoding(f *testing.F) {
	group, _ := dealt(f, five, 1)
	f.Add(slices.Concat(group.Commits...))
	f.Fuzz(func(t *testing.T, data []byte) {
		p, err := Group{Commits: chunks(data, KeySize)}.decode()
		if err == nil && !bytes.Equal(slices.Concat(p.group().Commits...), data) {
			t.Fatalf("%x is a second encoding of a group", data)
		}
	})
}

func BenchmarkSign(b *testing.B) {
	_, shares := dealt(b, five, 1)
	for b.Loop() {
		shares[0].Sign(message)
	}
}

func BenchmarkCombine(b *testing.B) {
	group, shares := dealt(b, five, 1)
	oneBad := partialsOf(shares[:4])
	oneBad[1] = oneBad[2]
	for name, partials := range map[string]map[uint64][]byte{"good": partialsOf(shares[:3]), "one-bad": oneBad} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				_, err := group.Combine(message, partials)
				noError(b, err)
			}
		})
	}
}

func BenchmarkVerify(b *testing.B) {
	group, shares := dealt(b, five, 1)
	signature := signed(b, group, shares)
	for b.Loop() {
		noError(b, Verify(group.Key(), message, signature))
	}
}
