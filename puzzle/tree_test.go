package puzzle

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"kestrelgrid.example/assay/internal/support/testmode"
)

func randomOutputs(score uint64) []byte {
	outputs := make([]byte, score*OutputSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(outputs) // it never fails
	return outputs
}

var layouts = map[string]Layout{"wide": Wide, "compact": Compact}

func eachLayout(t *testing.T, test func(*testing.T, Layout)) {
	for name, layout := range layouts {
		t.Run(name, func(t *testing.T) { test(t, layout) })
	}
}

func naiveRoot(layout Layout, outputs []byte) []byte {
	if layout == Wide {
		return naiveWideRoot(outputs)
	}
	return naiveCompactRoot(outputs)
}

// naiveCompactRoot treats each level as one string, and hashes it 32 bytes at a time.
func naiveCompactRoot(outputs []byte) []byte {
	var level []byte
	for output := range slices.Chunk(outputs, OutputSize) {
		level = append(level, output[:ShortSize]...)
	}
	for height := byte(0); height == 0 || len(level) > 16; height++ {
		var next []byte
		for part := range slices.Chunk(level, 32) {
			position := binary.BigEndian.AppendUint64(nil, uint64(len(next)/16))[2:]
			sum := sha256.Sum256(slices.Concat(salt[:], []byte{height}, position, part, make([]byte, 32-len(part))))
			next = append(next, sum[:16]...)
		}
		level = next
	}
	return hashCompactRoot(uint64(len(outputs)/OutputSize), compactNode(level))
}

// naiveWideRoot hashes level by level, and moves an odd node up unchanged.
func naiveWideRoot(outputs []byte) []byte {
	hash := func(tag byte, parts ...[]byte) []byte {
		sum := sha256.Sum256(append([]byte{tag}, slices.Concat(parts...)...))
		return sum[:wideNodeSize]
	}
	var level [][]byte
	for leaf := range slices.Chunk(outputs, wideLeafUnits*OutputSize) {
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
	layout         Layout
	salt           Salt
	root           []byte
	score          uint64
	picks          Picks
	outputs, proof []byte
}

func openingOf(layout Layout, score uint64) opening {
	tree := layout.NewTree(salt, randomOutputs(score))
	o := opening{layout: layout, salt: salt, root: tree.Root(), score: score, picks: Pick(seal, host, score)}
	o.outputs, o.proof = tree.Open(o.picks)
	return o
}

func (o opening) verify() error {
	return o.layout.Verify(o.salt, o.root, o.score, o.picks, o.outputs, o.proof)
}

func TestEverySmallTreeMatchesNaiveTwinAndOpens(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout Layout) {
		for score := uint64(1); score <= 600; score++ {
			o := openingOf(layout, score)
			if !bytes.Equal(o.root, naiveRoot(layout, randomOutputs(score))) {
				t.Fatalf("score %d: roots differ", score)
			}
			if err := o.verify(); err != nil {
				t.Fatalf("score %d: %v", score, err)
			}
			if len(o.proof) > layout.ProofSize(score) {
				t.Fatalf("score %d: the proof has %d bytes, over the bound of %d", score, len(o.proof), layout.ProofSize(score))
			}
		}
	})
}

func TestAnyPicksOpenToTheirOutputs(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout Layout) {
		rapid.Check(t, func(t *rapid.T) {
			score := rapid.Uint64Range(1, 20000).Draw(t, "score")
			picks := Picks(rapid.SliceOfN(rapid.Uint64Range(0, score-1), Samples, Samples).Draw(t, "picks"))
			all := randomOutputs(score)
			outputs, proof := layout.NewTree(salt, all).Open(picks)
			for s, unit := range picks {
				if size := layout.OutputSize(); !bytes.Equal(outputs[s*size:][:size], all[unit*OutputSize:][:size]) {
					t.Fatalf("sample %d is not unit %d", s, unit)
				}
			}
			if err := layout.Verify(salt, naiveRoot(layout, all), score, picks, outputs, proof); err != nil {
				t.Fatal(err)
			}
		})
	})
}

// At these scores many units are picked twice, so this covers every copy.
func TestEveryByteOfAnOpeningIsChecked(t *testing.T) {
	testmode.Full(t)
	eachLayout(t, func(t *testing.T, layout Layout) {
		for _, score := range []uint64{1, 1301} {
			o := openingOf(layout, score)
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
	})
}

func TestVerifyRefusesMalformedOpenings(t *testing.T) {
	testmode.Full(t)
	eachLayout(t, func(t *testing.T, layout Layout) {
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
			"extra output":   {func(o *opening) { o.outputs = append(o.outputs, 0) }, "bytes of outputs"},
			"no proof":       {func(o *opening) { o.proof = nil }, "too short"},
			"short proof":    {func(o *opening) { o.proof = o.proof[:len(o.proof)-1] }, "too short"},
			"long proof":     {func(o *opening) { o.proof = append(o.proof, 0) }, "too many"},
		} {
			t.Run(name, func(t *testing.T) {
				o := openingOf(layout, 100_003)
				c.change(&o)
				wantError(t, o.verify(), c.want)
			})
		}
	})
}

func TestOpenRefusesPicksOfAnotherScore(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout Layout) {
		// The spare capacity would otherwise be opened as if it were outputs.
		tree := layout.NewTree(salt, randomOutputs(20)[:10*OutputSize])
		if !panics(func() { tree.Open(Picks{10}) }) {
			t.Fatal("opened unit 10 of 10")
		}
	})
}

func TestMaxProofSizeIsWhatTheWidestOpeningReads(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout Layout) {
		o := opening{score: MaxScore, outputs: make([]byte, Samples*layout.OutputSize()), proof: make([]byte, layout.MaxProofSize()), layout: layout}
		for s := range o.picks {
			o.picks[s] = uint64(s) * (MaxScore / Samples)
		}
		// Only a proof of exactly the right length gets as far as the root.
		wantError(t, o.verify(), "does not match")
	})
}

func FuzzOnlyOneOpeningVerifies(f *testing.F) {
	for _, layout := range layouts {
		for _, score := range []uint64{1, 2, 33, 257, 1000} {
			o := openingOf(layout, score)
			f.Add(uint8(layout), score, o.outputs, o.proof)
		}
	}
	f.Fuzz(func(t *testing.T, choice uint8, score uint64, outputs, proof []byte) {
		layout := Layout(choice % 2)
		want := openingOf(layout, min(max(score, 1), 1024))
		same := score == want.score && bytes.Equal(outputs, want.outputs) && bytes.Equal(proof, want.proof)
		if err := layout.Verify(salt, want.root, score, Pick(seal, host, score), outputs, proof); (err == nil) != same {
			t.Fatalf("same opening: %v, but Verify gave %v", same, err)
		}
	})
}

func TestOnlyTheCompactLayoutIsSalted(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout Layout) {
		o := openingOf(layout, 100)
		o.salt[0]++
		if err := o.verify(); (err == nil) != (layout == Wide) {
			t.Fatalf("another salt gave %v", err)
		}
	})
}

// Picks that are spread evenly share the fewest nodes.
func TestProofSizeBoundsSpreadPicks(t *testing.T) {
	eachLayout(t, func(t *testing.T, layout Layout) {
		for score := uint64(1); score < 20000; score += score/8 + 1 {
			tree := layout.NewTree(salt, randomOutputs(score))
			for distinct := uint64(1); distinct <= Samples; distinct *= 2 {
				var picks Picks
				for s := range distinct {
					picks[s] = s * score / distinct
				}
				if _, proof := tree.Open(picks); len(proof) > layout.ProofSize(score) {
					t.Fatalf("score %d, %d picks: %d bytes, over the bound of %d", score, distinct, len(proof), layout.ProofSize(score))
				}
			}
		}
	})
}

func BenchmarkTree(b *testing.B) {
	for name, layout := range layouts {
		for _, score := range []uint64{256, 4096, 65536, 1 << 20} {
			b.Run(fmt.Sprintf("%s/score=%d", name, score), func(b *testing.B) { benchmarkTree(b, layout, score) })
		}
	}
}

func benchmarkTree(b *testing.B, layout Layout, score uint64) {
	all := randomOutputs(score)
	tree := layout.NewTree(salt, all)
	// With one opening, the processor would learn its branches by heart.
	openings := make([]opening, 256)
	proofBytes := 0
	for i := range openings {
		o := opening{layout: layout, salt: salt, root: tree.Root(), score: score, picks: Pick(fmt.Append(nil, i), host, score)}
		o.outputs, o.proof = tree.Open(o.picks)
		openings[i] = o
		proofBytes += len(o.proof)
	}
	b.Run("build", func(b *testing.B) {
		for b.Loop() {
			layout.NewTree(salt, all)
		}
	})
	b.Run("open", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			tree.Open(openings[i%len(openings)].picks)
		}
	})
	b.Run("verify", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			if err := openings[i%len(openings)].verify(); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(proofBytes)/float64(len(openings)), "proof-bytes")
	})
}
