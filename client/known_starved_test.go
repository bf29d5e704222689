package client

import (
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/knownbug"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The keeper learns of the challenge in one burst and passes it on in the next. Both polls end within their wait, so neither is late.
func TestKnownIssueStarvedKeeperHoldsAChallenge(t *testing.T) {
	const work = 5 * time.Second
	virtual(t, func(t *testing.T) {
		network, mocks := startMocks(t, 5)
		c, preferred := newClient(t, network, mocks, Options{})
		settle(t, c)
		preferred[0].delay.Store(int64(1800 * time.Millisecond))
		start := time.Now()
		for range 2 {
			must[*pb.WatchResponse](t)(c.Watch(t.Context(), &pb.WatchRequest{WaitMs: 2000}))
		}
		must[any](t)(nil, claim(t, c))
		took := time.Since(start)
		knownbug.Want(t, took < work, "beside four idle keepers, the claim was taken %v after the challenge", took)
	})
}
