package statements

import (
	"log/slog"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/epochs"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAPageHoldsNoOtherLinesOfItsEpoch(t *testing.T) {
	h := &history{net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}}), store: epochs.NewStore(nil, nil)}
	h.Index = get(Open(memdisk.New(), h, slog.Default()))
	key := h.net.Hosts[0].Public()
	get(0, h.net.Order(&pb.Order{Id: "many", Transfers: slices.Repeat([]*pb.Transfer{{Host: key, Credit: 1}}, 1000)}).Err)
	for _, oldestFirst := range []bool{false, true} {
		lines := get(h.List(Query{Key: protocol.Key(key), First: 1, Last: 1, Size: 1, OldestFirst: oldestFirst})).Lines
		if len(lines) != 1 || cap(lines) > 1 {
			t.Errorf("a page of %d lines holds %d", len(lines), cap(lines))
		}
	}
}
