package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/wire/bulletins"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Hosts ask for the time once bulletins are late. Each round that waits on a full link takes a connection of its own, which fills it more.
func TestRoundsOfClocksDoNotPileUpOnAFullLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var waiting, asked atomic.Int32
		overFullLink := func(ctx context.Context, _ *pb.SignClockRequest) (*pb.SignClockResponse, error) {
			asked.Add(1)
			waiting.Add(1)
			defer waiting.Add(-1)
			<-ctx.Done()
			return nil, ctx.Err()
		}
		roster := &pb.Roster{Keepers: []*pb.Keeper{{Id: 1, Key: loneKeeper.Public()}}}
		board := &bulletins.Board{Network: loneKeeper.Network, Roster: func() *pb.Roster { return roster }}
		server := &Bulletins{Signers: &bulletins.Signers{Board: board, Own: 1, SignOwn: overFullLink}}
		var hosts sync.WaitGroup
		for range 100 {
			hosts.Go(func() {
				if _, err := server.ReadClocks(t.Context(), &pb.ReadClocksRequest{Nonce: make([]byte, bulletins.NonceSize)}); err == nil {
					t.Error("a host got the time, which no keeper has signed")
				}
			})
			time.Sleep(nonceGap + time.Millisecond)
		}
		if waiting.Load() > 2 {
			t.Errorf("%d requests wait for one keeper", waiting.Load())
		}
		hosts.Wait()
		if asked.Load() > 3 {
			t.Errorf("the hosts that waited shared no round, and the keeper was asked %d times", asked.Load())
		}
	})
}
