package ledger_test

import (
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestKnownIssueAResetOfThePeakMissesABanOfItsEpoch(t *testing.T) {
	ledgertest.Since(t, protocol.Version7)
	n := ledgertest.New(t, ledgertest.Config{Weights: slices.Repeat([]uint64{1000}, 2)})
	workAndSettle(t, n, n.Hosts)
	accept(t, n.Post(orderBy(n, n.Operator, banOf(n.Hosts[1].Public()))))
	accept(t, n.Post(orderBy(n, n.Operator, &pb.Order{ResetPeak: new(protocol.MainClass)})))
	for range 2 {
		workAndSettle(t, n, n.Hosts[:1])
	}
	knownbug.Want(t, idleSlotsOf(n) == 0, "two epochs after the reset, %d slots are idle", idleSlotsOf(n))
}
