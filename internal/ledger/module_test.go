package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
	"kestrelgrid.example/assay/vote"
)

func moduleNet(t *testing.T, module []byte) *ledgertest.Net {
	return ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 8), Module: module})
}

// orderOf returns an order that makes one module the puzzle, and brings another.
func orderOf(id string, named, brought []byte) *pb.Order {
	params := ledgertest.Params()
	params.Puzzle = puzzle.ModuleKind(named)
	return &pb.Order{Id: id, Params: params, Module: brought}
}

func TestAnOrderMustBringTheModuleThatItNames(t *testing.T) {
	n, mix, large := moduleNet(t, nil), wasmtest.Mix(), wasmtest.TooLarge()
	wantRefusal(t, n.Order(orderOf("absent", mix, nil)), pb.Reason_REASON_NOT_FOUND)
	wantRefusal(t, n.Order(orderOf("other", mix, wasmtest.Traps())), pb.Reason_REASON_MALFORMED)
	wantRefusal(t, n.Order(orderOf("large", large, large)), pb.Reason_REASON_LIMIT)
	wantRefusal(t, n.Order(&pb.Order{Id: "unnamed", Module: mix}), pb.Reason_REASON_MALFORMED)

	accept(t, n.Order(orderOf("whole", mix, mix)))
	cheaper := orderOf("fee", mix, nil)
	cheaper.Params.Fee = 1
	accept(t, n.Order(cheaper))
	if after := n.Settle().After(); !bytes.Equal(after.GetModule(), mix) || after.GetParams().GetFee() != 1 {
		t.Errorf("the checkpoint has %d bytes of module, and %v", len(after.GetModule()), after.GetParams())
	}
	accept(t, n.Order(&pb.Order{Id: "back", Params: ledgertest.Params()}))
	equal(t, "the open epoch's module", string(n.Open().Module(puzzle.ModuleKind(mix))), string(mix))
	equal(t, "the module once the puzzle is built in again", len(n.Settle().After().GetModule()), 0)
}

func TestTheRulesNeverLookInsideAModule(t *testing.T) {
	n, noise := moduleNet(t, nil), []byte("no program can run this")
	accept(t, n.Order(orderOf("noise", noise, noise)))
	equal(t, "the module", string(n.Settle().After().GetModule()), string(noise))
}

func TestAnOrderAtOnceReplacesTheModuleOnlyBeforeTheSeal(t *testing.T) {
	mix, traps := wasmtest.Mix(), wasmtest.Traps()
	n := moduleNet(t, traps)
	repair, relapse := orderOf("repair", mix, mix), orderOf("relapse", traps, traps)
	repair.AtOnce, relapse.AtOnce = true, true
	accept(t, n.Order(repair))
	n.Sign()
	playHonestly(t, n, n.Hosts)
	accept(t, n.Order(relapse))
	n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
	settled := n.Settle()
	equal(t, "passed", int(settled.Summary().GetCounts().GetPassed()), len(n.Hosts))
	equal(t, "the settled epoch's module", string(settled.(*ledger.View).Module(puzzle.ModuleKind(mix))), string(mix))
	equal(t, "the next module", string(settled.After().GetModule()), string(traps))
}

func TestACheckpointMustHaveItsOwnModule(t *testing.T) {
	n := moduleNet(t, wasmtest.Mix())
	for _, module := range [][]byte{nil, wasmtest.Traps()} {
		damaged := proto.CloneOf(n.Genesis)
		damaged.Module = module
		if _, err := ledger.New(n.Network, damaged, ledgertest.Combine); err == nil {
			t.Errorf("a checkpoint with %d bytes of another module was taken", len(module))
		}
	}
}

func TestNobodyGainsFromAModuleThatAlwaysFails(t *testing.T) {
	const huge = 1 << 20
	n := moduleNet(t, wasmtest.Traps())
	zeros, madeUp := n.Hosts[0], n.Hosts[1]
	accept(t, zeros.Claim(huge, 0))
	accept(t, n.Post(madeUp.ClaimCommand(bytes.Repeat([]byte{1}, score*puzzle.OutputSize))))
	n.Seal()
	wantRefusal(t, zeros.Open(), pb.Reason_REASON_MALFORMED)
	wantRefusal(t, n.Log(zeros.OpeningCommand())[0], pb.Reason_REASON_MALFORMED)
	accept(t, madeUp.Open())
	settled := n.Settle()

	equal(t, "all pace", settled.Summary().GetTotalPace(), 0)
	equal(t, "the outcome of zeros", zeros.In(settled).GetClaim().GetResolution().GetOutcome(), pb.Outcome_OUTCOME_ABANDONED)
	equal(t, "their fee", zeros.In(settled).GetPayout().GetFee(), protocol.UnopenedFee(ledgertest.Params(), huge))
	equal(t, "the offence of made-up outputs", madeUp.In(settled).GetPayout().GetOffence(), pb.Offence_OFFENCE_BAD_CLAIM)
	for _, h := range slices.Concat(n.Hosts[:1], n.Hosts[2:]) {
		p := h.In(settled).GetPayout()
		if p.GetBurnt() > 0 || p.GetReward() > 0 || p.GetNextWeight() != score {
			t.Errorf("%s should keep its bond and its weight, and earn nothing: %v", h.Name, p)
		}
	}
}

func TestAFailedUnitStopsOnlyTheClaimsThatSampleIt(t *testing.T) {
	const failing = 7
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 32), Module: wasmtest.TrapsOn(failing)})
	for _, h := range n.Hosts {
		accept(t, h.Claim(256, 256))
	}
	n.Seal()
	var opened uint32
	for _, h := range n.Hosts {
		picks := puzzle.Pick(n.Open().Summary().GetSeal().GetId(), h.Public(), 256)
		refused := h.Open().Err != nil
		equal(t, "refused", refused, slices.Contains(picks[:], failing))
		if !refused {
			opened++
		}
	}
	n.RuleOn(vote.Spot())
	n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
	settled := n.Settle()
	counts := settled.Summary().GetCounts()
	if counts.GetPassed() != opened || opened == 0 || counts.GetAbandoned() == 0 || settled.After().GetTotals().GetBurnt() > 0 {
		t.Errorf("of %d opened claims all should pass, with some abandoned and nothing burnt: %v", opened, counts)
	}
}
