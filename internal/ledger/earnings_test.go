package ledger_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// claimAndSettle has a host claim and open in the open epoch, settles that, and returns its reward less its fee and burn.
func claimAndSettle(n *ledgertest.Net, h *ledgertest.Host, done uint64) int64 {
	h.Claim(score, done)
	n.Seal()
	h.Open()
	p := h.In(n.Settle()).GetPayout()
	return int64(p.GetReward()) - int64(p.GetFee()+p.GetBurnt())
}

func listedEarnings(n *ledgertest.Net) (sum int64) {
	for a := range n.Open().Earners(bank.Range{}) {
		sum += int64(protocol.Payable(a))
	}
	return sum
}

func TestEarningsOutlastAnAdoptionAndAnyFunding(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000}})
	host, owner := n.Hosts[0], n.NewOwner("acme", 1_000_000)
	due := claimAndSettle(n, host, score) - int64(n.Open().Summary().GetParams().GetFee())
	held := protocol.Total(n.AccountOf(host.Public()))
	accept(t, owner.Give(owner.Adoption(host, held+1)))
	equal(t, "earnings after an adoption that sweeps nothing", listedEarnings(n), due)

	all := held + 1 + n.AccountOf(owner.Public()).GetBalance()
	accept(t, owner.Give(&pb.OwnerOrder{Machine: host.Public(), Allowance: &all}))
	equal(t, "earnings while the machine has all funds", listedEarnings(n), 0)
	due += claimAndSettle(n, host, score)
	accept(t, owner.Give(&pb.OwnerOrder{Machine: host.Public(), Allowance: new(held / 2)}))
	equal(t, "earnings once the funds are back", listedEarnings(n), due)

	loss := claimAndSettle(n, host, 0)
	equal(t, "the claim lost funds", loss < 0, true)
	equal(t, "earnings after the machine's burn", listedEarnings(n), max(due+loss, 0))
}

func TestEarningsThatABondLockedComeBack(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000}})
	host, stake := n.NewHost("restaker"), protocol.Stake(ledgertest.Params(), score)
	accept(t, n.Order(&pb.Order{Id: "earned", Earnings: true, Transfers: []*pb.Transfer{{Host: host.Public(), Credit: stake}}}))
	due := int64(stake) + claimAndSettle(n, host, score)
	equal(t, "some earnings are locked", listedEarnings(n) < due, true)
	accept(t, host.Leave())
	n.Settle()
	equal(t, "earnings after it has left", listedEarnings(n), due)
}

func TestAWrongTransferCanBeUndoneWithTheEarningsAsTheyWere(t *testing.T) {
	n := smallNet(t)
	key := n.NewHost("payee").Public()
	rows := func(credit, debit uint64) []*pb.Transfer {
		return []*pb.Transfer{{Host: key, Credit: credit, Debit: debit}}
	}
	for _, o := range []*pb.Order{
		{Id: "reward", Earnings: true, Transfers: rows(70, 0)},
		{Id: "wrong credit", Transfers: rows(500, 0)}, {Id: "taken back", Deposit: true, Transfers: rows(0, 500)},
		{Id: "wrong debit", Transfers: rows(0, 30)}, {Id: "given back", Earnings: true, Transfers: rows(30, 0)},
	} {
		accept(t, n.Order(o))
	}
	wantRefusal(t, n.Order(&pb.Order{Id: "more", Deposit: true, Transfers: rows(0, 1)}), unfunded)
	wantRefusal(t, n.Order(&pb.Order{Id: "both", Deposit: true, Earnings: true}), pb.Reason_REASON_MALFORMED)
	a := n.AccountOf(key)
	equal(t, "balance and earnings are 70", slices.Equal([]uint64{a.GetBalance(), a.GetEarnings()}, []uint64{70, 70}), true)
}

func TestAFeeThatNoEarningsCoverIsPaidOnceFromTheDeposit(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000}})
	host := n.Hosts[0]
	deposit := protocol.Total(n.AccountOf(host.Public()))
	accept(t, host.Claim(score, score))
	n.Seal()
	fee := host.In(n.Settle()).GetPayout().GetFee()
	earned := claimAndSettle(n, host, score)
	equal(t, "the unopened claim cost a fee", fee > 0, true)
	equal(t, "earnings", listedEarnings(n), earned)
	accept(t, n.Order(&pb.Order{Id: "payout", Earnings: true, Transfers: []*pb.Transfer{{Host: host.Public(), Debit: uint64(earned)}}}))
	equal(t, "what is left", protocol.Total(n.AccountOf(host.Public())), deposit-fee)
}

func TestLostRewardsPayoutsAndAdoptionsInAnyOrderNeverLeaveTooMuchEarned(t *testing.T) {
	for seed := range uint64(16) {
		n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000}})
		host, owner := n.Hosts[0], n.NewOwner("acme", 1_000_000)
		order := func(id string, transfer *pb.Transfer) func() error {
			transfer.Host = host.Public()
			return func() error {
				transfer.Name = n.AccountOf(transfer.GetHost()).GetName()
				return n.Order(&pb.Order{Id: id, Earnings: true, Transfers: []*pb.Transfer{transfer}}).Err
			}
		}
		payout := order("payout", &pb.Transfer{Debit: 4000})
		lost := []func() error{
			order("epoch 1", &pb.Transfer{Credit: 3000}), order("epoch 2", &pb.Transfer{Credit: 2000}), payout,
			func() error { return owner.Give(owner.Adoption(host, ledgertest.Funds)).Err },
		}
		for _, i := range rand.New(rand.NewPCG(seed, 0)).Perm(len(lost)) {
			if err := lost[i](); err != nil && i != 2 {
				t.Fatal(err)
			}
		}
		if payout() != nil {
			// The adoption came too early. What it moved goes back, and nothing is credited beyond that.
			moved := n.AccountOf(owner.Public()).GetEarnings()
			back := []*pb.Transfer{{Host: owner.Public(), Debit: moved}, {Host: host.Public(), Name: n.AccountOf(host.Public()).GetName(), Credit: moved}}
			accept(t, n.Order(&pb.Order{Id: "back", Earnings: true, Transfers: back}))
			if err := payout(); err != nil {
				t.Fatal(err)
			}
		}
		if left := listedEarnings(n); left > 1000 {
			t.Errorf("seed %d: %d are still to be paid, of 5000 earned and 4000 paid", seed, left)
		}
	}
}

func TestEarningsOfAnAccountOpenedInTheEpochAreListedInOrder(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000, 1000, 1000}})
	order := &pb.Order{Id: "make-good", Earnings: true}
	for _, h := range slices.Concat(n.Hosts, []*ledgertest.Host{n.NewHost("a"), n.NewHost("b"), n.NewHost("c")}) {
		order.Transfers = append(order.Transfers, &pb.Transfer{Host: h.Public(), Credit: 3}, &pb.Transfer{Host: h.Public(), Credit: 4})
	}
	before := n.Open().Index()
	accept(t, n.Order(order))
	equal(t, "the earnings", listedEarnings(n), 6*7)
	all := slices.Collect(n.Open().Earners(bank.Range{}))
	for i, a := range all {
		equal(t, "the earners from a key on", len(slices.Collect(n.Open().Earners(bank.Range{From: protocol.Key(a.GetKey())}))), len(all)-i)
	}
	equal(t, "the earners before the order", len(slices.Collect(n.Open().ListedAt(before).Earners(bank.Range{}))), 0)
}
