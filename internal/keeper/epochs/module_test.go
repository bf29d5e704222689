package epochs

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func TestAModuleIsNotStoredAgainWithEachEpoch(t *testing.T) {
	const epochs = 12
	largest := wasmtest.Largest()
	ordered := map[int][]byte{2: largest, 6: wasmtest.Mix(), 8: nil, 9: largest}
	h := history{net: ledgertest.New(t, ledgertest.Config{Weights: []uint64{256}})}
	for epoch := 1; epoch <= epochs; epoch++ {
		if module, changes := ordered[epoch]; changes {
			params := ledgertest.Params()
			if module != nil {
				params.Puzzle = puzzle.ModuleKind(module)
			}
			get(0, h.net.Order(&pb.Order{Id: fmt.Sprint(epoch), Params: params, Module: module}).Err)
		}
		h.settled = append(h.settled, h.net.Settle())
	}
	s, _ := h.store(1)
	h.check(t, s)
	var large []uint64
	for epoch := uint64(1); epoch <= epochs; epoch++ {
		if recordBytes(s, epoch) > len(largest)/2 {
			large = append(large, epoch)
		}
	}
	// The epoch after a change also has it, in the whole checkpoint from which later ones are read.
	if !slices.Equal(large, []uint64{2, 3, 9, 10}) {
		t.Errorf("the records of epochs %v hold the module", large)
	}
}
