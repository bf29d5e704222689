package operator

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func TestOneKeeperOfABareMajorityUsesUpNoGenerations(t *testing.T) {
	c := relayChanger{relayQuorum: relayQuorum{roster: &pb.Roster{Keepers: make([]*pb.Keeper, 5)}}}
	for reserved, want := range map[uint64]uint64{7: 8, 7 + protocol.MaxRelays: 8 + protocol.MaxRelays, 999_998: 8 + protocol.MaxRelays} {
		var answers []relayAnswer
		for _, r := range []uint64{7, reserved, 7} {
			answers = append(answers, relayAnswer{OfferRelaysResponse: &pb.OfferRelaysResponse{Reserved: r}})
		}
		if first, _, err := c.freeGenerations(answers, nil); err != nil || first != want {
			t.Errorf("one reservation of %d gives generation %d, %v; want %d", reserved, first, err, want)
		}
	}
}
