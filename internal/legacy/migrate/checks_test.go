package migrate

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

// begunUnder is an epoch whose first checkpoint has some version.
type begunUnder struct {
	ledger.Record
	version uint32
}

func (e begunUnder) Before() *pb.Checkpoint { return &pb.Checkpoint{Version: e.version} }

func TestAWrongSampleOfAModuleIsNoCheatIfRules3MayHaveComputedIt(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}, Module: wasmtest.Mix()})
	n.Seal()
	work, err := load.Puzzle(t.Context(), n.Open().Summary().GetParams(), load.From(wasmtest.Mix()))
	if err != nil {
		t.Fatal(err)
	}
	checker := vote.CheckerOf(work, protocol.NetworkID(n.Network), n.Open().Summary())
	madeUp := &rules4.Unchecked{Brief: vote.Brief{Score: 256, Listed: vote.Spot()}, Outputs: &vote.Outputs{1}}
	for version, accuses := range map[uint32]bool{protocol.Version3: false, protocol.Version4: true} {
		ruling := Closer{}.rule(t.Context(), begunUnder{n.Open(), version}, checker, madeUp)
		if ruling.GetWrong() != accuses || (ruling != nil) != accuses {
			t.Errorf("in an epoch that began under rules %d, the ruling is {%v}", version, ruling)
		}
	}
}
