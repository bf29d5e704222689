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
		p, _ := drawChain(t)
		units, outputs := drawUnits(t, 1, Lanes), make([]Output, Lanes)
		p.inPairs(t.Context(), units, outputs)
		wantOutputs(t, p, units, outputs)
	})
}
