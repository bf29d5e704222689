package client

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Keepers of version 6 know no notices, so they sign the page without them.
func TestKnownIssueAFeedWithNoticesHangsBesideKeepersOfVersion6(t *testing.T) {
	t.Run(onlyConnect, func(t *testing.T) {
		synctest.Test(t, func(t *testing.T) {
			c, mocks, f := startFeed(t)
			for _, m := range mocks {
				m.feed = func(_ context.Context, r *pb.GetFeedRequest) (*pb.GetFeedResponse, error) {
					return f.page(&pb.FeedPlace{Epoch: r.GetFrom().GetEpoch(), Index: r.GetFrom().GetIndex()}, itemsAnEpoch), nil
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if _, err := c.GetFeed(ctx, &pb.GetFeedRequest{From: &pb.FeedPlace{Epoch: 1}}); err != nil {
				t.Fatal(err)
			}
			var ended error
			for _, ended = range c.FeedFrom(ctx, 1, 1) {
				break
			}
			knownbug.Want(t, ctx.Err() == nil, "after a minute it has given no item and no error of its own: %v", ended)
		})
	})
}
