package protocol_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"testing"

	"kestrelgrid.example/assay/protocol"
)

func TestSignaturesAreTheStandardLibrarys(t *testing.T) {
	for i := range 100 {
		seed := sha256.Sum256([]byte{byte(i)})
		key, hash := ed25519.NewKeyFromSeed(seed[:]), sha256.Sum256(seed[:])
		if !bytes.Equal(protocol.Signer{Key: key}.Sign(hash[:]), ed25519.Sign(key, hash[:])) {
			t.Fatalf("they differ for seed %x", seed)
		}
	}
}

func BenchmarkSign(b *testing.B) {
	signer, hash := protocol.Signer{Key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}, make([]byte, sha256.Size)
	for name, sign := range map[string]func(){"standard": func() { ed25519.Sign(signer.Key, hash) }, "signer": func() { signer.Sign(hash) }} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				sign()
			}
		})
	}
}
