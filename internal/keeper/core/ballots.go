package core

import (
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
)

const (
	// Over thin links, the ballots under way are at most those that were logged in this windowSpan and the last, or leastWindowBytes.
	windowSpan       = time.Second
	leastWindowBytes = 64 << 10
	// mostWindowBytes is more than all the posts that a keeper takes at once.
	mostWindowBytes = 64 << 20
)

// ballots holds submitted ballots back while the links between keepers are thin. What waits in a lane cannot be
// called back, would be given up there and sent again, and holds up all behind it. Other links never come here.
type ballots struct {
	// paced is set from when the links are thin until they are not, and none waits.
	paced atomic.Bool
	// underWayBytes have had their turn. loggedBytes have been logged since spanStart.
	underWayBytes, loggedBytes atomic.Int64
	// These two belong to Step. earnedBytes is the part of the window that comes from the last span.
	spanStart   time.Duration
	earnedBytes int64

	waitingPosts
}

// window returns how many bytes may be under way. Once the links are no longer thin it doubles in each span, however slow the log is.
func (all *ballots) window(now Moment) int64 {
	if now.Now-all.spanStart >= windowSpan {
		earned := all.loggedBytes.Swap(0)
		if !now.ThinLinks && all.paced.Load() {
			earned = max(earned, 2*min(all.earnedBytes, mostWindowBytes), 2*leastWindowBytes)
		}
		all.spanStart, all.earnedBytes = now.Now, earned
	}
	return max(all.earnedBytes+all.loggedBytes.Load(), leastWindowBytes)
}

// admitBallots proposes those for which there is room. It waits until half of the window is free, so that they share batches.
func (c *Core) admitBallots(now Moment) {
	all := &c.ballots
	if now.ThinLinks {
		all.paced.Store(true)
	}
	window := all.window(now)
	if all.underWayBytes.Load() > window/2 {
		return
	}
	for all.underWayBytes.Load() < window {
		p, found := all.takeOldest()
		if !found {
			all.paced.Store(now.ThinLinks)
			return
		}
		c.proposeBallot(p)
	}
}

// proposeBallot answers it instead, if the log has got it from another keeper meanwhile.
func (c *Core) proposeBallot(p post) {
	all, command := &c.ballots, p.command.Command()
	if result := c.View().Preview(command); !result.NeedsEntry() && result.Receipt.GetIndex() != 0 {
		p.done(result)
		return
	}
	size := int64(proto.Size(command))
	all.underWayBytes.Add(size)
	c.outbox.add(command, func(result ledger.Result) {
		all.underWayBytes.Add(-size)
		if isLogged(result) {
			all.loggedBytes.Add(size)
		}
		p.done(result)
	})
}
