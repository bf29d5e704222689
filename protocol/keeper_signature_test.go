package protocol

import (
	"crypto/ed25519"
	"slices"
	"testing"
)

func TestAKeepersSignatureIsJudgedAsAnyOther(t *testing.T) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	hash := make([]byte, 32)
	whole := slices.Concat(private.Public().(ed25519.PublicKey), hash, ed25519.Sign(private, hash))
	if !signsPlainly(whole[:32], whole[32:64], whole[64:]) {
		t.Fatal("a sound signature takes the slow path")
	}
	for bit := range 8 * len(whole) {
		damaged := slices.Clone(whole)
		damaged[bit/8] ^= 1 << (bit % 8)
		if CheckKeeperSignature(damaged[:32], damaged[32:64], damaged[64:]) == nil {
			t.Errorf("it is valid with bit %d flipped", bit)
		}
	}
	if CheckKeeperSignature(nil, hash, whole[64:]) == nil || CheckKeeperSignature(whole[:32], hash, nil) == nil {
		t.Error("it is valid with no key or no signature")
	}
}

func BenchmarkSignature(b *testing.B) {
	private := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	key, hash := private.Public().(ed25519.PublicKey), make([]byte, 32)
	signature := ed25519.Sign(private, hash)
	for name, check := range map[string]func(key, hash, signature []byte) error{"anyone's": CheckSignature, "a keeper's": CheckKeeperSignature} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if err := check(key, hash, signature); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
