// Package bls_test times a 3-of-5 seed with each candidate library and group.
// It is a module of its own, so that the losers are not dependencies:
//
//	go test -bench . -cpu 1
package bls_test

import (
	"crypto/rand"
	"testing"

	circl "github.com/cloudflare/circl/sign/bls"
	"github.com/drand/kyber"
	kilic "github.com/drand/kyber-bls12381"
	"github.com/drand/kyber/share"
	"github.com/drand/kyber/sign"
	"github.com/drand/kyber/sign/tbls"
	"github.com/drand/kyber/util/random"

	"kestrelgrid.example/assay/beacon"
)

var message = []byte("seed")

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func run(b *testing.B, name string, step func() error) {
	b.Run(name, func(b *testing.B) {
		for b.Loop() {
			if err := step(); err != nil {
				b.Fatal(err)
			}
		}
	})
}

func BenchmarkGnarkG1(b *testing.B) {
	group, shares, err := beacon.Deal([]uint64{1, 2, 3, 4, 5}, rand.Reader)
	if err != nil {
		b.Fatal(err)
	}
	partials := make(map[uint64][]byte)
	for _, s := range shares[:3] {
		partials[s.Index] = s.Sign(message)
	}
	signature := must(group.Combine(message, partials))
	run(b, "sign", func() error { shares[0].Sign(message); return nil })
	run(b, "check-once", func() error { _, err := group.Combine(message, partials); return err })
	run(b, "verify", func() error { return beacon.Verify(group.Key(), message, signature) })
}

func BenchmarkKyberG1(b *testing.B) {
	s := kilic.NewBLS12381Suite()
	benchmarkKyber(b, tbls.NewThresholdSchemeOnG1(s), s.G2(), s.G1())
}

func BenchmarkKyberG2(b *testing.B) {
	s := kilic.NewBLS12381Suite()
	benchmarkKyber(b, tbls.NewThresholdSchemeOnG2(s), s.G1(), s.G2())
}

func benchmarkKyber(b *testing.B, scheme sign.ThresholdScheme, keys, signatures kyber.Group) {
	secret := share.NewPriPoly(keys, 3, nil, random.New())
	public, shares := secret.Commit(nil), secret.Shares(3)
	var partials [][]byte
	for _, s := range shares {
		partials = append(partials, must(scheme.Sign(s, message)))
	}
	key, signature := must(public.Commit().MarshalBinary()), must(scheme.Recover(public, message, partials, 3, 5))
	verify := func(signature []byte) error {
		point := keys.Point()
		if err := point.UnmarshalBinary(key); err != nil {
			return err
		}
		return scheme.VerifyRecovered(point, message, signature)
	}
	run(b, "sign", func() error { _, err := scheme.Sign(shares[0], message); return err })
	run(b, "check-each", func() error { _, err := scheme.Recover(public, message, partials, 3, 5); return err })
	run(b, "check-once", func() error {
		points := make([]*share.PubShare, len(partials))
		for i, partial := range partials {
			points[i] = &share.PubShare{I: i, V: signatures.Point()}
			if err := points[i].V.UnmarshalBinary(partial[2:]); err != nil { // after the index
				return err
			}
		}
		return verify(must(must(share.RecoverCommit(signatures, points, 3, 5)).MarshalBinary()))
	})
	run(b, "verify", func() error { return verify(signature) })
}

func BenchmarkCirclG1(b *testing.B) { benchmarkCircl[circl.KeyG2SigG1](b) }
func BenchmarkCirclG2(b *testing.B) { benchmarkCircl[circl.KeyG1SigG2](b) }

// CIRCL has no threshold BLS, so only the two plain operations are timed.
func benchmarkCircl[K circl.KeyGroup](b *testing.B) {
	secret := must(circl.KeyGen[K](make([]byte, 32), nil, nil))
	key, signature := must(secret.PublicKey().MarshalBinary()), circl.Sign(secret, message)
	run(b, "sign", func() error { circl.Sign(secret, message); return nil })
	run(b, "verify", func() error {
		var public circl.PublicKey[K]
		err := public.UnmarshalBinary(key)
		if !circl.Verify(&public, message, signature) {
			b.Fatal("signature refused")
		}
		return err
	})
}
