package client

import (
	"context"
	"math"
	"slices"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// currentFor is how long the epoch, the roster and the list of relays count as current once they were asked for. Polls are shorter.
const currentFor = 30 * time.Second

// Followed returns the signed roster and list of relays that the client follows, and a channel that is closed when either changes.
// A program that stores them, and gives them to [Client.Follow] at its next start, needs no new network file.
func (c *Client) Followed() (*pb.Followed, <-chan struct{}) {
	changed := c.cluster.onChange.Wait()
	now := c.cluster.members.Load()
	return &pb.Followed{Roster: now.signedRoster, Relays: now.relays, FormerRelays: slices.Clone(now.formerRelays)}, changed
}

// Follow takes up a roster and a list of relays that [Client.Followed] has given, each if it is later than the client's and signed.
// Give it only what your own program has stored. What a server shows goes to [Client.Learn].
func (c *Client) Follow(followed *pb.Followed) {
	c.cluster.followAll(followed)
	c.cluster.resumeUncertified(followed.GetRoster())
	c.cluster.addFormerRelays(followed.GetFormerRelays())
}

// resumeUncertified takes a roster that an earlier release has stored as if the network file listed it. It may have the only addresses that answer.
func (c *cluster) resumeUncertified(stored *pb.Roster) {
	if stored.GetInForce() != nil || protocol.CheckOrderedRoster(c.network, stored) != nil {
		return
	}
	c.followRoster(stored, func(held *pb.Roster) bool {
		return protocol.LaterRoster(stored, held) && protocol.Extends(stored.GetSuccessions(), held.GetSuccessions())
	})
}

// addFormerRelays needs no signature, since nothing is taken from those addresses but what the operator has signed.
func (c *cluster) addFormerRelays(addresses []string) {
	c.changing.Lock()
	defer c.changing.Unlock()
	next := *c.members.Load()
	if len(addresses) > 0 && !c.direct && !next.relayed() {
		next.formerRelays = slices.Compact(slices.Sorted(slices.Values(slices.Concat(next.formerRelays, addresses))))
		c.members.Store(&next)
	}
}

// KeepUp holds a poll open until ctx ends, so that a program which may be idle for long still hears of each roster and list of relays.
func (c *Client) KeepUp(ctx context.Context) {
	request := &pb.WatchRequest{WaitMs: (currentFor - silenceLimit).Milliseconds(), KnownGeneration: math.MaxUint64}
	for ctx.Err() == nil {
		watched, err := c.watching(request)(ctx, c) // nothing is taken from it but what the operator has signed
		request.AfterRevision = watched.GetEpoch().GetRevision()
		if request.GetAfterRevision() == 0 {
			_ = Pause(ctx, longestPause, err) // the loop notices the end of ctx
		}
	}
}

// keepUpBeside runs KeepUp for a keeper's stream, which carries no roster. The caller's observer is not told of the polls.
func (c *Client) keepUpBeside(ctx context.Context) {
	if c.only == 0 {
		go c.unobserved().KeepUp(ctx)
	}
}

// followAll takes first what the earlier key has signed, since nothing of that key's is taken once a later one is known.
func (c *cluster) followAll(followed *pb.Followed) {
	if len(followed.GetRelays().GetSuccessions()) <= len(followed.GetRoster().GetSuccessions()) {
		c.learnRelays(followed.GetRelays())
	}
	c.learn(followed.GetRoster())
	c.learnRelays(followed.GetRelays())
}

// catchUp asks a keeper for any later roster or list of relays, if no Watch has done so lately.
// A relay adds them to every answer, and a keeper only to that of Watch.
func (c *cluster) catchUp(e *endpoint) {
	last := c.watchedAt.Load()
	if e.relay || c.direct || time.Since(*last) < currentFor || !e.connected() || !c.watchedAt.CompareAndSwap(last, new(time.Now())) {
		return
	}
	e.use()
	go func() {
		defer e.release()
		ctx, cancel := context.WithTimeout(context.Background(), silenceLimit)
		defer cancel()
		request := &pb.WatchRequest{KnownGeneration: c.knownGeneration(), KnownRelays: c.members.Load().relays.GetGeneration()}
		if watched, err := callPlainly.Watch(e.bind(ctx), request); err == nil {
			c.followAll(&pb.Followed{Roster: watched.GetRoster(), Relays: watched.GetRelays()})
		}
	}()
}
