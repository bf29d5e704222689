package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnOrderOrGoodbyeThatAKeeperForgesChangesNothing(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score, score}})
	acme, host := n.NewOwner("acme", 100_000), n.Hosts[0]
	credit := n.Operator.Order(&pb.Order{
		Id: "credit", Epoch: 1, SeenIndex: n.Open().Index(), Transfers: []*pb.Transfer{{Host: host.Public(), Credit: 5}},
	})
	sound := []*pb.Command{
		{Kind: &pb.Command_Order{Order: credit}},
		acme.Command(acme.Adoption(host, 0)),
		{Kind: &pb.Command_Goodbye{Goodbye: n.Hosts[1].Goodbye(&pb.Goodbye{Epoch: 1})}},
	}
	forge := func(i int, change func(*pb.Command)) *pb.Command {
		cmd := proto.CloneOf(sound[i])
		change(cmd)
		return cmd
	}
	for _, result := range n.Log(
		forge(0, func(c *pb.Command) { c.GetOrder().Transfers[0].Credit++ }),
		forge(1, func(c *pb.Command) { c.GetOwnerOrder().Signature[0]++ }),
		forge(1, func(c *pb.Command) { c.GetOwnerOrder().Consent.Signature[0]++ }),
		forge(1, func(c *pb.Command) { c.GetOwnerOrder().Consent.Approval[0]++ }),
		forge(2, func(c *pb.Command) { c.GetGoodbye().Host = host.Public() }),
	) {
		wantRefusal(t, result, pb.Reason_REASON_BAD_SIGNATURE)
	}
	// Nor has a forgery made the real one void.
	for i, result := range n.Log(sound...) {
		if !result.Changes {
			t.Errorf("sound command %d gives %+v", i, result)
		}
	}
}
