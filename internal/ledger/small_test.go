package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestAChangeOfUnitsLeavesALargeClassItsCommittees(t *testing.T) {
	for _, rules := range []uint32{protocol.Version5, protocol.Version6} {
		n := ledgertest.New(t, ledgertest.Config{Rules: rules, Weights: []uint64{score, score, score}, Tune: func(p *pb.Params) { p.SmallBelow = 3 }})
		longer := ledgertest.Params()
		longer.SmallBelow, longer.WorkMs, longer.MinScore = 3, 4*longer.GetWorkMs(), 4*classScore
		accept(t, n.Order(&pb.Order{Id: "longer", Params: longer}))
		playClasses(t, n, n.Hosts)
		n.Seal()
		equal(t, fmt.Sprint("small under rules ", rules), n.Open().Summary().GetSeal().GetSmall(), rules == protocol.Version5)
	}
}

func TestNoNumberOfKeysGivesANewClassCommittees(t *testing.T) {
	weights := slices.Repeat([]uint64{score}, 1000)
	n := ledgertest.New(t, ledgertest.Config{Weights: weights, Tune: func(p *pb.Params) { p.SmallBelow = protocol.DefaultSmallBelow }})
	n.Seal()
	equal(t, "small", n.Open().Summary().GetSeal().GetSmall(), true)
}
