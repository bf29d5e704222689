package client

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// The standbys answer probes, and polls one at a time and too slowly, like servers at which the client's address is over its share.
func TestPollsDoNotPileUpAtAStandbyThatIsBehind(t *testing.T) {
	testmode.Full(t)
	virtual(t, func(t *testing.T) {
		const wait, slowAnswer, polls = 2 * time.Second, 3 * time.Second, 100
		network, mocks := startRelays(t, 3)
		var slow atomic.Bool
		var held, asked [3]atomic.Int32
		for i, m := range mocks {
			turn := make(chan struct{}, 1)
			m.onWatch = func(ctx context.Context) *pb.WatchResponse {
				asked[i].Add(1)
				held[i].Add(1)
				defer held[i].Add(-1)
				sleep(ctx, wait)
				if i > 0 && slow.Load() {
					turn <- struct{}{}
					sleep(ctx, slowAnswer)
					<-turn
				}
				return &pb.WatchResponse{Epoch: &pb.Epoch{Revision: 1, Counts: &pb.Counts{Claims: 25}}}
			}
		}
		c, _ := newClient(t, network, mocks, Options{})
		poll := func() {
			must[*pb.WatchResponse](t)(c.Watch(Urgently(t.Context()), &pb.WatchRequest{AfterRevision: 1, WaitMs: wait.Milliseconds()}))
		}
		slow.Store(true)
		for range polls {
			poll()
			if most := max(held[1].Load(), held[2].Load()); most > 2 {
				t.Fatalf("a standby holds %d polls", most)
			}
		}
		if share := asked[1].Load(); share > polls/4 {
			t.Errorf("a standby that is behind got %d of %d polls", share, polls)
		}
		slow.Store(false)
		for range polls / 4 {
			poll()
		}
		before := asked[1].Load()
		for range polls {
			poll()
		}
		if again := asked[1].Load() - before; again < polls-1 {
			t.Errorf("once it has caught up, it gets %d of %d polls", again, polls)
		}
	})
}
