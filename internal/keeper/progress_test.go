package keeper

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/protocol"
)

// A host asks once for each count of called claims that it sees, so an answer
// from before that count would hide a duty from it for good.
func TestSharedProgressShowsEveryClaimThatHasBeenCalled(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1, 1}})
	for _, h := range n.Hosts {
		h.Claim(256, 256)
	}
	n.Seal()
	for _, h := range n.Hosts {
		h.Open()
	}
	n.Vote(n.Hosts[:1], protocol.FirstRound, n.Honest)
	var cache progressCache
	for claim := range uint32(2) {
		// Half of the slots on each side is a deadlock.
		n.Vote(n.Hosts[1:], protocol.FirstRound, func(b *protocol.Brief) (uint64, bool) { return protocol.Accuse(0), b.Claim() == claim })
		n.Rule()
		if called := n.Open().Summary().GetCounts().GetCalled(); called != claim+1 {
			t.Fatalf("%d claims are called, want %d", called, claim+1)
		}
		if !protocol.Bitmap(cache.of(n.Open()).GetCalled()).Has(claim) {
			t.Errorf("claim %d is called, and the shared answer does not show it", claim)
		}
	}
}
