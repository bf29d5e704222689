package replica

import (
	"crypto/ed25519"
	"fmt"
	"testing"
)

// realKeys signs with Ed25519, and counts its work. All keepers share the key.
type realKeys struct {
	key             ed25519.PrivateKey
	signs, verifies int
}

func (k *realKeys) Sign(statement []byte) []byte {
	k.signs++
	return ed25519.Sign(k.key, statement)
}

func (k *realKeys) Verify(_ uint64, statement, signature []byte) bool {
	k.verifies++
	return ed25519.Verify(k.key.Public().(ed25519.PublicKey), statement, signature)
}

// BenchmarkChecks gives what five keepers together spend on an entry that shares its messages with no other.
func BenchmarkChecks(b *testing.B) {
	for _, signing := range []bool{false, true} {
		b.Run(fmt.Sprint("signing=", signing), func(b *testing.B) {
			c, keys := newCluster(b, 5, 1), &realKeys{key: ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))}
			for _, k := range c.keepers {
				if signing {
					k.cfg.Keys = keys
				}
			}
			c.settle()
			sent := c.countSent(nil)
			for b.Loop() {
				c.commit(2)
			}
			b.ReportMetric(float64(keys.signs)/float64(b.N), "signs/op")
			b.ReportMetric(float64(keys.verifies)/float64(b.N), "verifies/op")
			b.ReportMetric(float64(sent[1])/float64(b.N), "leader-bytes/op")
		})
	}
}
