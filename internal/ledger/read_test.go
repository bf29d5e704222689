package ledger_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
)

// BenchmarkHost reads hosts of an epoch that is far larger than the caches.
func BenchmarkHost(b *testing.B) {
	weights, random := make([]uint64, 100_000), rand.New(rand.NewPCG(1, 1))
	for i := range weights {
		weights[i] = 256 + uint64(1330*math.Exp(1.5*random.NormFloat64()))
	}
	n := ledgertest.New(b, ledgertest.Config{Weights: weights})
	for _, h := range n.Hosts {
		n.Log(h.ClaimCommand(h.Work(256, 256)))
	}
	n.Seal()
	opened := n.Hosts[:20_000]
	positions := make([]int, len(opened))
	for i, h := range opened {
		n.Log(h.OpeningCommand())
		positions[i], _ = n.Open().Find(h.Name)
		n.Open().Host(positions[i])
	}
	for i := 0; b.Loop(); i++ {
		n.Open().Host(positions[i%len(positions)])
	}
}
