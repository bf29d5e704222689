package ledger_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const allowance = 100_000

// fleet is an owner whose one machine is the first of four hosts.
type fleet struct {
	*ledgertest.Net
	t       *testing.T
	owner   *ledgertest.Owner
	machine *ledgertest.Host
}

func newFleet(t *testing.T) *fleet {
	t.Helper()
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score, score, score}})
	f := &fleet{Net: n, t: t, owner: n.NewOwner("acme", ledgertest.Funds), machine: n.Hosts[0]}
	accept(t, f.owner.Give(f.owner.Adoption(f.machine, allowance)))
	return f
}

func (f *fleet) own() *pb.Account { return f.AccountOf(f.owner.Public()) }

// replaceKey returns the old key, and has the new one play from now on.
func (f *fleet) replaceKey() (old *ledgertest.Host) {
	f.t.Helper()
	old, f.machine = f.machine, f.machine.Successor(fmt.Sprint("key ", f.own().GetNonce()))
	f.Hosts[0] = f.machine
	accept(f.t, f.owner.Give(ledgertest.Replacement(f.machine)))
	return old
}

// earn plays an honest epoch, and returns the first host's reward less its fee.
func earn(t *testing.T, n *ledgertest.Net) uint64 {
	t.Helper()
	playHonestly(t, n, n.Hosts)
	n.Vote(n.Hosts, first, n.Honest)
	p := n.Hosts[0].In(n.Settle()).GetPayout()
	return p.GetReward() - p.GetFee()
}

func TestAMachineKeepsItsAllowanceAndItsOwnerGetsTheRest(t *testing.T) {
	f := newFleet(t)
	start := 2*ledgertest.Funds - allowance - ledgertest.Params().GetFee()
	equal(t, "the owner's balance after the adoption", f.own().GetBalance(), start)
	gain := earn(t, f.Net) + earn(t, f.Net)
	equal(t, "what the machine holds", protocol.Total(f.AccountOf(f.machine.Public())), allowance)
	equal(t, "the owner's balance", f.own().GetBalance(), start+gain)
	equal(t, "the owner's earnings", f.own().GetEarnings(), gain)

	accept(t, f.machine.Leave())
	gain += earn(t, f.Net)
	equal(t, "the owner's balance once the machine has left", f.own().GetBalance(), start+gain+allowance)
	equal(t, "the owner's earnings", f.own().GetEarnings(), gain)
	for range protocol.RecentEpochs + 1 {
		f.Settle()
	}
	equal(t, "the empty machine's name", f.AccountOf(f.machine.Public()).GetName(), f.machine.Name)
}

func TestAKeyIsReplacedAtAnyStepAndTheHostLosesNothing(t *testing.T) {
	want := newFleet(t)
	earn(t, want.Net)
	for step := range 5 {
		f := newFleet(t)
		steps := []func(){
			func() { accept(t, f.machine.Claim(score, score)) },
			func() { playHonestly(t, f.Net, f.Hosts) },
			func() { f.Vote(f.Hosts, first, f.Honest) },
			func() { f.Settle() },
			func() {},
		}
		for i, take := range steps {
			if i == step {
				f.replaceKey()
			}
			take()
		}
		got := f.AccountOf(f.machine.Public())
		equal(t, "the name", got.GetName(), f.machine.Name)
		equal(t, "the weight", got.GetWeight(), want.AccountOf(f.machine.Public()).GetWeight())
		equal(t, "the owner's balance", f.own().GetBalance(), want.own().GetBalance())
	}
}

func TestTheNewKeyOpensWhatTheOldOneClaimedAndABallotReadAheadIsStillRefused(t *testing.T) {
	f := newFleet(t)
	accept(t, f.machine.Claim(score, score))
	f.Seal()
	old := f.machine
	next := old.Successor("next")
	opening, _ := ledger.NewVerifier(f.Network).Verify(old.OpeningCommand())
	commands := []*pb.Command{old.BallotCommand(old.Draft(first, f.Honest)), f.owner.Command(ledgertest.Replacement(next)), opening.Command()}
	results := f.Log(commands...)
	wantRefusal(t, results[0], wrongKey)
	accept(t, results[1])
	wantRefusal(t, results[2], wrongKey)
	accept(t, next.Open())
	equal(t, "the new key's ballot counts", next.Cast(next.Draft(first, f.Honest)).Changes, true)
}

func TestAReplacementUndoesAThiefsClaimAndGoodbye(t *testing.T) {
	f := newFleet(t)
	for raise := range uint64(protocol.MaxRaises) {
		accept(t, f.machine.Claim(2*score+raise, 0))
	}
	accept(t, f.machine.Leave())
	thief := f.replaceKey()
	wantRefusal(t, thief.Leave(), wrongKey)
	equal(t, "the claims", f.Open().Summary().GetCounts().GetClaims(), 0)
	accept(t, f.machine.Claim(score, score))
	accept(t, f.owner.Give(ledgertest.Replacement(f.machine)))
	equal(t, "the claims once the same key is named again", f.Open().Summary().GetCounts().GetClaims(), 1)
	earn(t, f.Net)
	if p := f.machine.In(f.Settled).GetPayout(); p.GetLeft() || p.GetBurnt() > 0 || p.GetNextWeight() != score {
		t.Errorf("the machine was settled as {%v}", p)
	}
}

func TestAThiefWhoIsNeverStoppedCostsAtMostTheAllowance(t *testing.T) {
	testmode.Full(t)
	for name, opens := range map[string]bool{"false claims": true, "unopened claims": false} {
		t.Run(name, func(t *testing.T) {
			f := newFleet(t)
			before := f.own().GetBalance()
			for range 40 {
				funds, p := f.AccountOf(f.machine.Public()).GetBalance(), f.Open().Summary().GetParams()
				highest := uint64(score)
				for protocol.Stake(p, highest+1) <= funds {
					highest++
				}
				claimed := f.machine.Claim(highest, 0).Err == nil
				f.Seal()
				if claimed && opens {
					accept(t, f.machine.Open())
				}
				f.Settle()
			}
			left := f.own().GetBalance() + protocol.Total(f.AccountOf(f.machine.Public()))
			if f.own().GetBalance() < before || left > before+allowance/2 {
				t.Errorf("the owner had %d beside the allowance, and has %d, or %d with the machine", before, f.own().GetBalance(), left)
			}
		})
	}
}

func TestNoOwnersOrderOrConsentWorksTwiceOrElsewhere(t *testing.T) {
	f := newFleet(t)
	fund := f.owner.Command(&pb.OwnerOrder{Machine: f.machine.Public(), Allowance: new(uint64(2 * allowance))})
	rivalOfFund := f.owner.Command(&pb.OwnerOrder{Machine: f.machine.Public(), Allowance: new(uint64(3 * allowance))})
	accept(t, f.Post(fund))
	f.Settle()
	repeat := f.Post(fund)
	accept(t, repeat)
	equal(t, "a repeat changes something", repeat.Changes, false)
	f.replaceKey()
	// It is known until the epoch ends, and then too late to be told from a rival with its nonce.
	funds := protocol.Total(f.AccountOf(f.machine.Public()))
	wantRefusal(t, f.Post(rivalOfFund), pb.Reason_REASON_CONFLICT)
	repeat = f.Log(fund)[0]
	accept(t, repeat)
	equal(t, "a repeat after a later order changes something", repeat.Changes, false)
	equal(t, "the machine's funds", protocol.Total(f.AccountOf(f.machine.Public())), funds)
	f.Settle()
	wantRefusal(t, f.Post(fund), pb.Reason_REASON_TOO_LATE)

	rival, other := f.NewOwner("rival", ledgertest.Funds), f.Hosts[1]
	wantRefusal(t, rival.Give(f.owner.Adoption(other, 0)), pb.Reason_REASON_MALFORMED)
	wantRefusal(t, rival.Give(&pb.OwnerOrder{Machine: other.Public(), Allowance: new(uint64)}), wrongKey)
	wantRefusal(t, rival.Give(rival.Adoption(f.NewHost(f.machine.Name), 0)), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, rival.Give(rival.Adoption(f.NewHost("acme"), 0)), pb.Reason_REASON_CONFLICT)
	elsewhere := *other
	elsewhere.Network = []byte("another network")
	wantRefusal(t, rival.Give(rival.Adoption(&elsewhere, 0)), pb.Reason_REASON_BAD_SIGNATURE)
}

func TestAKeyIsAnOwnersOrAHostsAndNeverBoth(t *testing.T) {
	f := newFleet(t)
	wantRefusal(t, f.NewHost("acme").Claim(score, score), wrongKey)
	weighted := f.NewOwner(f.Hosts[1].Name, 1)
	wantRefusal(t, weighted.Give(weighted.Adoption(f.NewHost("new"), 0)), wrongKey)
	claiming := f.NewOwner("claiming", ledgertest.Funds)
	accept(t, f.NewHost("claiming").Claim(score, score))
	wantRefusal(t, claiming.Give(claiming.Adoption(f.NewHost("new"), 0)), wrongKey)
}

func TestAnOwnerIsKeptToItsFundsItsNamesAndItsShareOfTheLog(t *testing.T) {
	f := newFleet(t)
	named := func(host, name string) ledger.Result {
		adoption := f.owner.Adoption(f.NewHost(host), 0)
		adoption.Name = name
		return f.owner.Give(adoption)
	}
	wantRefusal(t, named("a", "bravo"), wrongKey)
	accept(t, named("a", "acme/1"))
	wantRefusal(t, named("b", "acme/1"), pb.Reason_REASON_CONFLICT)
	wantRefusal(t, named(f.Hosts[1].Name, "acme/2"), pb.Reason_REASON_CONFLICT)
	fund := func(amount uint64) ledger.Result {
		return f.owner.Give(&pb.OwnerOrder{Machine: f.machine.Public(), Allowance: &amount})
	}
	wantRefusal(t, fund(math.MaxUint64), pb.Reason_REASON_UNFUNDED)
	wantRefusal(t, fund(f.own().GetBalance()+allowance+1), pb.Reason_REASON_UNFUNDED)
	for f.own().GetNonce() < 16+4*2 {
		accept(t, fund(f.own().GetBalance()))
	}
	wantRefusal(t, fund(0), pb.Reason_REASON_LIMIT)
	f.Settle()
	accept(t, fund(0))
	equal(t, "the machines", len(slices.Collect(f.Open().Machines("acme", protocol.Key{}))), 2)
}

func TestMachinesBuyAnOwnerNoFreeOrders(t *testing.T) {
	const machines, free = 10, 16
	f, fee := newFleet(t), ledgertest.Params().GetFee()
	for i := range machines - 1 {
		accept(t, f.owner.Give(f.owner.Adoption(f.NewHost(fmt.Sprint("idle ", i)), 0)))
	}
	f.Settle()
	idle := func() ledger.Result {
		return f.owner.Give(&pb.OwnerOrder{Machine: f.NewHost("idle 0").Public(), Allowance: new(uint64)})
	}
	before := f.own().GetBalance()
	for range 4 * machines {
		accept(t, idle())
	}
	equal(t, "the fees", before-f.own().GetBalance(), (4*machines-free)*fee)
	accept(t, f.Order(&pb.Order{Id: "all", Transfers: []*pb.Transfer{{Host: f.owner.Public(), Debit: f.own().GetBalance()}}}))
	wantRefusal(t, idle(), pb.Reason_REASON_UNFUNDED)
	f.Settle()
	f.replaceKey()
}

func TestEarningsAreRewardsLessFeesAndDebits(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	key := n.Hosts[0].Public()
	gain := earn(t, n)
	accept(t, n.Order(&pb.Order{Id: "a", Transfers: []*pb.Transfer{{Host: key, Credit: 1000}, {Host: key, Debit: 7}}}))
	equal(t, "the earnings", n.AccountOf(key).GetEarnings(), gain-7)
	accept(t, n.Hosts[0].Claim(score, 0))
	n.Seal()
	accept(t, n.Hosts[0].Open())
	n.Settle()
	equal(t, "the earnings after a burn", n.AccountOf(key).GetEarnings(), 0)
	equal(t, "the accounts with earnings", len(slices.Collect(n.Open().Earners(bank.Range{}))), 1)
}

func TestShortRowsAreLeftOutAndStaySoInEveryRepeat(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, 0}})
	key, unknown := n.Hosts[1].Public(), n.NewHost("unknown").Public()
	payout := func(skipShort bool) ledger.Result {
		return n.Order(&pb.Order{Id: "payout", SkipShort: skipShort, Transfers: []*pb.Transfer{
			{Host: key, Debit: ledgertest.Funds - 10}, {Host: key, Debit: 11}, {Host: unknown, Name: "unknown", Debit: 1}, {Host: key, Debit: 4},
		}})
	}
	wantRefusal(t, payout(false), pb.Reason_REASON_UNFUNDED)
	equal(t, "the short rows", fmt.Sprint(payout(true).Short), "[1 2]")
	equal(t, "a short row opens an account", n.Open().Account("unknown") != nil, false)
	accept(t, n.Order(&pb.Order{Id: "more", Transfers: []*pb.Transfer{{Host: key, Credit: 100}}}))
	n.Settle()
	equal(t, "the short rows of a repeat", fmt.Sprint(payout(true).Short), "[1 2]")
	wantRefusal(t, payout(false), pb.Reason_REASON_CONFLICT)
	equal(t, "the balance", n.AccountOf(key).GetBalance(), 106)
}

func TestAnOrderThatLeftNothingOutIsARepeatWithOrWithoutSkipShort(t *testing.T) {
	for _, skipShort := range []bool{true, false} {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, 0}})
		key := n.Hosts[1].Public()
		rows := []*pb.Transfer{{Host: key, Debit: 1}}
		accept(t, n.Order(&pb.Order{Id: "payout", SkipShort: skipShort, Transfers: rows}))
		repeat := n.Order(&pb.Order{Id: "payout", SkipShort: !skipShort, Transfers: rows})
		equal(t, "it is a repeat", repeat.Err == nil && !repeat.Changes, true)
		equal(t, "the balance", n.AccountOf(key).GetBalance(), ledgertest.Funds-1)
	}
}

func TestAMachineWithNoWeightReturnsItsFundsByLeaving(t *testing.T) {
	f := newFleet(t)
	idle := f.NewHost("idle")
	accept(t, f.owner.Give(f.owner.Adoption(idle, allowance)))
	f.Settle()
	before := f.own().GetBalance()
	accept(t, idle.Leave())
	f.Settle()
	equal(t, "the machine's funds", protocol.Total(f.AccountOf(idle.Public())), 0)
	equal(t, "its allowance", f.AccountOf(idle.Public()).GetAllowance(), 0)
	equal(t, "the owner's balance", f.own().GetBalance(), before+allowance)
}
