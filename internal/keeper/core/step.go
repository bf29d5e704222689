package core

import (
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// MaxPause is the longest that Step asks to be left alone.
	MaxPause = 25 * time.Millisecond
	// A round of the log costs the keepers as much as twenty posts, in signatures, messages and syncs, and one of proofs a third of that.
	// So posts wait for others, for one part in gapParts of the time since the seed or to the next deadline. See journal/cost-of-a-round.md.
	gapParts                       = 16
	leastRoundGap, longestRoundGap = 20 * time.Millisecond, 80 * time.Millisecond
	// shareGap paces a share that is still wanted after it was tried.
	shareGap = 500 * time.Millisecond
)

// ErrShareRejected means that this keeper's share reached the log damaged. Step sends it again.
var ErrShareRejected = errors.New("this keeper's share reached the log damaged, and is sent again")

// Step sends proofs to other keepers, and proposes all that is due: the leader's
// ticks, this keeper's shares and heartbeats, submitted commands and rulings, and batches that may
// have been lost. Call it after Apply, Submit, a ruling, a change of leader or the
// proof store's Wake, and at the latest when pause has passed. An error is no reason
// to halt: Step tries again later.
func (c *Core) Step(now Moment, propose func(data []byte) error) (pause time.Duration, err error) {
	c.outbox.rules = c.View().Rules()
	c.pulse.overload.overRation.Store(now.OverRation)
	c.admitBallots(now)
	gap := roundGap(now, c.View())
	pause = min(MaxPause, c.stepProofs(now, c.View(), gap))
	if now.Ready() {
		tickPause, tickErr := c.tick(now, c.View(), propose)
		pause, err = min(pause, tickPause), errors.Join(tickErr, c.queueShare(now))
		c.queueJoin(now)
		c.queueReadiness(now)
	}
	pause = min(pause, c.beat(now, c.View()))
	flushPause, flushErr := c.outbox.flush(now, gap, propose)
	return min(pause, flushPause), errors.Join(err, flushErr)
}

// roundGap returns the time between two rounds of proofs, and of batches, while many hosts post.
func roundGap(now Moment, view *ledger.View) time.Duration {
	unhurriedMs := view.NextDue(now.Record) - now.Record
	if view.Phase() >= pb.Phase_PHASE_VALIDATION {
		unhurriedMs = min(unhurriedMs, now.Record-view.Summary().GetSeedAt())
	}
	return min(max(millis(unhurriedMs)/gapParts, leastRoundGap), longestRoundGap)
}

// sharing is the state of this keeper's share, of which one is under way at a time.
type sharing struct {
	busy atomic.Bool
	// notBefore holds back another try at the share that was tried last.
	tried     *pb.Share
	notBefore time.Duration
	// logged is the last share that was applied. Like tried, it lacks its signature.
	logged atomic.Pointer[pb.Share]
}

// queueShare signs and queues the share that the ledger waits for. If the ledger
// has had that very share and did not keep it, it also returns ErrShareRejected.
func (c *Core) queueShare(now Moment) error {
	s := &c.sharing
	// This comes before the ledger is read, or a share that lands in between would seem to be wanted again.
	if s.busy.Load() {
		return nil
	}
	view := c.View()
	wanted := view.WantedShare(c.config.ID)
	if wanted == nil || now.Now < s.notBefore && proto.Equal(wanted, s.tried) {
		return nil
	}
	if wanted.GetPurpose() == pb.Purpose_PURPOSE_CHALLENGE {
		if !c.hasTimedLog(now.Now) {
			return nil
		}
		if wait := c.pulse.untilHostsListen(now, view); wait > 0 && !proto.Equal(wanted, s.tried) {
			s.tried, s.notBefore = wanted, now.Now+wait
			return nil
		}
	}
	s.tried, s.notBefore = wanted, now.Now+shareGap
	partial, err := c.config.Sign(view.Roster(), protocol.BeaconMessage(c.network, wanted))
	if err != nil {
		return fmt.Errorf("sign a share for epoch %d: %w", wanted.GetEpoch(), err)
	}
	share := proto.CloneOf(wanted)
	share.Partial = partial
	s.busy.Store(true)
	c.outbox.add(&pb.Command{Kind: &pb.Command_Share{Share: share}}, func(result ledger.Result) {
		if isLogged(result) {
			s.logged.Store(wanted)
		}
		s.busy.Store(false)
	})
	if proto.Equal(wanted, s.logged.Load()) {
		return fmt.Errorf("epoch %d: %w", wanted.GetEpoch(), ErrShareRejected)
	}
	return nil
}

// isLogged reports whether a result comes from the ledger, and not from giving up on a command.
func isLogged(result ledger.Result) bool {
	return pb.ReasonOf(result.Err) != pb.Reason_REASON_UNAVAILABLE
}
