package relay

import (
	"math"
	"testing"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestARelayTakesNoUnsignedRosterOrListFromItsFeed(t *testing.T) {
	n := ledgertest.New(t, ledgertest.Config{Weights: []uint64{1}})
	signed := n.Operator.Relays(&pb.RelayList{Generation: 2})
	forged := proto.CloneOf(signed)
	forged.Generation++
	s := &state{network: n.Network}
	for _, message := range []*pb.FollowResponse{
		{Roster: &pb.Roster{Generation: 1000, Keepers: n.Network.GetKeepers()[:1]}},
		{Roster: &pb.Roster{Generation: 1001}},
		{Relays: forged},
		{Relays: signed},
	} {
		var err error
		if s, err = s.after(message, false); err != nil {
			t.Fatal(err)
		}
	}
	if s.roster != nil || s.relays != signed {
		t.Errorf("it has the roster {%v} and the list {%v}", s.roster, s.relays)
	}
}

func TestASealInTheFeedReservesNoMemory(t *testing.T) {
	s, err := new(state).after(&pb.FollowResponse{Epoch: &pb.Epoch{Seal: &pb.Seal{Id: []byte{1}, Claims: math.MaxUint16}}}, false)
	if err != nil || cap(s.hosts) > 0 {
		t.Errorf("it has room for claims that have not come, or fails: %v", err)
	}
}
