package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// No keeper signs an export. Its checkpoints can be confirmed, and what it lacks or gets wrong can be sought at another server.

// ErrNoCheckpointHash means that keepers of an earlier release cannot confirm a checkpoint before the next epoch's work begins.
var ErrNoCheckpointHash = errors.New("the keepers give no hash of this checkpoint yet")

// CheckCheckpoint fails unless keepers confirm that an epoch began with a checkpoint.
func (c *Client) CheckCheckpoint(ctx context.Context, epoch uint64, checkpoint *pb.Checkpoint) error {
	hash, err := c.checkpointHash(ctx, epoch)
	switch {
	case err != nil:
		return err
	case len(hash) == 0:
		return ErrNoCheckpointHash
	case !bytes.Equal(hash, protocol.CheckpointHash(checkpoint)):
		return fmt.Errorf("a keeper or relay sent other accounts than epoch %d began with; try again, or from beside the keepers", epoch)
	}
	return nil
}

func (c *Client) checkpointHash(ctx context.Context, epoch uint64) ([]byte, error) {
	for {
		found, err := c.GetEpoch(ctx, &pb.GetEpochRequest{Epoch: epoch})
		if e := found.GetEpoch(); err != nil || e.GetSeal() != nil || e.GetPhase() == pb.Phase_PHASE_SETTLED {
			return e.GetSeal().GetCheckpointHash(), err
		}
		now, err := c.Watch(ctx, &pb.WatchRequest{WithCheckpointHash: true})
		if err != nil || now.GetEpoch().GetNumber() == epoch && now.GetEpoch().GetSeal() == nil {
			return now.GetCheckpointHash(), err
		}
		sleep(ctx, firstRound) // the epoch has moved on, or those keepers are a moment behind
	}
}

// EachServer yields, for each relay or else each keeper, a client whose exports come from that one alone. Its own server is the first.
func (c *Client) EachServer() iter.Seq[*Client] {
	return func(yield func(*Client) bool) {
		for _, e := range c.choices(true) {
			if !yield(c.pinnedTo(e)) {
				return
			}
		}
	}
}
