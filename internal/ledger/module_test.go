package ledger_test

import (
	"bytes"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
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

func TestASpoiltClaimCostsNoExcusedWeight(t *testing.T) {
	const units, excused = 256, 100
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{units - excused}, 12), Module: wasmtest.TrapsOn(7)})
	for _, a := range n.Genesis.GetAccounts() {
		a.Absence = &pb.Absence{ExcusedWeight: excused}
	}
	n.Start("after a lease")
	for _, h := range n.Hosts {
		accept(t, h.Claim(units, units))
	}
	n.Seal()
	for _, h := range n.Hosts {
		accept(t, h.Open())
	}
	n.RuleOn(vote.Spot())
	n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
	settled, kept := n.Settle(), map[bool]bool{}
	for _, h := range n.Hosts {
		was, is := h.In(settled), n.AccountOf(h.Public()).GetAbsence()
		kept[protocol.Spoilt(was.GetClaim())] = is.GetExcusedWeight() == was.GetPayout().GetExcusedWeight()
	}
	if len(kept) != 2 || !kept[true] || kept[false] {
		t.Errorf("by whether the claim was spoilt, the excuse is kept: %v", kept)
	}
}

func TestAFailedUnitCostsTheClaimsThatSampleItOnlyTheirReward(t *testing.T) {
	testmode.Full(t)
	const failing, units = 7, 256
	weights := slices.Repeat([]uint64{units / 2, units, 2 * units}, 12)
	n := ledgertest.New(t, ledgertest.Config{Weights: weights, Module: wasmtest.TrapsOn(failing)})
	for _, h := range n.Hosts {
		accept(t, h.Claim(units, units))
	}
	n.Seal()
	for _, h := range n.Hosts {
		accept(t, h.Open())
	}
	n.RuleOn(vote.Spot())
	n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
	settled := n.Settle()
	var kept, fell int
	for _, h := range n.Hosts {
		picks := puzzle.Pick(settled.Summary().GetSeal().GetId(), h.Public(), units)
		c, p := h.In(settled).GetClaim(), h.In(settled).GetPayout()
		equal(t, "spoilt", protocol.Spoilt(c), slices.Contains(picks[:], failing))
		equal(t, "slots done", p.GetSlotsDone(), p.GetSlotsOwed())
		if !protocol.Spoilt(c) {
			equal(t, "the verdict", c.GetVerdict().GetOutcome(), pb.Outcome_OUTCOME_PASSED)
			continue
		}
		equal(t, "the resolution", c.GetResolution().GetOutcome(), pb.Outcome_OUTCOME_ABANDONED)
		equal(t, "its pace, reward, fee and burn", p.GetPace()+p.GetReward()+p.GetFee()+p.GetBurnt(), 0)
		equal(t, "the epoch from which it is known", n.AccountOf(h.Public()).GetWeightedEpoch(), 2)
		if p.GetWeight() <= units {
			kept++
			equal(t, "a weight that the work bears out", p.GetNextWeight(), p.GetWeight())
		} else {
			fell++
			equal(t, "a weight above the work", p.GetNextWeight(), (4*p.GetWeight()+units)/5)
		}
	}
	if kept == 0 || fell == 0 || settled.Summary().GetCounts().GetPassed() == 0 {
		t.Errorf("the epoch does not show every case: %d, %d and %v", kept, fell, settled.Summary().GetCounts())
	}
}

func TestZerosForUnitsThatDoNotFailAreAFalseClaim(t *testing.T) {
	seen := map[bool]bool{}
	for quarter := range 4 {
		own := settleWithZeros(t, quarter)
		bonded := vote.Spot().Has(int(own.GetClaim().GetFinding().GetSample()))
		seen[bonded] = true
		fee, offence := protocol.UnopenedFee(ledgertest.Params(), score), noOffence
		if bonded {
			fee, offence = ledgertest.Params().GetFee(), pb.Offence_OFFENCE_BAD_CLAIM
		}
		equal(t, "it is false", own.GetClaim().GetRuledFalse(), true)
		equal(t, "the offence", own.GetPayout().GetOffence(), offence)
		equal(t, "the fee", own.GetPayout().GetFee(), fee)
	}
	equal(t, "the kinds of sample that had zeros", len(seen), 2)
}

// settleWithZeros returns the record of a host that claims zeros for one quarter of its units.
func settleWithZeros(t *testing.T, quarter int) *pb.HostRecord {
	n := moduleNet(t, wasmtest.Mix())
	cheat := n.Hosts[0]
	job := puzzle.NewJob(cheat.Network, 1, n.Open().Summary().GetChallenge(), cheat.Public())
	module, err := wasm.Load(t.Context(), wasmtest.Mix())
	if err != nil {
		t.Fatal(err)
	}
	outputs := make([]byte, score*puzzle.OutputSize)
	if err := puzzle.Work(t.Context(), module.Puzzle(ledgertest.Params().GetCost()), job, 0, outputs); err != nil {
		t.Fatal(err)
	}
	clear(outputs[quarter*len(outputs)/4:][:len(outputs)/4])
	accept(t, n.Post(cheat.ClaimCommand(outputs)))
	n.Seal()
	accept(t, cheat.Open())
	return cheat.In(n.Settle())
}

func TestHowManyFailedSamplesAnOpeningMayHave(t *testing.T) {
	for rules, most := range map[uint32]int{protocol.Version3: 0, protocol.Version4: 64} {
		e := &pb.Epoch{Rules: rules, Params: &pb.Params{Puzzle: puzzle.ModuleKind(nil)}}
		for _, failed := range []int{most, most + 1} {
			outputs := bytes.Repeat([]byte{1}, puzzle.Samples*puzzle.ShortSize)
			clear(outputs[:failed*puzzle.ShortSize])
			equal(t, "refused", protocol.CheckSamples(e, outputs) != nil, failed > most)
		}
	}
}

func TestNoEpochWaitsForFailedSamplesAndNoValidatorOwesThem(t *testing.T) {
	for _, covered := range []bool{true, false} {
		n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 8), Module: wasmtest.TrapsOn(7)})
		n.Stalled = !covered
		accept(t, n.Hosts[0].Claim(score, score))
		n.Seal()
		// Apply checks no proof, so the test can choose the sample that has failed.
		opening := n.Hosts[0].OpeningCommand()
		clear(opening.GetOpening().GetOutputs()[:puzzle.ShortSize])
		accept(t, n.Log(opening)[0])
		if covered {
			accept(t, n.Log(&pb.Command{Kind: &pb.Command_Ruling{Ruling: &pb.Ruling{Epoch: 1, Keeper: 1, Clean: vote.All().Append(nil)}}})[0])
		}
		n.RunTo(n.Open().Summary().GetDeadline() + window/2 + 1000)
		equal(t, "the open epoch", n.Open().Number(), 2)
		own := n.Hosts[0].In(n.Settled)
		equal(t, "spoilt", protocol.Spoilt(own.GetClaim()), covered)
		equal(t, "it pays a fee", own.GetPayout().GetFee() > 0, !covered)
		equal(t, "slots owed", n.Hosts[1].In(n.Settled).GetPayout().GetSlotsOwed(), 0)
	}
}

func TestAClaimWithZerosThatOpensTooLateToBeCheckedPaysAsIfItHadNot(t *testing.T) {
	const claimed = 16 * score
	params := ledgertest.Params()
	for late, fee := range map[bool]uint64{true: protocol.UnopenedFee(params, claimed), false: params.GetFee()} {
		n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{score}, 2), Module: wasmtest.Mix()})
		n.Stalled = true
		accept(t, n.Hosts[0].Claim(claimed, claimed))
		n.Seal()
		opening := n.Hosts[0].OpeningCommand()
		clear(opening.GetOpening().GetOutputs()[:puzzle.ShortSize])
		if late {
			n.RunTo(n.Open().Summary().GetDeadline() + window/2 - 1000)
		}
		accept(t, n.Log(opening)[0])
		equal(t, "its fee", n.Hosts[0].In(n.Settle()).GetPayout().GetFee(), fee)
	}
	if protocol.UnopenedFee(params, claimed) <= params.GetFee() {
		t.Error("the claim is too small to tell the fees apart")
	}
}
