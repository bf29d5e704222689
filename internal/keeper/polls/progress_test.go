package polls

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/protocol"
)

// A host asks once for each count of called claims that it sees, so an answer
// from before that count would hide a duty from it for good.
func TestSharedProgressShowsEveryClaimThatHasBeenCalledInItsOwnEpoch(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 1}})
	var cache progressCache
	for epoch := 1; epoch <= 2; epoch++ {
		for _, h := range n.Hosts {
			h.Claim(256, 256)
		}
		n.Seal()
		for _, h := range n.Hosts {
			h.Open()
		}
		for claim := range uint32(2) {
			for _, called := range []bool{false, true} {
				if called {
					n.Call(claim)
				}
				answer, err := cache.of(n.View(), n.View)
				if err != nil || protocol.Bitmap(answer.GetCalled()).Has(claim) != called {
					t.Errorf("in epoch %d, claim %d is called: %t, and the shared answer is %v, %v", epoch, claim, called, answer, err)
				}
			}
		}
		n.Settle()
	}
}
