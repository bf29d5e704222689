package host

import (
	"context"
	"time"

	"kestrelgrid.example/assay/internal/support/wake"
	"kestrelgrid.example/assay/protocol"
)

const (
	// Work waits for the job to be paused for at most this part of the work phase.
	pausingDivisor = 20
	// An outage can keep the seal away for any time. The job gets the machine back after this many work phases.
	longestPauseInPhases = 2
)

// Job is a customer's work on the same machine. *hooks.Hooks implements it.
type Job interface {
	// Pause keeps it paused until ctx ends. The channel yields once the pause has begun.
	Pause(ctx context.Context) <-chan struct{}
	// Failing reports whether it could not be resumed.
	Failing() bool
}

// rests reports whether the host leaves an epoch to the customer who has leased it.
func (t *epochRun) rests(v *view) bool {
	return t.host.config.RestWhenLeased && protocol.Leased(v.standing.GetAccount().GetAbsence(), v.epoch.GetNumber())
}

// longestPause is how long after its start a claimant must leave the machine to the job again.
func (t *epochRun) longestPause() time.Duration {
	return longestPauseInPhases * millis(t.params().GetWorkMs())
}

// isJobsTurn also holds while the work rests only on a saved challenge that is older than the longest pause.
// That goes by the machine's date, so a keeper's word that the challenge still stands overrules it.
func (c *claimant) isJobsTurn() bool {
	v := c.host.view.Load()
	isStale := v.recalled && time.Since(v.clock.readAt) >= c.longestPause()
	return c.host.config.Job != nil && (isStale || !time.Now().Before(c.yieldsAt))
}

// endByJobsTurn aims the work at the job's turn if that is nearer than the seal, and returns the next step's length.
// The last claim's pace counts all the time until it is logged, so no request or step may run past that turn.
func (c *claimant) endByJobsTurn(length time.Duration) time.Duration {
	left := time.Until(c.yieldsAt)
	if c.host.config.Job == nil {
		return length
	}
	if left < time.Until(c.work.endsAt).Abs() {
		c.work.endsAt = c.yieldsAt
	}
	return min(length, left)
}

// securing is how far a claimant has come with the raises that follow an outage. The job's turn may come during
// another outage, and a raise that waits that out with no more work has a lower pace. So the first raise is made
// at once. It lacks a runner's requests that are under way, so a second follows when those are answered.
type securing struct {
	// sealAt is the seal_at for which the first was made.
	sealAt int64
	// units is what the second waits for, or 0. They should be there by dueAt.
	units uint64
	dueAt time.Time
}

// mustSecurePace reports whether one of those raises is due.
func (c *claimant) mustSecurePace(v *view, score uint64, now int64) bool {
	sealAt := v.epoch.GetSealAt()
	due := sealAt != c.secured.sealAt || c.hasAwaitedUnits()
	return c.host.config.Job != nil && now < sealAt && due && c.inOvertime(v, paceNow(v, score), now)
}

func (c *claimant) hasAwaitedUnits() bool {
	return c.secured.units > 0 && c.outputs.units() >= c.secured.units
}

// noteSecured moves on from a raise that has been made, or would have gained nothing.
func (c *claimant) noteSecured(v *view, now int64) {
	sealAt := v.epoch.GetSealAt()
	switch {
	case c.host.config.Job == nil || now >= sealAt || now <= v.epoch.GetWorkAt()+c.params().GetWorkMs():
		c.secured.units = 0
	case sealAt != c.secured.sealAt:
		c.secured = securing{sealAt: sealAt}
		c.secured.units, c.secured.dueAt = c.work.underWay()
	case c.hasAwaitedUnits():
		c.secured.units = 0
	}
}

// endBySecondRaise has the step end as soon as that raise can be made, and other copies' requests by then.
func (c *claimant) endBySecondRaise() {
	c.work.awaited = c.secured.units
	if c.secured.units > 0 && c.secured.dueAt.Before(c.work.endsAt) {
		c.work.endsAt = c.secured.dueAt
	}
}

// pauseJob takes the machine for the work, unless it has it already.
func (c *claimant) pauseJob(working context.Context) {
	job := c.host.config.Job
	if job == nil || c.endPause != nil || c.isJobsTurn() || working.Err() != nil {
		return
	}
	paused, end := context.WithDeadline(working, c.yieldsAt)
	c.endPause = end
	wake.Sleep(paused, millis(c.params().GetWorkMs())/pausingDivisor, job.Pause(paused))
}

func (c *claimant) resumeJob() {
	if c.endPause != nil {
		c.endPause()
		c.endPause = nil
	}
}
