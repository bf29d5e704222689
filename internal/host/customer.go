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
func (t *term) rests(v *view) bool {
	return t.host.config.RestWhenLeased && protocol.Leased(v.standing.GetAccount().GetAbsence(), v.epoch.GetNumber())
}

// jobsTurnAt returns when a claimant that starts now must leave the machine to the job again.
func (t *term) jobsTurnAt() time.Time {
	return time.Now().Add(longestPauseInPhases * millis(t.params().GetWorkMs()))
}

func (c *claimant) isJobsTurn() bool {
	return c.host.config.Job != nil && !time.Now().Before(c.yieldsAt)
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

// mustSecurePace reports whether to raise the claim now, as an outage has moved the seal. The job's turn
// may come during another outage, and a raise that waits that out with no more work has a lower pace.
func (c *claimant) mustSecurePace(v *view, score uint64, now int64) bool {
	sealAt := v.epoch.GetSealAt()
	return c.host.config.Job != nil && now < sealAt && sealAt != c.securedSeal && c.inOvertime(v, paceNow(v, score), now)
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
