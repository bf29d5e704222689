package puzzle

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func randomOutputs(score uint64) []byte {
	outputs := make([]byte, score*OutputSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(outputs) // it never fails
	return outputs
}

// naiveRoot hashes level by level, and moves an odd node up unchanged.
func naiveRoot(outputs []byte) []byte {
	hash := func(tag byte, parts ...[]byte) []byte {
		sum := sha256.Sum256(append([]byte{tag}, slices.Concat(parts...)...))
		return sum[:nodeSize]
	}
	var level [][]byte
	for leaf := range slices.Chunk(outputs, leafUnits*OutputSize) {
		level = append(level, hash(0, leaf))
	}
	for len(level) > 1 {
		var next [][]byte
		for pair := range slices.Chunk(level, 2) {
			if len(pair) == 2 {
				next = append(next, hash(1, pair...))
			} else {
				next = append(next, pair[0])
			}
		}
		level = next
	}
	return hashRoot(uint64(len(outputs)/OutputSize), node(level[0]))
}

// opening holds the arguments of Verify.
type opening struct {
	root           []byte
	score          uint64
	picks          Picks
	outputs, proof []byte
}

func openingOf(score uint64) opening {
	tree := NewTree(randomOutputs(score))
	o := opening{root: tree.Root(), score: score, picks: Pick(seal, host, score)}
	o.outputs, o.proof = tree.Open(o.picks)
	return o
}

func (o opening) verify() error { return Verify(o.root, o.score, o.picks, o.outputs, o.proof) }

func TestEverySmallTreeMatchesNaiveTwinAndOpens(t *testing.T) {
	for score := uint64(1); score <= 600; score++ {
		o := openingOf(score)
		if !bytes.Equal(o.root, naiveRoot(randomOutputs(score))) {
			t.Fatalf("score %d: roots differ", score)
		}
		if err := o.verify(); err != nil {
			t.Fatalf("score %d: %v", score, err)
		}
	}
}

func TestAnyPicksOpenToTheirOutputs(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		score := rapid.Uint64Range(1, 20000).Draw(t, "score")
		picks := Picks(rapid.SliceOfN(rapid.Uint64Range(0, score-1), Samples, Samples).Draw(t, "picks"))
		all := randomOutputs(score)
		outputs, proof := NewTree(all).Open(picks)
		for s, unit := range picks {
			if outputAt(outputs, uint64(s)) != outputAt(all, unit) {
				t.Fatalf("sample %d is not unit %d", s, unit)
			}
		}
		if err := Verify(naiveRoot(all), score, picks, outputs, proof); err != nil {
			t.Fatal(err)
		}
	})
}

// At these scores many units are picked twice, so this covers every copy.
func TestEveryByteOfAnOpeningIsChecked(t *testing.T) {
	for _, score := range []uint64{1, 301} {
		o := openingOf(score)
		for name, part := range map[string][]byte{"root": o.root, "outputs": o.outputs, "proof": o.proof} {
			for i := range part {
				part[i] ^= 1 << (i % 8)
				if o.verify() == nil {
					t.Fatalf("score %d: accepted with byte %d of %s changed", score, i, name)
				}
				part[i] ^= 1 << (i % 8)
			}
		}
	}
}

func TestVerifyRefusesMalformedOpenings(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*opening)
		want   string
	}{
		"zero score":     {func(o *opening) { o.score = 0 }, "not between"},
		"huge score":     {func(o *opening) { o.score = math.MaxUint64 }, "not between"},
		"raised score":   {func(o *opening) { o.score++ }, "does not match"},
		"pick at score":  {func(o *opening) { o.picks[5] = o.score }, "not below"},
		"pick at 2^64-1": {func(o *opening) { o.picks[5] = math.MaxUint64 }, "not below"},
		"swapped picks":  {func(o *opening) { o.picks[0], o.picks[1] = o.picks[1], o.picks[0] }, "does not match"},
		"no root":        {func(o *opening) { o.root = nil }, "does not match"},
		"no outputs":     {func(o *opening) { o.outputs = nil }, "0 bytes of outputs"},
		"extra output":   {func(o *opening) { o.outputs = append(o.outputs, 0) }, "2049 bytes of outputs"},
		"no proof":       {func(o *opening) { o.proof = nil }, "too short"},
		"short proof":    {func(o *opening) { o.proof = o.proof[:len(o.proof)-1] }, "too short"},
		"long proof":     {func(o *opening) { o.proof = append(o.proof, 0) }, "too many"},
	} {
		t.Run(name, func(t *testing.T) {
			o := openingOf(100_003)
			c.change(&o)
			wantError(t, o.verify(), c.want)
		})
	}
}

func TestOpenRefusesPicksOfAnotherScore(t *testing.T) {
	// The spare capacity would otherwise be opened as if it were outputs.
	tree := NewTree(randomOutputs(20)[:10*OutputSize])
	if !panics(func() { tree.Open(Picks{10}) }) {
		t.Fatal("opened unit 10 of 10")
	}
}

func TestMaxProofSizeIsWhatTheWidestOpeningReads(t *testing.T) {
	o := opening{score: MaxScore, outputs: make([]byte, Samples*OutputSize), proof: make([]byte, MaxProofSize)}
	for s := range o.picks {
		o.picks[s] = uint64(s) * (MaxScore / Samples)
	}
	// Only a proof of exactly the right length gets as far as the root.
	wantError(t, o.verify(), "does not match")
}

func FuzzOnlyOneOpeningVerifies(f *testing.F) {
	for _, score := range []uint64{1, 2, 33, 257} {
		o := openingOf(score)
		f.Add(score, o.outputs, o.proof)
	}
	f.Fuzz(func(t *testing.T, score uint64, outputs, proof []byte) {
		want := openingOf(min(max(score, 1), 1024))
		same := score == want.score && bytes.Equal(outputs, want.outputs) && bytes.Equal(proof, want.proof)
		if err := Verify(want.root, score, Pick(seal, host, score), outputs, proof); (err == nil) != same {
			t.Fatalf("same opening: %v, but Verify gave %v", same, err)
		}
	})
}

func BenchmarkTree(b *testing.B) {
	for _, score := range []uint64{256, 4096, 16384, 1 << 20} {
		all := randomOutputs(score)
		tree, o := NewTree(all), openingOf(score)
		b.Run(fmt.Sprintf("build/score=%d", score), func(b *testing.B) {
			for b.Loop() {
				NewTree(all)
			}
			b.ReportMetric(100*float64(len(tree.kept)*nodeSize)/float64(len(all)), "%-kept")
		})
		b.Run(fmt.Sprintf("open/score=%d", score), func(b *testing.B) {
			for b.Loop() {
				tree.Open(o.picks)
			}
		})
		b.Run(fmt.Sprintf("verify/score=%d", score), func(b *testing.B) {
			for b.Loop() {
				if err := o.verify(); err != nil {
					b.Fatal(err)
				}
			}
			b.ReportMetric(float64(len(o.proof)), "proof-bytes")
		})
	}
}
