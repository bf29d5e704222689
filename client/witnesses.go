package client

import (
	"bytes"
	"context"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/support/retry"
	"kestrelgrid.example/assay/internal/support/wake"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Answers are confirmed by the keepers of the newest signed roster. That one may still wait for its new keeper,
// so if too few of its keepers answer, those of the roster in force are counted too.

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

// seekKeepersInForce sends those keepers, if it finds before ctx ends that the client's roster still waits for its new one.
func (c *Client) seekKeepersInForce(ctx context.Context) <-chan []*pb.Keeper {
	found := make(chan []*pb.Keeper, 1)
	go func() {
		for pauses := retry.Doubling(inForceAfter, longestPause); !c.fileOnly && wake.Sleep(ctx, pauses.NextBackOff(), nil); {
			if roster := c.unobserved().outgoingRoster(ctx); roster != nil {
				found <- WithRoster(c.Network(), roster).GetKeepers()
				return
			}
		}
	}()
	return found
}

// outgoingRoster returns the roster in force while the client's waits, or nil. Two keepers must show it, or else the only one that answers must prove it.
func (c *Client) outgoingRoster(ctx context.Context) *pb.Roster {
	asking, cancel := context.WithTimeout(ctx, loneWait)
	defer cancel()
	keepers := c.Keepers()
	answers := make(chan opinion[*pb.GetSettingsResponse], len(keepers))
	for _, k := range keepers {
		go func() {
			answer, _ := c.Via(k.GetId()).GetSettings(asking, new(pb.GetSettingsRequest)) // the agreement reports who fails
			answers <- opinion[*pb.GetSettingsResponse]{keeper: k.GetId(), answer: answer}
		}()
	}
	var heard []*pb.GetSettingsResponse
	var speaker uint64
	for range keepers {
		o := <-answers
		answer := o.answer
		if answer == nil {
			continue
		}
		seconds := func(other *pb.GetSettingsResponse) bool {
			return protocol.IsWaiting(other.GetNextRoster()) && proto.Equal(other.GetRoster(), answer.GetRoster())
		}
		if protocol.IsWaiting(answer.GetNextRoster()) && slices.ContainsFunc(heard, seconds) {
			return answer.GetRoster()
		}
		heard, speaker = append(heard, answer), o.keeper
	}
	if len(heard) != 1 || !protocol.IsWaiting(heard[0].GetNextRoster()) {
		return nil
	}
	outgoing, next := heard[0].GetRoster(), heard[0].GetNextRoster()
	if c.provesChange(outgoing, next) || c.Via(speaker).fetchFounders(ctx) && c.provesChange(outgoing, next) {
		return outgoing
	}
	return nil
}

// fetchFounders reports whether it has newly learnt them from the first epoch's export. The network file has the hash of its first checkpoint.
func (c *Client) fetchFounders(ctx context.Context) bool {
	if c.cluster.founders.Load() != nil {
		return false
	}
	for item, err := range c.ExportWithoutOpenings(ctx, 1) {
		if first := item.GetBefore(); err == nil && first != nil {
			isGenesis := bytes.Equal(protocol.CheckpointHash(first), c.Network().GetGenesisHash())
			if isGenesis {
				c.KnowFounders(first)
			}
			return isGenesis
		}
	}
	return false
}

// provesChange reports whether next is the client's roster, and adds its last keeper to one that has only keepers of the operator's choice.
func (c *Client) provesChange(outgoing, next *pb.Roster) bool {
	from, to := outgoing.GetKeepers(), next.GetKeepers()
	joining := protocol.KeepersNotIn(to, from)
	if next.GetGeneration() != c.cluster.knownGeneration() || protocol.CheckRoster(c.Network(), next) != nil ||
		protocol.CheckKeepers(from) != nil || protocol.CheckChange(from, to) != nil || len(joining) != 1 || joining[0] != to[len(to)-1] {
		return false
	}
	known := slices.Concat(to, c.Network().GetKeepers(), c.cluster.founders.Load().GetKeepers())
	isStranger := func(k *pb.Keeper) bool {
		return !slices.ContainsFunc(known, func(o *pb.Keeper) bool { return o.GetId() == k.GetId() && bytes.Equal(o.GetKey(), k.GetKey()) })
	}
	byLatestKey := func(r *pb.Roster) bool { return protocol.Extends(r.GetSuccessions(), c.Successions()) }
	return byLatestKey(next) && (!slices.ContainsFunc(from, isStranger) || byLatestKey(outgoing) && protocol.CheckRoster(c.Network(), outgoing) == nil)
}
