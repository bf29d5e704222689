package statements

import (
	"log/slog"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

// A client wants two keepers to give the same page. Here each epoch is read, and has none of the lines that are wanted.
func TestABucketDoesNotMoveTheEndOfAStatementsPage(t *testing.T) {
	h := &history{net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}}), store: epochs.NewStore(nil, nil)}
	h.Index = get(Open(memdisk.New(), h, slog.Default()))
	nextPage := func(inBucket bool) uint64 {
		h.store.Moved = func(uint64) bool { return inBucket }
		search := Search{Host: "quiet", First: 1, Last: 2 * mostReads, OldestFirst: true, Want: 1000}
		return get(Find(h.Index, search, func(uint64) ([]int, error) { return nil, nil })).Next
	}
	if with, without := nextPage(true), nextPage(false); with != without {
		t.Errorf("the next page begins at epoch %d with a bucket, and at %d without", with, without)
	}
}
