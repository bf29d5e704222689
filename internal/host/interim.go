package host

import (
	"context"
	"math"
	"time"
)

// No keeper sees a stall of the relays, or of a host's link, so that moves no seal. If it lasts past the seal, the host keeps
// only what it had sent before. Interim notes between its second post and its safe one leave it at most twice as far back as
// the stall began. They reach the log only if the safe post does not. journal/interim-notes.md has the reasons.

// interimAfter returns the time of the first interim note after some time, if there is one. Their margins before the
// usual seal fall evenly from the second post's to the safe one's, each to no less than half of the last.
func (p postPlan) interimAfter(after int64) (at int64, found bool) {
	if !p.notes {
		return 0, false
	}
	const wholePercent = 100
	usualSealAt := p.earlyAt(wholePercent)
	safeMs, _ := p.margins()
	fall := float64(usualSealAt-p.earlyAt(secondPostPercent)) / float64(max(safeMs, 1))
	steps := math.Ceil(math.Log2(fall))
	for step := steps - 1; step > 0; step-- {
		at := usualSealAt - int64(float64(safeMs)*math.Pow(fall, step/steps))
		if at > after {
			return at, true
		}
	}
	return 0, false
}

// sendInterimNote sends one if it is due, and returns how long the next can wait.
func (c *claimant) sendInterimNote(ctx context.Context, v *view, score uint64, now int64) (wait time.Duration) {
	plan := c.postPlan(v)
	at, found := plan.interimAfter(max(c.interimAt, c.postedAt))
	if found && at <= now {
		c.interimAt = now
		if score > max(c.sent, c.score.Load()) && !v.recalled && !c.lowersPace(v, score) {
			c.save()
			c.sendNote(ctx, score, "an interim note")
		}
		at, found = plan.interimAfter(now)
	}
	if !found {
		return math.MaxInt64
	}
	return millis(at - now)
}
