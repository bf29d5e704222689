package audit

import (
	"context"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

func TestAnAuditSaysHowAWrongSampleOfAModuleCanHaveBeenAccepted(t *testing.T) {
	w, module := newWorld(t, ledger.CombineBLS), wasmtest.Mix()
	params := ledgertest.Params()
	params.Puzzle = puzzle.ModuleKind(module)
	w.Order(&pb.Order{Id: "module", Params: params, Module: module, AtOnce: true})
	w.Sign()
	w.Hosts[0].Claim(score, score*15/16)
	w.Seal()
	w.Hosts[0].Open()
	// The keepers' one engine gives whatever was opened.
	_, opened := w.Open().Opened(0)
	for sample := range vote.Spot().Complement().Each() {
		w.Right(0).Set(sample, opened.At(sample))
	}
	expect(t, Options{}, []*file{w.fileOf(w.Settle())}, "may have run it in one engine", "shares a wrong runner")

	engine := must(load.Puzzle(context.Background(), params, load.From(module)))
	shared := engine.Unit(puzzle.Job{}, 0)
	if said := excuseFor(t.Context(), engine, trust.Sample{Opened: shared[:]}); !strings.Contains(said, "it has a bug") {
		t.Errorf("of an output that its own engine gives, it says %q", said)
	}
}
