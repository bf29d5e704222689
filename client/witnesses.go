package client

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// inForceAfter is how long an agreement goes on before the client asks which roster is in force.
const inForceAfter = 500 * time.Millisecond

// OfTheFile returns a client whose answers are confirmed only by the network file's keepers, whatever roster it is shown.
// It is for a time when a thief may have the operator's key, and could sign a roster of its own.
func (c *Client) OfTheFile() *Client {
	of := *c
	of.fileOnly = true
	return &of
}

// KnowFounders tells the client the keepers of the genesis. No signature shows that roster, and the network file drops a keeper while it still counts.
func (c *Client) KnowFounders(genesis *pb.Checkpoint) { c.cluster.founders.Store(genesis.GetRoster()) }

// witnesses returns the keepers that confirm answers.
func (c *Client) witnesses() []*pb.Keeper {
	if c.fileOnly {
		return c.Network().GetKeepers()
	}
	return c.Keepers()
}

func (c *Client) explainWitnesses(tooFew error) error {
	if !c.fileOnly {
		return tooFew
	}
	return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "no keeper of the network file gives a confirmed answer; if you have replaced them, use the file of that change: %v", tooFew)
}

func (c *Client) witness(k *pb.Keeper) *Client {
	if c.fileOnly {
		return c.At(k.GetId())
	}
	return c.Via(k.GetId())
}

// AtLeaver is At for a keeper that the client's roster lacks. Its connection ends with ctx.
func (c *Client) AtLeaver(ctx context.Context, k *pb.Keeper) *Client {
	return c.atOwnEndpoint(ctx, k, false)
}

func (c *Client) atOwnEndpoint(ctx context.Context, k *pb.Keeper, carrier bool) *Client {
	at := c.At(k.GetId())
	at.pinned = c.cluster.newEndpoint(target{id: k.GetId(), address: k.GetAddress(), key: k.GetKey(), carrier: carrier})
	context.AfterFunc(ctx, at.pinned.hangUp)
	return at
}

// seekRosterInForce asks the keepers for their roster, now and then until ctx ends. The network file's may be old, or wait for its new keeper.
// A client with streams gets it with its news.
func (c *Client) seekRosterInForce(ctx context.Context) {
	if c.fileOnly || c.route.streamed.Load() {
		return
	}
	for pauses := retry.Doubling(inForceAfter, longestPause); wake.Sleep(ctx, pauses.NextBackOff(), nil); {
		report(ctx, c.Keepers(), loneWait, c.unobserved().Via)
	}
}
