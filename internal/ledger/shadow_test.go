package ledger_test

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

const loaded = 1_000_000

// inShadow returns a network of six hosts, of which the first four have scored 1,000 for some epochs.
func inShadow(t *testing.T, epochs int) *ledgertest.Net {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: make([]uint64, 6), Shadow: true})
	for range epochs {
		workAndVote(t, n, n.Hosts[:4])
	}
	return n
}

func workAndVote(t *testing.T, n *ledgertest.Net, hosts []*ledgertest.Host) ledger.Record {
	t.Helper()
	for _, h := range hosts {
		accept(t, h.Claim(1000, 1000))
	}
	n.Seal()
	number := n.Open().Number()
	for _, h := range hosts {
		accept(t, h.Open())
	}
	if !n.Open().Summary().GetSeal().GetSmall() {
		n.RuleOn(vote.Spot())
		n.Vote(hosts, protocol.FirstRound, n.Honest)
	}
	if n.Open().Number() == number {
		return n.Settle()
	}
	n.RunWhile(func() bool { return n.Open().Phase() < pb.Phase_PHASE_WORK })
	return n.Settled
}

// importOf gives each host the same balance, and a weight of 5 in the old system's units.
func importOf(hosts []*ledgertest.Host, others ...*pb.ImportRow) []*pb.ImportRow {
	for _, h := range hosts {
		others = append(others, &pb.ImportRow{Host: h.Public(), Balance: loaded, Weight: 5})
	}
	slices.SortFunc(others, func(a, b *pb.ImportRow) int { return bytes.Compare(a.GetHost(), b.GetHost()) })
	return others
}

func partOf(list byte, rows []*pb.ImportRow, from, to int) *pb.Order {
	return &pb.Order{GoLive: &pb.GoLive{ListHash: bytes.Repeat([]byte{list}, 32), Length: uint32(len(rows)), FirstRow: uint32(from), Rows: rows[from:to]}}
}

func operatorGives(n *ledgertest.Net, o *pb.Order) ledger.Result {
	return n.Post(orderBy(n, n.Operator, o))
}

func goLive(t *testing.T, n *ledgertest.Net, rows []*pb.ImportRow) {
	t.Helper()
	accept(t, operatorGives(n, partOf(1, rows, 0, len(rows))))
}

func isInShadow(n *ledgertest.Net) bool { return n.Open().Summary().GetParams().GetShadow() }

func TestAShadowChecksAndWeighsWithNoMoney(t *testing.T) {
	n := inShadow(t, 3)
	cheat := n.Hosts[3]
	accept(t, cheat.Claim(2000, 1000))
	for _, h := range n.Hosts[:3] {
		accept(t, h.Claim(1000, 1000))
	}
	n.Seal()
	for _, h := range n.Hosts[:4] {
		accept(t, h.Open())
	}
	settled := n.Settle()
	equal(t, "the cheat's offence", cheat.In(settled).GetPayout().GetOffence(), pb.Offence_OFFENCE_BAD_CLAIM)
	equal(t, "its weight", n.AccountOf(cheat.Public()).GetWeight(), 0)
	equal(t, "an honest host's weight", n.AccountOf(n.Hosts[0].Public()).GetWeight(), 590)
	equal(t, "the totals' size", proto.Size(n.Open().Before().GetTotals()), 0)
	equal(t, "the accounts that are kept", len(n.Open().Before().GetAccounts()), 6)
	equal(t, "the weights' head says shadow", settled.Summary().GetWeights().GetShadow(), true)
	equal(t, "the price to come", n.Open().NextParams().GetRewardPerUnit(), ledgertest.Params().GetRewardPerUnit())
}

func TestInShadowOnlyTheOperatorOpensAccountsAndNobodyFundsThem(t *testing.T) {
	n := inShadow(t, 0)
	stranger := n.NewHost("stranger")
	wantRefusal(t, stranger.Claim(1000, 1000), pb.Reason_REASON_UNFUNDED)
	wantRefusal(t, operatorGives(n, &pb.Order{Transfers: []*pb.Transfer{{Host: stranger.Public(), Credit: 1}}}), conflict)
	owner := n.NewMarkedOwner("acme", 0)
	wantRefusal(t, owner.Give(owner.Adoption(stranger, 0)), conflict)
	accept(t, owner.Give(&pb.OwnerOrder{Token: ledgertest.Token("t", 9, 0, math.MaxInt64)}))
	wantRefusal(t, n.Post(owner.EnrolmentCommand(stranger, "t", "")), conflict)

	accept(t, operatorGives(n, &pb.Order{Transfers: []*pb.Transfer{{Host: stranger.Public()}}}))
	accept(t, owner.Give(owner.Adoption(stranger, 0)))
	accept(t, stranger.Claim(1000, 1000))
}

func TestNoOrderSetsTheShadowsOwnSettingsOrEndsItByOthers(t *testing.T) {
	n := inShadow(t, 0)
	prices := proto.CloneOf(n.Open().NextParams())
	wantRefusal(t, operatorGives(n, &pb.Order{Params: protocol.ShadowParams(prices)}), pb.Reason_REASON_MALFORMED)
	prices.Fee++
	accept(t, operatorGives(n, &pb.Order{Params: prices, AtOnce: true}))
	equal(t, "the attempt after a change of price", n.Open().Summary().GetAttempt(), 0)
	accept(t, n.SetClass("gpu", nil, func(p *pb.Params) { p.RewardPool = 5 }))
	n.Settle()
	for _, class := range protocol.Classes(n.Open().Summary()) {
		p := protocol.ClassParams(n.Open().Summary(), class)
		equal(t, "the prices of class "+class, protocol.Stake(p, 1000)+p.GetRewardPerUnit()+p.GetRewardPool(), 0)
	}
}

func TestAListCountsWholeAndOnceOrNotAtAll(t *testing.T) {
	n := inShadow(t, 1)
	rows := importOf(n.Hosts)
	wantRefusal(t, operatorGives(n, partOf(1, rows, 2, 4)), conflict)
	first, second := orderBy(n, n.Operator, partOf(1, rows, 0, 2)), orderBy(n, n.Operator, partOf(1, rows, 2, 4))
	accept(t, n.Post(first))
	accept(t, operatorGives(n, partOf(1, rows, 0, 2)))
	wantRefusal(t, operatorGives(n, partOf(2, rows, 0, 6)), conflict)
	accept(t, n.Post(second))
	n.Settle()
	equal(t, "in shadow with a part loaded", isInShadow(n), true)

	stalled := orderBy(n, n.Operator, partOf(1, rows, 0, 6))
	accept(t, operatorGives(n, &pb.Order{GoLive: &pb.GoLive{Cancel: true}}))
	wantRefusal(t, n.Post(stalled), conflict)
	stalled = orderBy(n, n.Operator, &pb.Order{GoLive: &pb.GoLive{Cancel: true}})
	accept(t, operatorGives(n, partOf(2, rows, 0, 3)))
	n.Settle()
	accept(t, operatorGives(n, partOf(2, rows, 3, 6)))
	wantRefusal(t, n.Post(stalled), conflict)
	equal(t, "funds before the settlement", protocol.Total(n.AccountOf(n.Hosts[0].Public())), 0)

	if err := ledgertest.CheckLines(n.Settle().(*ledger.View)); err != nil {
		t.Error(err)
	}
	equal(t, "in shadow", isInShadow(n), false)
	wantRefusal(t, operatorGives(n, partOf(2, rows, 0, 6)), conflict)
	wantRefusal(t, operatorGives(n, &pb.Order{GoLive: &pb.GoLive{Cancel: true}}), conflict)
	n.Settle()
	equal(t, "all that was credited", n.Open().Before().GetTotals().GetCredited(), 6*loaded)
	equal(t, "earnings", n.AccountOf(n.Hosts[0].Public()).GetEarnings(), 0)
}

func TestAListIsRefusedIfTheRulesCouldNotCarryItOut(t *testing.T) {
	n := inShadow(t, 0)
	rows := importOf(n.Hosts)
	wantRefusal(t, operatorGives(n, partOf(1, []*pb.ImportRow{rows[1], rows[0]}, 0, 2)), pb.Reason_REASON_MALFORMED)
	wantRefusal(t, operatorGives(n, partOf(1, importOf([]*ledgertest.Host{n.NewHost("stranger")}), 0, 1)), pb.Reason_REASON_NOT_FOUND)
	accept(t, operatorGives(n, partOf(1, rows, 0, 2)))
	wantRefusal(t, operatorGives(n, partOf(1, slices.Concat(rows[:2], rows[1:5]), 2, 6)), conflict)
	rows[5].Balance = math.MaxInt64 - 5*loaded + 1
	wantRefusal(t, operatorGives(n, partOf(1, rows, 2, 6)), pb.Reason_REASON_LIMIT)
}

func TestAbsentWeightSilencesNoSlotAndIsPaidInFullWhenItComes(t *testing.T) {
	n := inShadow(t, 3)
	present, late := n.Hosts[:4], n.Hosts[4]
	goLive(t, n, importOf(n.Hosts))
	last := workAndVote(t, n, present)
	equal(t, "the last head says shadow", last.Summary().GetWeights().GetShadow(), false)
	a := n.AccountOf(present[0].Public())
	equal(t, "a present host's bond", a.GetBond(), protocol.Bond(n.Open().NextParams(), a.GetWeight()))
	equal(t, "an absent host's excused weight", n.AccountOf(late.Public()).GetAbsence().GetExcusedWeight(), 1000)

	for range 20 {
		e := workAndVote(t, n, present)
		equal(t, "claims that passed", e.Summary().GetCounts().GetPassed(), 4)
		equal(t, "idle slots", e.Summary().GetIdleSlots(), 0)
		if pay := present[0].In(e).GetPayout(); pay.GetReward() < pay.GetEarned()*99/100 {
			t.Fatalf("a host that joined lately is paid %d of %d", pay.GetReward(), pay.GetEarned())
		}
	}
	equal(t, "it is still known", n.Open().Known(late.Public()), true)
	pay := late.In(workAndVote(t, n, n.Hosts[:5])).GetPayout()
	equal(t, "its first reward", pay.GetReward(), pay.GetEarned())
	equal(t, "awaited after it has come", n.AccountOf(late.Public()).GetAbsence().GetAwaitedUntil(), 0)
}

func TestALatecomerIsPaidInFullInAnyClassButATrial(t *testing.T) {
	n := inShadow(t, 1)
	late, trying := n.Hosts[4], n.Hosts[5]
	accept(t, n.SetClass("gpu", nil, nil))
	accept(t, n.SetClass("new", nil, func(p *pb.Params) { p.Trial = true }))
	goLive(t, n, importOf(n.Hosts))
	workAndVote(t, n, n.Hosts[:4])
	late.Class, trying.Class = "gpu", "new"
	for range 3 {
		e := workAndVote(t, n, n.Hosts)
		if pay := late.In(e).GetPayout(); pay.GetEarned() == 0 || pay.GetReward() < pay.GetEarned()*99/100 {
			t.Fatalf("in epoch %d it is paid %d of %d", e.Number(), pay.GetReward(), pay.GetEarned())
		}
		equal(t, "the weight that a trial's pace leaves", protocol.KeptWeight(n.AccountOf(trying.Public())), 0)
	}
}

func TestGoingLiveMeetsOwnersBansAndAnEpochWithNoWork(t *testing.T) {
	n := inShadow(t, 2)
	owner, machine, banned, absent := n.NewMarkedOwner("acme", 0), n.Hosts[0], n.Hosts[1], n.Hosts[5]
	accept(t, owner.Give(owner.Adoption(machine, 0)))
	accept(t, operatorGives(n, &pb.Order{Bans: []*pb.Ban{{Key: banned.Public(), Reason: "fraud"}}}))
	goLive(t, n, importOf(n.Hosts, &pb.ImportRow{Host: owner.Public(), Balance: 7, Weight: 5}))
	n.Settle()
	for _, key := range [][]byte{owner.Public(), banned.Public()} {
		equal(t, "the weight of an owner or a banned host", protocol.KeptWeight(n.AccountOf(key)), 0)
	}
	equal(t, "a banned host's funds", n.AccountOf(banned.Public()).GetBalance(), loaded)
	equal(t, "a weight that nothing could scale", n.AccountOf(absent.Public()).GetAbsence().GetExcusedWeight(), 1)
	pay := absent.In(workAndVote(t, n, []*ledgertest.Host{machine, absent})).GetPayout()
	equal(t, "the first reward of a weight that nothing could scale", pay.GetReward(), pay.GetEarned())
	equal(t, "what the machine keeps", protocol.Total(n.AccountOf(machine.Public())), loaded)
}

func TestNoticesGiveNoPricesInShadowAndTellOfThemOnGoingLive(t *testing.T) {
	n := inShadow(t, 1)
	wantTold := func() {
		t.Helper()
		var told *pb.ClassSettings
		for notice := range n.Settle().(*ledger.View).Notices(0) {
			told = cmp.Or(notice.GetSettings(), told)
		}
		if open := n.Open().Summary(); told.GetFromEpoch() != open.GetNumber() || !proto.Equal(told.GetParams(), open.GetParams()) {
			t.Errorf("epoch %d runs by {%v}, but the notice says {%v}", open.GetNumber(), open.GetParams(), told)
		}
	}
	params := proto.CloneOf(n.Open().NextParams())
	params.MinScore++
	accept(t, operatorGives(n, &pb.Order{Params: params}))
	wantTold()
	n.RunWhile(func() bool { return n.Open().Phase() < pb.Phase_PHASE_WORK })
	goLive(t, n, importOf(n.Hosts))
	wantTold()
	equal(t, "in shadow", isInShadow(n), false)
}
