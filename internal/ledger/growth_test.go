package ledger_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueAGrantedKeyGrowsTheRecordEachDayForFree(t *testing.T) {
	const days, ordersADay = 4, 10
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{score}})
	thief := inOperatorsName(n, "thief")
	grant := &pb.Grant{Key: thief.SigningKey(), Rights: []pb.Right{pb.Right_RIGHT_DEPOSIT}, Limit: protocol.NoLimit, Quota: ordersADay * (aSmallOrder + protocol.LastingRows)}
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{Grants: []*pb.Grant{grant}})))
	var yesterday *pb.Checkpoint
	today := n.Settle().After()
	for day := range days {
		for i := range 2 * ordersADay {
			h := n.NewHost(fmt.Sprintf("day-%d-%d", day, i))
			n.Post(orderBy(n, thief, &pb.Order{Transfers: []*pb.Transfer{{Host: h.Public(), Credit: 1}}}))
		}
		yesterday, today = today, n.Settle().After()
		if added := len(today.GetOrders()) - len(yesterday.GetOrders()); added > ordersADay {
			t.Fatalf("on day %d the key stores %d orders, which is over its quota", day, added)
		}
		n.Outage(25 * anHourMs)
		n.Settle()
	}
	accounts, orders := len(today.GetAccounts())-len(yesterday.GetAccounts()), len(today.GetOrders())-len(yesterday.GetOrders())
	knownbug.Want(t, accounts+orders == 0 || today.GetTotals().GetFees() > 0,
		"on day %d the key still adds %d accounts and %d IDs, or %d bytes, and pays nothing", days, accounts, orders, proto.Size(today)-proto.Size(yesterday))
}
