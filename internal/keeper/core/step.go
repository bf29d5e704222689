package core

import (
	"fmt"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// MaxPause is the longest that Step asks to be left alone.
	MaxPause = 25 * time.Millisecond
	// tickGap paces ticks whose stamps fall just short of the time wanted.
	tickGap = 5 * time.Millisecond
	// shareGap paces a share that is still wanted after it was tried.
	shareGap = 500 * time.Millisecond
)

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
	if flushErr != nil {
		return pause, flushErr
	}
	if waiting {
		pause = min(pause, batchGap)
	}
	return pause, err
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
	if c.tick.begin([3]uint64{uint64(stamp)}, view.Now, tickGap) {
		c.outbox.add(nil, c.tick.end)
	}
	return tickGap
}

func (c *Core) queueShare(view View) (err error) {
	c.mu.RLock()
	share, roster := c.ledger.WantedShare(c.config.ID), c.ledger.Roster()
	c.mu.RUnlock()
	goal := [3]uint64{share.GetEpoch(), uint64(share.GetAttempt()), uint64(share.GetPurpose())}
	if share == nil || !c.share.begin(goal, view.Now, shareGap) {
		return nil
	}
	if share.Partial, err = c.config.Sign(roster, protocol.BeaconMessage(c.network, share)); err != nil {
		c.share.end(ledger.Result{})
		return fmt.Errorf("sign a share for epoch %d: %w", share.GetEpoch(), err)
	}
	c.outbox.add(&pb.Command{Kind: &pb.Command_Share{Share: share}}, c.share.end)
	return nil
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

// Run does the puzzle work, under no lock, and queues the ruling for the next Step.
func (j Job) Run() {
	c, task := j.core, j.task
	ruling := &pb.Command{Kind: &pb.Command_Ruling{Ruling: j.rerun.Run(c.config.ID)}}
	c.outbox.add(ruling, func(result ledger.Result) {
		c.tasks.finish(task, pb.ReasonOf(result.Err) != pb.Reason_REASON_UNAVAILABLE)
	})
}
