package uplink

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/wire/marks"
)

func TestFeedsShareTheMarksUntilTheyAreOldAndTheLedgerHasMoved(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	n.Hosts[0].Claim(256, 256)
	n.Seal()
	var cache marksCache
	opened := func() bool {
		now, err := cache.of(n.View())
		if err != nil {
			t.Fatal(err)
		}
		return now.Of(marks.Opened).Has(0)
	}
	before := opened()
	n.Hosts[0].Open()
	cache.freshUntil = time.Now().Add(time.Hour)
	whileFresh := opened()
	cache.freshUntil = time.Time{}
	if after := opened(); before || whileFresh || !after {
		t.Errorf("the claim is marked as opened: %t before, %t while the marks are fresh, %t after", before, whileFresh, after)
	}
}
