package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestARecallPutsBackEarningsAndIDsAndMovesNoFunds(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	host, stranger := n.Hosts[0].Public(), n.NewHost("stranger").Public()
	gift := func(id string) *pb.Order {
		return &pb.Order{Id: id, Transfers: []*pb.Transfer{{Host: host, Credit: 7}}}
	}
	accept(t, n.Order(gift("kept")))
	held := protocol.Total(n.AccountOf(host))
	recall := &pb.Recall{
		Earnings: []*pb.RecalledEarnings{{Host: host, Amount: 500}, {Host: stranger, Amount: 1}},
		Orders: []*pb.PastOrder{
			{Id: "forgotten", Epoch: 1, ContentHash: protocol.OrderContentHash(gift(""))},
			{Id: "kept", Epoch: 1, ContentHash: make([]byte, 32)},
		},
	}
	payments := signing(n.NewHost("payments").Signer, n.Network.GetOperatorKey())
	accept(t, n.Order(&pb.Order{Id: "payments", PaymentsKey: payments.SigningKey()}))
	debit := &pb.Order{Id: "debit", Epoch: 1, SeenIndex: n.Open().Index(), Transfers: []*pb.Transfer{{Host: host, Debit: 1}}, Recall: recall}
	wantRefusal(t, n.Post(orderCommand(payments.Order(debit))), wrongKey)
	wantRefusal(t, n.Order(&pb.Order{Id: "bad", Recall: &pb.Recall{Earnings: []*pb.RecalledEarnings{{Host: host[1:]}}}}), pb.Reason_REASON_MALFORMED)
	for range 2 {
		accept(t, n.Order(&pb.Order{Id: "recall", Recall: recall}))
		for _, id := range []string{"forgotten", "kept"} {
			accept(t, n.Order(gift(id)))
		}
		equal(t, "earnings", n.AccountOf(host).GetEarnings(), 500)
		equal(t, "funds", protocol.Total(n.AccountOf(host)), held)
		equal(t, "a stranger has an account", n.AccountOf(stranger) != nil, false)
		n.Settle()
	}
}

func TestWhatIsRecalledForAMachineIsItsOwnersAtOnce(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	owner, host := n.NewOwner("acme", 100_000), n.Hosts[0]
	accept(t, owner.Give(owner.Adoption(host, 0)))
	accept(t, n.Order(&pb.Order{Id: "recall", Recall: &pb.Recall{Earnings: []*pb.RecalledEarnings{{Host: host.Public(), Amount: 500}}}}))
	equal(t, "the owner's earnings", n.AccountOf(owner.Public()).GetEarnings(), 500)
	equal(t, "the machine's", n.AccountOf(host.Public()).GetEarnings(), 0)
}

func TestOnlyASettlementThatTakesFromADepositVoidsARecall(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	host := n.Hosts[0]
	drafted := func(id string) *pb.Command {
		return signedNow(n, n.Operator, &pb.Order{Id: id, Recall: &pb.Recall{Earnings: []*pb.RecalledEarnings{{Host: host.Public(), Amount: 1}}}})
	}
	first := drafted("over a quiet epoch")
	n.Settle()
	accept(t, n.Post(first))
	n.RunWhile(func() bool { return n.Open().Phase() < pb.Phase_PHASE_WORK })
	accept(t, host.Claim(1000, 1000)) // never opened, so it costs a fee and earns nothing
	second := drafted("over a loss")
	n.Settle()
	wantRefusal(t, n.Post(second), conflict)
	accept(t, n.Post(drafted("over a loss")))
	equal(t, "earnings", n.AccountOf(host.Public()).GetEarnings(), 1)
}

func TestARecallPaysTheOwnersFeesThatItHasNotSeen(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}})
	owner, host, fee := n.NewOwner("acme", 100_000), n.Hosts[0].Public(), n.Genesis.GetParams().GetFee()
	drafted := func(id string, amount uint64) *pb.Command {
		rows := []*pb.RecalledEarnings{{Host: owner.Public(), Amount: amount}, {Host: host, Amount: 1}}
		return signedNow(n, n.Operator, &pb.Order{Id: id, Recall: &pb.Recall{Earnings: rows}})
	}
	payFee := func(machine string) { accept(t, owner.Give(owner.Adoption(n.NewHost(machine), 0))) }
	payFee("seen")
	small, large, late := drafted("small", fee-1), drafted("large", fee+7), drafted("late", fee)
	payFee("unseen")
	accept(t, n.Post(small))
	accept(t, n.Post(large))
	equal(t, "the owner's earnings", n.AccountOf(owner.Public()).GetEarnings(), 7)
	equal(t, "another's", n.AccountOf(host).GetEarnings(), 2)
	partly := drafted("partly covered", fee)
	payFee("partly covered")
	accept(t, n.Post(partly))
	equal(t, "the owner's earnings after a fee that they partly cover", n.AccountOf(owner.Public()).GetEarnings(), 7)
	n.Settle()
	wantRefusal(t, n.Post(late), conflict)
	next := drafted("over the next epoch", 1)
	n.Settle()
	accept(t, n.Post(next))
}
