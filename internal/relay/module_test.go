package relay_test

import (
	"bytes"
	"context"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func (l *liar) GetModule(context.Context, *pb.GetModuleRequest) (*pb.GetModuleResponse, error) {
	l.lied.Store(true)
	return &pb.GetModuleResponse{Module: wasmtest.Traps()}, nil
}

func TestTheLargestModulePassesThroughRelaysAndNoneCanSwapIt(t *testing.T) {
	t.Parallel()
	n, module := newNetwork(t, keepertest.Options{}, 2), wasmtest.Largest()
	operator := n.AsOperator()
	operator.Client = n.connect(n.file(), n.address(2), false).Client
	settings := get(operator.ChangeParams(t.Context(), func(p *pb.Params) ([]byte, error) {
		p.Puzzle = puzzle.ModuleKind(module)
		return module, nil
	}))
	l, line := n.startLiar(lie{})
	kind := get(line.Watch(t.Context(), new(pb.WatchRequest))).GetNextPuzzle()
	if kind != settings.GetNextParams().GetPuzzle() {
		t.Fatalf("the next puzzle is announced as %q", kind)
	}
	if got := get(line.Module(t.Context(), kind)); !bytes.Equal(got, module) || !l.lied.Load() {
		t.Errorf("got %d bytes, and the first relay lied: %t", len(got), l.lied.Load())
	}
	n.Stop(1)
	if got := get(operator.Client.Module(t.Context(), kind)); !bytes.Equal(got, module) {
		t.Errorf("the relay's own copy has %d bytes", len(got))
	}
}
