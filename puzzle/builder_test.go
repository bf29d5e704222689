package puzzle

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"pgregory.net/rapid"
)

func noise(units uint64) []byte {
	outputs := make([]byte, units*OutputSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(outputs)
	return outputs
}

func outputsIn(block Block, all []byte) []byte {
	return slices.Clone(all[block.First*OutputSize:][:block.Units*OutputSize])
}

func TestANarrowBuilderOpensEveryPrefixAsAWholeTreeDoes(t *testing.T) {
	all := noise(20_000)
	rapid.Check(t, func(t *rapid.T) {
		layout, salt := rapid.SampledFrom([]Layout{Wide, Compact}).Draw(t, "layout"), Salt{1}
		width := 2 * rapid.Uint64Range(1, 300).Draw(t, "half the width")
		b := layout.NewBuilder(salt, width)
		var trees []*Tree
		for _, units := range rapid.SliceOfN(rapid.Uint64Range(1, 2500), 1, 8).Draw(t, "appends") {
			b.Append(outputsIn(Block{b.Units(), units}, all))
			if missing := b.Tree(b.Units()).Missing(); len(missing) > 0 {
				t.Fatalf("the root of all %d units needs %v", b.Units(), missing)
			}
			trees = append(trees, b.Tree(rapid.Uint64Range(1, b.Units()).Draw(t, "score")))
			if rapid.Bool().Draw(t, "restart") {
				saved := slices.Concat(b.Save()...)
				b = layout.NewBuilder(salt, width)
				if err := b.Load(saved); err != nil {
					t.Fatal(err)
				}
			}
		}
		for _, tree := range trees {
			picks := Pick([]byte("seal"), []byte("host"), tree.Score())
			for _, block := range tree.Missing(picks[:]...) {
				if !tree.Restore(block, outputsIn(block, all)) {
					t.Fatalf("the right outputs of %v were refused", block)
				}
			}
			whole := layout.NewTree(salt, all[:tree.Score()*OutputSize])
			outputs, proof := tree.Open(picks)
			wantOutputs, wantProof := whole.Open(picks)
			if !bytes.Equal(tree.Root(), whole.Root()) || !bytes.Equal(outputs, wantOutputs) || !bytes.Equal(proof, wantProof) {
				t.Fatalf("the opening of %d units differs", tree.Score())
			}
		}
	})
}

func TestABlockWithAnyWrongOutputStaysMissing(t *testing.T) {
	all := noise(1000)
	for _, layout := range []Layout{Wide, Compact} {
		b := layout.NewBuilder(Salt{}, 16)
		b.Append(all)
		tree := b.Tree(b.Units())
		block := tree.Missing(500)[0]
		for unit := range block.Units {
			outputs := outputsIn(block, all)
			outputs[unit*OutputSize]++
			if tree.Restore(block, outputs) || len(tree.Missing(500)) != 1 {
				t.Fatalf("layout %d took a wrong output for unit %d of %v", layout, unit, block)
			}
		}
	}
}

func TestABuildersSizeDoesNotGrowWithItsUnits(t *testing.T) {
	const width, most = 1024, 2 * 1024 * len(content{})
	b, outputs := Compact.NewBuilder(Salt{}, width), noise(999)
	for range 1000 {
		b.Append(outputs)
		size := len(b.outputs.items)
		for _, level := range b.levels {
			size += len(level.items)
		}
		if size > most {
			t.Fatalf("%d units take %d bytes", b.Units(), size)
		}
	}
}
