package client

import (
	"context"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A client that reaches too few keepers has one of them carry its questions to the others, as a relay would.
// Each answer is signed by the keeper that gives it, so the carrier can only withhold it.

// isShort reports whether so many of some keepers have failed that the rest are too few to agree.
func (t *tally[T]) isShort(keepers []*pb.Keeper) bool {
	hasFailed := func(k *pb.Keeper) bool { return len(t.heard[k.GetId()]) > 0 && !t.hasSpoken(k) }
	return len(slices.DeleteFunc(slices.Clone(keepers), hasFailed)) < t.needed(len(keepers))
}

func (t *tally[T]) hasSpoken(k *pb.Keeper) bool {
	return slices.ContainsFunc(t.heard[k.GetId()], opinion[T].counts)
}

// askThroughCarrier begins, once, to ask the keepers that have not spoken through one that has.
func (t *tally[T]) askThroughCarrier(ctx context.Context, keepers []*pb.Keeper) {
	c, at := t.client, slices.IndexFunc(keepers, t.hasSpoken)
	if t.hasCarrier || at < 0 || c.fileOnly || c.cluster.members.Load().relayed() {
		return
	}
	t.hasCarrier = true
	carrier := c.atOwnEndpoint(ctx, keepers[at], true)
	for _, k := range slices.DeleteFunc(slices.Clone(keepers), t.hasSpoken) {
		carried := *carrier
		carried.named = k.GetId()
		t.keepAsking(ctx, func() *Client { return &carried })
	}
}

// askForWitnesses has each keeper that has spoken fetch another's answer. That one need only follow the log, and need not serve.
func (t *tally[T]) askForWitnesses(ctx context.Context, keepers []*pb.Keeper) {
	for _, k := range keepers {
		if t.witnessed && t.wantsWitness && t.hasSpoken(k) && !t.fetching[k.GetId()] {
			t.fetching[k.GetId()] = true
			fetcher := t.client.Via(k.GetId())
			fetcher.fetchesWitness = true
			t.keepAsking(ctx, func() *Client { return fetcher })
			if t.named == nil { // its own answer must be of the same moment
				t.keepAsking(ctx, func() *Client { return t.client.Via(k.GetId()) })
			}
		}
	}
}

// isCarried reports whether one keeper is to carry the client's questions to another.
func (c *Client) isCarried() bool { return c.fetchesWitness || c.pinned != nil && c.pinned.carrier }
