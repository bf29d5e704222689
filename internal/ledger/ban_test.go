package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func fourHosts(t *testing.T, tune func(*pb.Params)) *ledgertest.Net {
	ledgertest.Since(t, protocol.Version7)
	return ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{1000}, 4), Tune: tune})
}

func banOf(keys ...[]byte) *pb.Order {
	o := new(pb.Order)
	for _, key := range keys {
		o.Bans = append(o.Bans, &pb.Ban{Key: key, Reason: "fraud"})
	}
	return o
}

func ban(n *ledgertest.Net, keys ...[]byte) ledger.Result {
	return n.Post(orderBy(n, n.Operator, banOf(keys...)))
}

func unban(n *ledgertest.Net, keys ...[]byte) ledger.Result {
	return n.Post(orderBy(n, n.Operator, &pb.Order{Unbans: keys}))
}

func wantBanned(t *testing.T, r ledger.Result) {
	t.Helper()
	if pb.ReasonOf(r.Err) != pb.Reason_REASON_LIMIT || !strings.Contains(r.Err.Error(), "has banned") || !strings.Contains(r.Err.Error(), `"fraud"`) {
		t.Errorf("a banned key is told: %v", r.Err)
	}
}

func TestABanLeavesTheOpenEpochAndTheFundsAlone(t *testing.T) {
	play := func(banned bool) (*ledgertest.Net, *pb.HostRecord) {
		n := fourHosts(t, nil)
		workAndSettle(t, n, n.Hosts)
		if banned {
			accept(t, ban(n, n.Hosts[0].Public()))
		}
		workAndSettle(t, n, n.Hosts)
		return n, n.Hosts[0].In(n.Settled)
	}
	free, usual := play(false)
	n, own := play(true)
	h, p := n.Hosts[0], own.GetPayout()
	equal(t, "its seat", own.GetSeat().GetWeight(), usual.GetSeat().GetWeight())
	equal(t, "its reward", p.GetReward(), usual.GetPayout().GetReward())
	equal(t, "its weight, bond and burn", p.GetNextWeight()+p.GetBond()+p.GetBurnt(), 0)
	equal(t, "its payout's word", p.GetBanned(), true)
	equal(t, "its free funds", n.AccountOf(h.Public()).GetBalance(), protocol.Total(free.AccountOf(h.Public())))
	equal(t, "idle slots", idleSlotsOf(n), 32)

	wantBanned(t, h.Claim(1000, 1000))
	n.Log(h.ClaimCommand(h.Work(1000, 1000)))
	n.LogNotes(h.Note(2000))
	workAndSettle(t, n, n.Hosts[1:])
	equal(t, "its part in the next epoch", h.In(n.Settled), nil)

	accept(t, unban(n, h.Public()))
	workAndSettle(t, n, n.Hosts)
	equal(t, "its weight after the ban", n.AccountOf(h.Public()).GetWeight(), 200)
}

func TestABanBeforeAnEpochBeginsKeepsItsClaimOutButNotItsSeat(t *testing.T) {
	n := fourHosts(t, nil)
	h := n.Hosts[0]
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{HoldEpoch: new(uint64(2))})))
	for _, h := range n.Hosts {
		accept(t, h.Claim(1000, 1000))
	}
	n.Seal()
	for _, h := range n.Hosts {
		accept(t, h.Open())
	}
	n.RunWhile(func() bool { return n.Open().Number() == 1 })
	accept(t, ban(n, h.Public()))
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{HoldEpoch: new(uint64)})))
	n.RunWhile(func() bool { return n.Open().Summary().GetPhase() < pb.Phase_PHASE_WORK })
	accept(t, ban(n, h.Public())) // a second ban does not put the first off
	wantBanned(t, h.Claim(1000, 1000))
	workAndSettle(t, n, n.Hosts[1:])
	own := h.In(n.Settled)
	equal(t, "its seat", own.GetSeat().GetWeight(), 1000)
	equal(t, "its next weight", own.GetPayout().GetNextWeight(), 0)
}

func TestAnOwnersBanCoversItsMachinesOldAndNewWhateverTheirKeys(t *testing.T) {
	n := fourHosts(t, nil)
	o, old, enrolled := n.NewMarkedOwner("acme", fleetFunds), n.Hosts[0], n.NewHost("enrolled")
	accept(t, o.Give(o.Adoption(old, fleetFunds)))
	accept(t, o.Give(&pb.OwnerOrder{Token: ledgertest.Token("token", 5, fleetFunds/10, math.MaxInt64)}))
	accept(t, n.Post(o.EnrolmentCommand(enrolled, "token", "")))
	accept(t, ban(n, o.Public()))
	late := o.EnrolmentCommand(n.NewHost("late"), "token", "")
	wantBanned(t, n.Post(late))
	wantBanned(t, o.Give(o.Adoption(n.NewHost("adopted"), 5)))
	workAndSettle(t, n, n.Hosts)
	equal(t, "its machine's weight", n.AccountOf(old.Public()).GetWeight(), 0)
	equal(t, "its machine's allowance", n.AccountOf(old.Public()).GetAllowance(), fleetFunds)

	next := old.Successor("next")
	accept(t, o.Give(ledgertest.Replacement(next)))
	accept(t, unban(n, old.Public()))
	wantBanned(t, next.Claim(1000, 1000))
	wantBanned(t, enrolled.Claim(1000, 1000))
	equal(t, "the key in its standing", string(n.Open().Standing(old.Public()).GetBan().GetKey()), string(o.Public()))

	accept(t, unban(n, o.Public()))
	wantRefusal(t, n.Post(late), conflict)
	accept(t, n.Post(o.EnrolmentCommand(n.NewHost("late"), "token", "")))
	accept(t, next.Claim(1000, 1000))
}

func TestABannedHostStaysSoUnderAnOwnerAndWithNoFunds(t *testing.T) {
	n := fourHosts(t, nil)
	o, adopted, emptied := n.NewMarkedOwner("acme", fleetFunds), n.Hosts[0], n.Hosts[1]
	accept(t, ban(n, adopted.Public(), emptied.Public()))
	n.Settle()
	accept(t, o.Give(o.Adoption(adopted, fleetFunds)))
	wantBanned(t, adopted.Claim(1000, 1000))
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Transfers: []*pb.Transfer{{Host: emptied.Public(), Debit: ledgertest.Funds}}})))
	for protocol.Known(1, n.Open().Number()) {
		n.Settle()
	}
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Transfers: []*pb.Transfer{{Host: emptied.Public(), Credit: ledgertest.Funds}}})))
	wantBanned(t, emptied.Claim(1000, 1000))
}

func TestABanEndsAtTheFirstSettlementFromItsEnd(t *testing.T) {
	n := fourHosts(t, nil)
	until := func(h *ledgertest.Host, stamp int64) ledger.Result {
		return n.Post(orderBy(n, n.Operator, &pb.Order{Bans: []*pb.Ban{{Key: h.Public(), Reason: "fraud", Until: stamp}}}))
	}
	wantRefusal(t, until(n.Hosts[0], n.Now-1), pb.Reason_REASON_TOO_LATE)
	accept(t, until(n.Hosts[0], n.Now+1000))
	accept(t, ban(n, n.Hosts[1].Public()))
	workAndSettle(t, n, n.Hosts)
	equal(t, "the weight of a host whose ban never began", n.AccountOf(n.Hosts[0].Public()).GetWeight(), 1000)
	accept(t, until(n.Hosts[1], n.Now+1000))
	n.RunTo(n.Now + 2000)
	wantBanned(t, n.Hosts[1].Claim(1000, 1000))
	n.Settle()
	equal(t, "its ban", n.AccountOf(n.Hosts[1].Public()).GetBan(), nil)
	accept(t, n.Hosts[1].Claim(1000, 1000))
}

func TestNeitherALeaseNorATableThatStandsKeepsABannedWeight(t *testing.T) {
	n := fourHosts(t, func(p *pb.Params) { p.SmallBelow = 0 })
	h := n.Hosts[0]
	accept(t, lease(n, h, 9))
	workAndSettle(t, n, n.Hosts[1:])
	accept(t, ban(n, h.Public()))
	for _, other := range n.Hosts[1:] {
		accept(t, other.Leave())
	}
	equal(t, "the rule", n.Settle().Summary().GetTableRule(), pb.TableRule_TABLE_RULE_STANDS)
	equal(t, "its weight, with any excused", protocol.KeptWeight(n.AccountOf(h.Public())), 0)
	accept(t, ban(n, n.Hosts[1].Public(), n.Hosts[2].Public(), n.Hosts[3].Public()))
	n.Settle()
	equal(t, "rows with everyone banned", n.Open().Summary().GetCounts().GetValidators(), 0)
	accept(t, unban(n, h.Public()))
	workAndSettle(t, n, n.Hosts[:1])
	equal(t, "the pace of the first to return", h.In(n.Settled).GetPayout().GetPace(), 1000)
}

func TestAGenesisPutsABanInForceThatHadNotBegun(t *testing.T) {
	n := fourHosts(t, nil)
	o := n.NewMarkedOwner("acme", fleetFunds)
	accept(t, o.Give(o.Adoption(n.Hosts[0], fleetFunds)))
	workAndSettle(t, n, n.Hosts)
	accept(t, ban(n, o.Public(), n.Hosts[1].Public()))
	books := n.Books()
	var err error
	if n.Genesis, err = ledger.Genesis(books.GetParams(), books.GetRoster(), books.GetAccounts(), 0); err != nil {
		t.Fatal(err)
	}
	n.Start("refounded")
	equal(t, "rows", n.Open().Summary().GetCounts().GetValidators(), 2)
	for _, h := range n.Hosts[:2] {
		wantBanned(t, h.Claim(1000, 1000))
		equal(t, "its bond", n.AccountOf(h.Public()).GetBond(), 0)
	}
}

func TestTheRightToBanCoversBansAndUnbansAlone(t *testing.T) {
	n := fourHosts(t, nil)
	key, h := protocol.Signer{Network: n.Operator.Network, Key: ledgertest.Key("desk"), For: n.Operator.Public()}, n.Hosts[0].Public()
	grantTo(t, n, key, 0, pb.Right_RIGHT_FREEZE)
	wantRefusal(t, n.Post(orderBy(n, key, banOf(h))), pb.Reason_REASON_WRONG_KEY)
	grantTo(t, n, key, 0, pb.Right_RIGHT_BAN)
	accept(t, n.Post(orderBy(n, key, banOf(h))))
	accept(t, n.Post(orderBy(n, key, &pb.Order{Unbans: [][]byte{h}})))
	wantRefusal(t, n.Post(orderBy(n, key, &pb.Order{ResetPeak: new(protocol.MainClass)})), pb.Reason_REASON_WRONG_KEY)
}

// A keeper of version 6 finds such a grant malformed, so it skips the batch and blames its keeper.
func TestRules6SkipABatchThatGrantsTheRightToBan(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}, Rules: protocol.Version6})
	grant := orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{{Key: n.Hosts[0].Public(), Rights: []pb.Right{pb.Right_RIGHT_BAN}}}})
	for _, command := range []*pb.Command{grant, orderBy(n, n.Operator, banOf(n.Hosts[0].Public()))} {
		equal(t, "the early refusal", pb.ReasonOf(n.Open().CheckFields(command)), pb.Reason_REASON_TOO_EARLY)
	}
	batch := &pb.Batch{Version: protocol.Version6, Keeper: 1, Commands: []*pb.Command{grant}}
	if err := ledgertest.SignBatch(n.Operator.Network, n.Open().Roster(), batch); err != nil {
		t.Fatal(err)
	}
	if skip := n.LogBatch(batch).Skipped; skip == nil || skip.Faulty != 1 {
		t.Errorf("the batch gives %+v", skip)
	}
}

func TestABadBanIsRefused(t *testing.T) {
	n := fourHosts(t, nil)
	h := n.Hosts[0].Public()
	var many [][]byte
	for i := range protocol.MaxBans + 1 {
		many = append(many, fmt.Appendf(nil, "%32d", i))
	}
	for _, o := range []*pb.Order{
		banOf(h, h), banOf(h[1:]), {Unbans: many}, {Bans: banOf(h).GetBans(), Unbans: [][]byte{h}},
		{Unbans: [][]byte{h}, Transfers: []*pb.Transfer{{Host: h, Credit: 1}}},
		{Bans: []*pb.Ban{{Key: h}}}, {Bans: []*pb.Ban{{Key: h, Reason: "two\nlines"}}},
		{Bans: []*pb.Ban{{Key: h, Reason: strings.Repeat("a", protocol.MaxBanReasonSize+1)}}},
		{Bans: []*pb.Ban{{Key: h, Reason: "fraud", FromEpoch: 9}}}, {Bans: []*pb.Ban{{Key: h, Reason: "fraud", Until: -1}}},
	} {
		wantRefusal(t, n.Post(orderBy(n, n.Operator, o)), pb.Reason_REASON_MALFORMED)
	}
	wantRefusal(t, ban(n, h, many[0]), pb.Reason_REASON_NOT_FOUND)
	equal(t, "the ban of a refused order", n.AccountOf(h).GetBan(), nil)
}
