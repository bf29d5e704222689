package serve

import "context"

// checkpointsBytes is what an export holds for each account: its entries in two decoded checkpoints.
const checkpointsBytes = 600

// AwaitRoomForCheckpoints waits until an export may decode checkpoints of so many accounts. Those that
// would never fit go one at a time. They take no room from other calls, which a slow reader could then keep out.
func AwaitRoomForCheckpoints(ctx context.Context, accounts int) (release func(), _ error) {
	c := callOf(ctx)
	if c == nil {
		return func() {}, nil
	}
	room, bytes := c.server.checkpoints, min(int64(accounts)*checkpointsBytes, c.server.part(checkpointsPart))
	if err := room.Acquire(ctx, bytes); err != nil {
		return nil, err
	}
	return func() { room.Release(bytes) }, nil
}
