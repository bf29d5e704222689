package client

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOneFaultyKeeperSwallowsNoCancellation(t *testing.T) {
	virtual(t, func(t *testing.T) {
		c, _, sound := liarFirst(t)
		for _, m := range sound {
			m.books.conflicts = true
		}
		_, err := c.PostOrder(t.Context(), &pb.PostOrderRequest{Order: &pb.Order{Upgrade: &pb.Upgrade{Version: 5, Epoch: 2}}})
		if pb.ReasonOf(err) != pb.Reason_REASON_CONFLICT {
			t.Errorf("only one keeper took the order, and the client has %v", err)
		}
	})
}

func TestOneFaultyKeeperInventsNoReadinessAndNoLaterDate(t *testing.T) {
	settings := func(index, weight uint64, keepers ...uint64) *pb.GetSettingsResponse {
		return &pb.GetSettingsResponse{Index: index, ReadyKeepers: keepers, Epoch: &pb.Epoch{Number: 2, ReadyWeight: weight, Seal: new(pb.Seal)}}
	}
	virtual(t, func(t *testing.T) {
		for _, lie := range []*pb.GetSettingsResponse{settings(7, 100, 1), settings(7, 10, 1, 2), settings(900, 10, 1)} {
			c, liar, sound := liarFirst(t)
			for i, m := range sound {
				m.books.settings = settings(7, 10, 1)
				m.delay.Store(int64(i) * 2e6)
			}
			liar.books.settings = lie
			liar.delay.Store(1e6)
			got, err := c.ConfirmReadiness(t.Context())
			if err != nil || got.GetIndex() != 7 || got.Sealed.GetReadyWeight() != 10 || len(got.GetReadyKeepers()) != 1 {
				t.Errorf("one keeper says %v, and the client has %v (%v)", lie, got, err)
			}
		}
	})
}

func TestAHeavyClassHidesNoOtherThatIsNotReady(t *testing.T) {
	sealed := &pb.Epoch{
		Classes: []*pb.ClassEpoch{{Name: "gpu", ReadyWeight: 1e9}, {Name: "phone", ReadyWeight: 10}, {Name: "trial"}},
		Seal:    &pb.Seal{Classes: []*pb.SealedClass{{Name: "gpu", TotalWeight: 1e9}, {Name: "phone", TotalWeight: 100}, {Name: "trial"}}},
	}
	if got := (Readiness{Sealed: sealed}).LeastReady(); got != (ClassReadiness{"phone", 10, 100}) {
		t.Errorf("the least ready is %v", got)
	}
}
