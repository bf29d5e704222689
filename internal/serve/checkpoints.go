package serve

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/internal/support/wake"
)

// checkpointsBytes is what an export holds for each row: its entries in two decoded checkpoints.
const checkpointsBytes = 600

// checkpointsRoom is the room for exports' checkpoints, in bytes.
type checkpointsRoom struct {
	*semaphore.Weighted
	waiting atomic.Int64
}

// AwaitRoomForCheckpoints waits until an export may decode checkpoints of so many rows. Those that would never
// fit go one at a time. They take no room from other calls, which a slow reader could then keep out.
// Until release, the export is ended if its reader stalls while another waits.
func AwaitRoomForCheckpoints(ctx context.Context, rows uint64) (release func(), _ error) {
	c := callOf(ctx)
	if c == nil {
		return func() {}, nil
	}
	room, bytes := &c.server.checkpoints, min(int64(rows)*checkpointsBytes, c.server.part(checkpointsPart))
	room.waiting.Add(1)
	err := room.Acquire(ctx, bytes)
	room.waiting.Add(-1)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	var watch sync.WaitGroup
	watch.Go(func() {
		for wake.Sleep(ctx, evictionInterval, nil) {
			if room.waiting.Load() > 0 && c.hold.Stalled() {
				c.endStalledAnswer()
			}
		}
	})
	return func() {
		cancel()
		watch.Wait()
		room.Release(bytes)
	}, nil
}

// endStalledAnswer ends only the stream if it can, since the connection may be a relay's or a proxy's, with others' calls.
// But net/http ends a stream of HTTP/2 only once it has written the reset, which a stalled socket prevents.
func (c *call) endStalledAnswer() {
	if c.connection.writing.Stalled() {
		c.connection.hangUp()
		return
	}
	_ = c.response.SetWriteDeadline(time.Now()) // it fails only once the stream has ended
}
