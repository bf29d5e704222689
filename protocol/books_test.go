package protocol_test

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestEveryKindOfLineHasItsPlaceInTheTotals(t *testing.T) {
	for number, name := range pb.LineKind_name {
		err := new(protocol.Totals).Add(&pb.Line{Kind: pb.LineKind(number), Amount: 1})
		if (err != nil) != (number == 0) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestASumSinceAnEarlierOneIsExactAcrossACarry(t *testing.T) {
	earlier := protocol.Sum{Low: 1<<64 - 2}
	later := earlier
	later.Add(5)
	// Under rules 2 to 4 the carry was lost.
	for _, now := range []protocol.Sum{later, {Low: later.Low}} {
		if got := now.Since(earlier); got != (protocol.Sum{Low: 5}) {
			t.Errorf("%v is %v more than %v", now, got, earlier)
		}
	}
}
