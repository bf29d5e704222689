package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

const classScore = 1024

// classNet is in epoch 2. Hosts 0 to 2 have weight in the main class, and hosts 3 to 5 are to claim in a class that has none yet.
func classNet(t *testing.T, module []byte, tune func(*pb.Params)) *ledgertest.Net {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{classScore, classScore, classScore, 0, 0, 0}})
	accept(t, n.SetClass("gpu", module, func(p *pb.Params) {
		p.Cost, p.RewardPerUnit, p.Fee, p.BondPerUnit, p.SmallBelow = 2, 70, 9, 140, 3
		if tune != nil {
			tune(p)
		}
	}))
	for _, h := range n.Hosts[3:] {
		h.Class = "gpu"
	}
	playClasses(t, n, n.Hosts[:3])
	return n
}

func claimAndOpen(t *testing.T, n *ledgertest.Net, hosts []*ledgertest.Host) {
	t.Helper()
	for _, h := range hosts {
		accept(t, h.Claim(classScore, classScore))
	}
	n.Seal()
	for _, h := range hosts {
		accept(t, h.Open())
	}
}

func playClasses(t *testing.T, n *ledgertest.Net, hosts []*ledgertest.Host) ledger.Record {
	t.Helper()
	claimAndOpen(t, n, hosts)
	n.Vote(n.Hosts, protocol.FirstRound, n.Honest)
	return n.Settle()
}

func TestAClassStartsWithNoHostsAndGetsCommitteesOnceItHasEnough(t *testing.T) {
	n := classNet(t, wasmtest.Mix(), nil)
	first := n.Hosts[3].In(playClasses(t, n, n.Hosts))
	equal(t, "basis", first.GetClaim().GetVerdict().GetBasis(), pb.Basis_BASIS_SMALL_CLASS)
	equal(t, "resolution", first.GetClaim().GetResolution().GetOutcome(), pb.Outcome_OUTCOME_UPHELD)
	equal(t, "the fact's class", first.GetClaim().GetResolution().GetClass(), "gpu")
	equal(t, "reward", first.GetPayout().GetReward(), 70*classScore*4/5)
	equal(t, "fee", first.GetPayout().GetFee(), 9)
	e := playClasses(t, n, n.Hosts)
	for _, h := range n.Hosts {
		record := h.In(e)
		equal(t, "class", record.GetClass(), h.Class)
		equal(t, "verdict", record.GetClaim().GetVerdict().GetOutcome(), pb.Outcome_OUTCOME_PASSED)
		for _, row := range protocol.NewDraw(e.Summary(), protocol.FirstRound).Committee(e.Table(), int(record.GetClaim().GetIndex())) {
			equal(t, "a validator's class", e.Table().Row(int(row)).Class, h.Class)
		}
	}
	equal(t, "keepers' samples", e.Summary().GetCounts().GetKeeperSamples(), 2*6)
	equal(t, "the main class's pace", e.Summary().GetTotalPace(), 3*classScore)
}

func TestAllTheWeightOfASmallClassPassesNoFake(t *testing.T) {
	n := classNet(t, nil, func(p *pb.Params) { p.SmallBelow = 4 })
	playClasses(t, n, n.Hosts)
	cheat := n.Hosts[3]
	accept(t, cheat.Claim(classScore, classScore*9/10))
	n.Seal()
	accept(t, cheat.Open())
	_, opened := n.Open().Opened(0)
	for _, h := range n.Hosts {
		wantFates(t, h.Cast(h.BallotOf(1, h.VoteOn(1, committee.Place{}, opened))), pb.Fate_FATE_NOT_IN_COMMITTEE)
	}
	n.Call(0)
	e := n.Settle()
	equal(t, "called", e.Summary().GetCounts().GetCalled(), 0)
	equal(t, "offence", cheat.In(e).GetPayout().GetOffence(), pb.Offence_OFFENCE_BAD_CLAIM)
}

func TestANetworkWithNoHostsIsAnEmptyClass(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Tune: func(p *pb.Params) { p.SmallBelow = protocol.DefaultSmallBelow }})
	n.Settle()
	h := n.NewHost("first")
	credit(t, n, h.Public(), ledgertest.Funds)
	equal(t, "next weight", h.In(playClasses(t, n, []*ledgertest.Host{h})).GetPayout().GetNextWeight(), classScore/5)
	accept(t, h.Leave())
	n.Settle()
	equal(t, "rows", n.Open().Table().Len(), 0)
}

func TestATrialPaysAndBurnsNothingAndLeavesNoWeight(t *testing.T) {
	n := classNet(t, nil, func(p *pb.Params) { p.Trial = true })
	accept(t, n.Hosts[4].Claim(classScore, 0))
	accept(t, n.Hosts[5].Claim(classScore, 0))
	claimAndOpen(t, n, n.Hosts[:4])
	accept(t, n.Hosts[4].Open())
	e := n.Settle()
	equal(t, "the honest pace", n.Hosts[3].In(e).GetPayout().GetPace(), classScore)
	equal(t, "the fake is false", n.Hosts[4].In(e).GetClaim().GetRuledFalse(), true)
	for _, h := range n.Hosts[3:] {
		if got := n.Open().Account(h.Name); !proto.Equal(got, &pb.Account{Key: h.Public(), Name: h.Name, Balance: ledgertest.Funds}) {
			t.Errorf("the trial has left {%v}", got)
		}
	}
}

func TestNoEpochWaitsForATrial(t *testing.T) {
	n := classNet(t, nil, func(p *pb.Params) { p.Trial = true })
	claimAndOpen(t, n, n.Hosts[3:4])
	n.Stalled = true
	equal(t, "resolution", n.Hosts[3].In(n.Settle()).GetClaim().GetResolution().GetOutcome(), pb.Outcome_OUTCOME_ABANDONED)
}

func TestAKeyIsInOneClassAndMovesWithNoWeight(t *testing.T) {
	n := classNet(t, nil, nil)
	mover, newcomer := n.Hosts[0], n.Hosts[3]
	accept(t, newcomer.Claim(classScore, classScore))
	mover.Class, newcomer.Class = "gpu", protocol.MainClass
	wantRefusal(t, newcomer.Claim(2*classScore, 0), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, mover.Claim(classScore, 0), pb.Reason_REASON_CONFLICT)
	for _, h := range n.Hosts[:3] {
		accept(t, h.Move("gpu"))
	}
	n.Settle()
	equal(t, "rows once all have moved", n.Open().Table().Len(), 0)
	e := playClasses(t, n, n.Hosts[:1])
	equal(t, "known claims", protocol.KnownClaims(e.Summary().GetSeal()), 0)
	equal(t, "reward", mover.In(e).GetPayout().GetReward(), 70*classScore*4/5)
	equal(t, "class", n.Open().Account(mover.Name).GetClass(), "gpu")
}

func TestAMoveThatLeadsNowhereCostsNoWeight(t *testing.T) {
	n := classNet(t, nil, func(p *pb.Params) { p.Trial = true })
	h := n.Hosts[0]
	wantRefusal(t, h.Move("gpu"), pb.Reason_REASON_NOT_FOUND)
	wantRefusal(t, h.Move("tpu"), pb.Reason_REASON_NOT_FOUND)
	wantRefusal(t, n.Post(&pb.Command{Kind: &pb.Command_Goodbye{Goodbye: h.Goodbye(&pb.Goodbye{Epoch: n.Open().Number(), To: "gpu"})}}), pb.Reason_REASON_MALFORMED)
	must(t, h.Move(protocol.MainClass).Err)
	equal(t, "leaving", n.Open().Standing(h.Public()).GetLeaving(), false)
}

func TestALeaseKeepsNoPayInAnotherClass(t *testing.T) {
	n := classNet(t, nil, nil)
	h := n.Hosts[0]
	accept(t, lease(n, h, 100))
	for n.Open().Account(h.Name).GetWeight() > 0 {
		n.Settle()
	}
	h.Class = "gpu"
	equal(t, "reward", h.In(playClasses(t, n, n.Hosts[:1])).GetPayout().GetReward(), 70*classScore*4/5)
}

func TestEachClassHasItsOwnPlacesAndPool(t *testing.T) {
	const pool = 1000
	n := classNet(t, nil, func(p *pb.Params) { p.MaxClaims, p.RewardPool = 2, pool })
	accept(t, n.Hosts[5].Claim(classScore/2, 0))
	e := playClasses(t, n, n.Hosts[:5])
	equal(t, "displaced", e.Summary().GetCounts().GetDisplaced(), 1)
	equal(t, "earned under the pool", n.Hosts[3].In(e).GetPayout().GetEarned(), pool/2)
	equal(t, "earned beside it", n.Hosts[0].In(e).GetPayout().GetEarned(), 10*classScore)
	equal(t, "earned alone", n.Hosts[3].In(playClasses(t, n, n.Hosts[:4])).GetPayout().GetEarned(), pool/2)
}

func TestRetiringAClassPaysItsLastEpochAndFreesItsBonds(t *testing.T) {
	n := classNet(t, nil, nil)
	playClasses(t, n, n.Hosts)
	h := n.Hosts[3]
	outputs := h.Work(classScore, 0)
	accept(t, n.RetireClass("gpu"))
	equal(t, "earned", h.In(playClasses(t, n, n.Hosts[:5])).GetPayout().GetEarned(), 70*classScore)
	for _, h := range n.Hosts[3:] {
		if a := n.Open().Account(h.Name); a.GetWeight()+a.GetBond() > 0 || a.GetClass() != protocol.MainClass {
			t.Errorf("the class has left {%v}", a)
		}
	}
	wantRefusal(t, n.Post(h.ClaimCommand(outputs)), pb.Reason_REASON_NOT_FOUND)
}

func TestClassesFollowTheMainTimetable(t *testing.T) {
	n := classNet(t, nil, func(p *pb.Params) { p.WorkMs = 7000 })
	equal(t, "work", protocol.ClassParams(n.Open().Summary(), "gpu").GetWorkMs(), 60_000)
	p := ledgertest.Params()
	p.WorkMs = 5000
	accept(t, n.Order(&pb.Order{Id: "shorter", Params: p, AtOnce: true}))
	equal(t, "work", protocol.ClassParams(n.Open().Summary(), "gpu").GetWorkMs(), 5000)
	equal(t, "next work", n.Open().NextParamsOf("gpu").GetWorkMs(), 5000)
}

func TestOrdersOnClassesThatAreRefused(t *testing.T) {
	n := classNet(t, nil, nil)
	usual, trial, large, unbrought := ledgertest.Params(), ledgertest.Params(), ledgertest.Params(), ledgertest.Params()
	trial.Trial, large.MaxClaims, unbrought.Puzzle = true, protocol.MaxClaims, puzzle.ModuleKind(wasmtest.Mix())
	for reason, orders := range map[pb.Reason][]*pb.Order{
		pb.Reason_REASON_MALFORMED: {
			{Class: "main", Params: usual},
			{Class: "A b", Params: usual},
			{Class: "a"},
			{Class: "a", Params: usual, RetireClass: true},
			{Class: "a", Params: usual, AtOnce: true},
			{RetireClass: true},
			{Params: trial},
		},
		pb.Reason_REASON_CONFLICT:  {{Class: "gpu", Params: usual}, {Class: "gpu", Params: usual, ReplacesParams: protocol.ParamsHash(usual)}},
		pb.Reason_REASON_NOT_FOUND: {{Class: "a", RetireClass: true}, {Class: "a", Params: usual, ReplacesParams: []byte{1}}, {Class: "a", Params: unbrought}},
		pb.Reason_REASON_LIMIT:     {{Class: "a", Params: large}, {Params: large}},
	} {
		for i, o := range orders {
			o.Id = fmt.Sprint(reason, i)
			wantRefusal(t, n.Order(o), reason)
		}
	}
	few := func(p *pb.Params) { p.MaxClaims = 1 }
	for i := range protocol.MaxClasses - 1 {
		accept(t, n.SetClass(fmt.Sprint("c", i), nil, few))
	}
	wantRefusal(t, n.SetClass("more", nil, few), pb.Reason_REASON_LIMIT)
	stale := signedNow(n, n.Operator, &pb.Order{Id: "stale", Class: "gpu", RetireClass: true})
	accept(t, n.SetClass("gpu", nil, few))
	wantVoid(t, n, stale)
}

func TestARefoundingKeepsClasses(t *testing.T) {
	n := classNet(t, wasmtest.Mix(), nil)
	playClasses(t, n, n.Hosts)
	books := n.Books()
	genesis, err := ledger.Genesis(books.GetParams(), n.Open().Roster(), books.GetAccounts(), 0, books.GetClasses()...)
	if err != nil {
		t.Fatal(err)
	}
	n.Genesis = genesis
	n.Start("again")
	record := n.Hosts[3].In(playClasses(t, n, n.Hosts))
	equal(t, "verdict", record.GetClaim().GetVerdict().GetOutcome(), pb.Outcome_OUTCOME_PASSED)
	equal(t, "weight", record.GetPayout().GetWeight(), classScore/5)
}

func TestAHostFromBeforeClassesDrawsTheMainClassRightly(t *testing.T) {
	n := classNet(t, nil, nil)
	playClasses(t, n, n.Hosts)
	claimAndOpen(t, n, n.Hosts)
	seal := proto.CloneOf(n.Open().Summary().GetSeal())
	seal.Classes[0].Claims++
	if protocol.CheckParts(seal) == nil {
		t.Error("a seal with other classes passes")
	}
	seal.Classes, seal.ListHash = nil, nil
	h := n.Hosts[1]
	seat := n.Open().Standing(h.Public()).GetSeat()
	draw := committee.NewDraw(protocol.SealID(h.Network, seal), 1, int(seal.GetClaims()), committee.Slots, seal.GetTotalWeight())
	if !slices.Equal(draw.Places(committee.Seat{Offset: seat.GetOffset(), Weight: seat.GetWeight()}, nil), h.Places(1)) {
		t.Error("it finds other slots")
	}
}
