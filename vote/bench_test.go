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

func BenchmarkSecondCover(b *testing.B) {
	rng := rand.New(rand.NewPCG(1, 1))
	var valid [256][committee.SecondSlots / 64]uint64
	var listed [len(valid)]vote.Samples
	for i := range valid {
		for word := range valid[i] {
			valid[i][word] = rng.Uint64() | rng.Uint64()
		}
		listed[i] = vote.Covered([]uint64{rng.Uint64() | rng.Uint64(), rng.Uint64() | rng.Uint64()}, vote.All(), vote.Spot()).Complement()
	}
	for i := 0; b.Loop(); i = (i + 1) % len(valid) {
		vote.Covered(valid[i][:], listed[i], vote.Spot())
	}
}
