package ledger_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueIDsThatRules3Forgot(t *testing.T) {
	n, version := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1000}}), uint32(protocol.Version3)
	n.Genesis.Version = version
	n.Join(n.Network)
	// Under older rules the ledger asks for the next tick at once, so each entry lets some time pass.
	n.OnEntry = func(e *pb.Entry) {
		n.Now += 4000
		e.Batch.Version, e.Stamp = version, n.Now
	}
	gift := func() *pb.Order {
		return &pb.Order{Id: "gift", Epoch: 1, Transfers: []*pb.Transfer{{Host: n.Hosts[0].Public(), Credit: 7}}}
	}
	accept(t, n.Log(orderCommand(n.Operator.Order(gift())))[0])
	for range protocol.OrderEpochs + 1 {
		n.Settle()
	}
	version = protocol.Version
	n.Log()
	knownbug.Want(t, !n.Order(gift()).Changes, "an order whose ID was forgotten before the upgrade is carried out again")
}

func TestKnownIssueRefusedOrderOfAnOwnerWithNoAccount(t *testing.T) {
	n := smallNet(t)
	owner := n.NewOwner("acme", 1)
	adoption := owner.Command(owner.Adoption(n.NewHost("machine"), 5))
	accept(t, n.Order(&pb.Order{Id: "emptied", Transfers: []*pb.Transfer{{Host: owner.Public(), Debit: 1}}}))
	n.Settle()
	wantRefusal(t, n.Post(adoption), unfunded)
	credit(t, n, owner.Public(), 9000)
	knownbug.Want(t, !n.Post(adoption).Changes, "an order that was refused while its owner had no account is carried out later")
}
