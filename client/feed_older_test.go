package client

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Keepers of version 6 know no notices, so they sign the page without them.
func TestAFeedWithNoticesEndsOnlyIfNoMajorityCanSignIt(t *testing.T) {
	for name, c := range map[string]struct {
		older int
		want  pb.Reason
	}{
		"all are older":                      {5, pb.Reason_REASON_OUTDATED},
		"three are, and the rest is down":    {3, pb.Reason_REASON_OUTDATED},
		"two are, and the rest is back late": {2, pb.Reason_REASON_UNSPECIFIED},
	} {
		t.Run(name+" "+onlyConnect, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				reader, mocks, f := startFeed(t)
				var isBack atomic.Bool
				defer time.AfterFunc(time.Minute, func() { isBack.Store(true) }).Stop()
				for i, m := range mocks {
					m.feed = func(_ context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
						switch {
						case i < c.older:
							return f.page(&pb.FeedPlace{Epoch: r.GetFrom().GetEpoch(), Index: r.GetFrom().GetIndex()}, itemsAnEpoch), nil
						case isBack.Load():
							return f.page(r.GetFrom(), itemsAnEpoch), nil
						}
						return nil, refuse(&pb.Refusal{Reason: pb.Reason_REASON_UNAVAILABLE})
					}
				}
				ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
				defer cancel()
				for _, err := range reader.FeedFrom(ctx, 1, 1) {
					if pb.ReasonOf(err) != c.want || ctx.Err() != nil {
						t.Errorf("the feed gives %v", err)
					}
				}
			})
		})
	}
}
