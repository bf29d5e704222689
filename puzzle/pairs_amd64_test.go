//go:build !purego

package puzzle

import (
	"testing"

	"pgregory.net/rapid"
)

// A processor with AVX-512 uses pairs only for a last two units, so they get a test of their own.
func TestPairsEqualOneUnitAtATime(t *testing.T) {
	if !havePairs {
		t.Skip("this processor has no SHA extensions")
	}
	rapid.Check(t, func(t *rapid.T) {
		p, job := drawChain(t)
		units := rapid.SliceOfN(rapid.Uint64(), 1, Lanes).Draw(t, "units")
		var outputs [Lanes]Output
		p.(chain).inPairs(t.Context(), job, units, &outputs)
		for i, unit := range units {
			if outputs[i] != p.Unit(job, unit) {
				t.Fatalf("output %d is wrong", i)
			}
		}
	})
}
