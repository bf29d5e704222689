package protocol_test

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestEveryKindOfLineHasItsPlaceInTheTotals(t *testing.T) {
	for number, name := range pb.LineKind_name {
		err := protocol.AddToTotals(new(pb.Totals), &pb.Line{Kind: pb.LineKind(number), Amount: 1})
		if (err != nil) != (number == 0) {
			t.Errorf("%s: %v", name, err)
		}
	}
}
