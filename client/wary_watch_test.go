package client

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestKnownIssueAKeeperLowersAWaryWatchsTimesAndCounts(t *testing.T) {
	virtual(t, func(t *testing.T) {
		says := func(now int64, claims uint32) func(*pb.AsOf) proto.Message {
			return func(*pb.AsOf) proto.Message {
				return &pb.WatchResponse{Now: now, Epoch: &pb.Epoch{Number: 1, Counts: &pb.Counts{Claims: claims}}}
			}
		}
		truth := says(5000, 70)
		c, liar, sound := liarFirst(t)
		liar.reads(says(1000, 3))
		for _, m := range sound {
			m.reads(truth)
		}
		watch := func() *pb.WatchResponse {
			return must[*pb.WatchResponse](t)(c.Wary().Watch(t.Context(), new(pb.WatchRequest)))
		}
		if got := watch(); !proto.Equal(got, truth(nil)) {
			t.Fatalf("with all keepers near, the client has {%v}", got)
		}
		for _, m := range sound[1:] {
			m.delay.Store(int64(time.Second))
		}
		got := watch()
		knownbug.Want(t, proto.Equal(got, truth(nil)), "with three keepers slow, the client has {%v}", got)
	})
}
