package vote_test

import (
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func BenchmarkSecondTags(b *testing.B) {
	const step = 64
	rng, r, tagger := rand.New(rand.NewPCG(1, 1)), vote.NewRound(sealedEpoch(1), protocol.SecondRound), new(vote.Tagger)
	listed, _ := someSamples(rng)
	outputs, key := someOutputs(rng), r.Key(nil)
	for b.Loop() {
		for range step {
			tagger.Add(r, &key, committee.Place{Slot: uint16(rng.IntN(r.Size()))}, listed, outputs)
		}
		tagger.Tags()
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*step), "ns/tag")
}
