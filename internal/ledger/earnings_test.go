package ledger_test

import (
	"slices"
	"testing"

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
	for a := range n.Open().Earners(protocol.Key{}) {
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
