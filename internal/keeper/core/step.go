package core

import (
	"context"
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
	// tickGap paces ticks whose stamps fall just short of the time wanted.
	tickGap = 5 * time.Millisecond
	// tickOverlap paces ticks while earlier ones are on their way. Were each to wait for the
	// last, a round trip between distant keepers would leave a gap that reads as an outage.
	tickOverlap = 50 * time.Millisecond
	// maxTicksUnderWay cover a round trip of one second, past which nothing is logged.
	maxTicksUnderWay = int32(time.Second / tickOverlap)
	// shareGap paces a share that is still wanted after it was tried.
	shareGap = 500 * time.Millisecond
)

// ErrShareRejected means that this keeper's share reached the log damaged. Step sends it again.
var ErrShareRejected = errors.New("this keeper's share reached the log damaged, and is sent again")

// chore is a command of the keeper's own, of which one is under way at a time.
type chore struct {
	busy atomic.Bool
	// notBefore holds back another try for the same goal.
	notBefore time.Duration
	goal      [3]uint64
}

// begin reports whether the chore may start. If so, it is busy until end.
func (c *chore) begin(goal [3]uint64, now, gap time.Duration) bool {
	if goal == c.goal && now < c.notBefore || !c.busy.CompareAndSwap(false, true) {
		return false
	}
	c.goal, c.notBefore = goal, now+gap
	return true
}

func (c *chore) end(ledger.Result) { c.busy.Store(false) }

// ticks paces the leader's empty entries, which show that the record is up.
type ticks struct {
	underWay atomic.Int32
	// The last one began at lastAt, to reach the record time lastStamp.
	lastAt    time.Duration
	lastStamp int64
}

// begin reports whether a tick may start. If so, it is under way until end.
func (t *ticks) begin(stamp int64, now time.Duration) bool {
	underWay, gap := t.underWay.Load(), time.Duration(0)
	if underWay > 0 {
		gap = tickOverlap
	} else if stamp == t.lastStamp {
		gap = tickGap
	}
	if now < t.lastAt+gap || underWay >= maxTicksUnderWay {
		return false
	}
	t.lastAt, t.lastStamp = now, stamp
	t.underWay.Add(1)
	return true
}

func (t *ticks) end(ledger.Result) { t.underWay.Add(-1) }

// Step proposes all that is due: the leader's ticks, this keeper's shares,
// submitted commands and rulings, and batches that may have been lost. Call it
// after Apply, Submit, Job.Run or a change of leader, and at the latest when
// pause has passed. An error is no reason to halt: Step tries again later.
func (c *Core) Step(view View, propose func(data []byte) error) (pause time.Duration, err error) {
	pause = MaxPause
	if view.Ready() {
		pause = min(pause, c.queueTick(view))
		err = c.queueShare(view)
	}
	waiting, flushErr := c.outbox.flush(view, propose)
	if waiting {
		pause = min(pause, batchGap)
	}
	return pause, errors.Join(err, flushErr)
}

// queueTick returns how long the next tick can wait.
func (c *Core) queueTick(view View) time.Duration {
	c.mu.RLock()
	stamp, wanted := c.ledger.NextTick()
	c.mu.RUnlock()
	if !wanted || view.Leader != c.config.ID {
		return MaxPause
	}
	if stamp > view.Record {
		return time.Duration(min(stamp-view.Record, MaxPause.Milliseconds())) * time.Millisecond
	}
	if c.ticks.begin(stamp, view.Now) {
		c.outbox.add(nil, c.ticks.end)
	}
	return tickGap
}

// queueShare signs and queues the share that the ledger waits for. If the ledger
// has had that very share and did not keep it, it also returns ErrShareRejected.
func (c *Core) queueShare(view View) error {
	// This comes before the ledger is read, or a share that lands in between would seem to be wanted again.
	logged := c.loggedShare.Load()
	c.mu.RLock()
	wanted, roster := c.ledger.WantedShare(c.config.ID), c.ledger.Roster()
	c.mu.RUnlock()
	goal := [3]uint64{wanted.GetEpoch(), uint64(wanted.GetAttempt()), uint64(wanted.GetPurpose())}
	if wanted == nil || !c.share.begin(goal, view.Now, shareGap) {
		return nil
	}
	partial, err := c.config.Sign(roster, protocol.BeaconMessage(c.network, wanted))
	if err != nil {
		c.share.end(ledger.Result{})
		return fmt.Errorf("sign a share for epoch %d: %w", wanted.GetEpoch(), err)
	}
	share := proto.CloneOf(wanted)
	share.Partial = partial
	c.outbox.add(&pb.Command{Kind: &pb.Command_Share{Share: share}}, func(result ledger.Result) {
		if isLogged(result) {
			c.loggedShare.Store(wanted)
		}
		c.share.end(result)
	})
	if proto.Equal(wanted, logged) {
		return fmt.Errorf("epoch %d: %w", wanted.GetEpoch(), ErrShareRejected)
	}
	return nil
}

// isLogged reports whether a result comes from the ledger, and not from giving up on a command.
func isLogged(result ledger.Result) bool {
	return pb.ReasonOf(result.Err) != pb.Reason_REASON_UNAVAILABLE
}

// Job is a re-run that this keeper has taken on.
type Job struct {
	core  *Core
	task  queuedTask
	rerun ledger.Rerun
}

// NextJob returns the most urgent re-run that is this keeper's to make now.
// Jobs appear after Apply, and with time as other keepers leave theirs undone.
func (c *Core) NextJob(view View) (job Job, ok bool) {
	if !view.Ready() {
		return Job{}, false
	}
	for {
		task, ok := c.tasks.next(view, c.eligible)
		if !ok {
			return Job{}, false
		}
		if job, ok = c.prepare(task); ok {
			return job, true
		}
		c.tasks.finish(task, true)
	}
}

func (c *Core) eligible(task ledger.Task) []uint64 {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.ledger.Eligible(task)
}

// prepare copies what a task needs, unless the task has lapsed since it was chosen.
func (c *Core) prepare(task queuedTask) (Job, bool) {
	c.mu.RLock()
	defer c.mu.RUnlock()
	if len(c.ledger.Eligible(task.Task)) == 0 {
		return Job{}, false
	}
	return Job{core: c, task: task, rerun: c.ledger.Rerun(task.Task)}, true
}

// Needed reports whether the ledger still waits for the job's ruling.
func (j Job) Needed() bool { return len(j.core.eligible(j.task.Task)) > 0 }

// Run is RunContext for a job that is never given up.
func (j Job) Run() { j.RunContext(context.Background()) }

// RunContext does the puzzle work, under no lock, and queues the ruling for the
// next Step. If ctx ends first, it puts the task back and returns false.
func (j Job) RunContext(ctx context.Context) (ruled bool) {
	c, task := j.core, j.task
	ruling, err := j.rerun.RunContext(ctx, c.config.ID)
	if err != nil {
		c.tasks.finish(task, false)
		return false
	}
	c.outbox.add(&pb.Command{Kind: &pb.Command_Ruling{Ruling: ruling}}, func(result ledger.Result) {
		c.tasks.finish(task, isLogged(result))
	})
	return true
}
