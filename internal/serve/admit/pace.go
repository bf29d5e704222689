package admit

import (
	"math"
	"time"
)

const (
	// A rate is mostly that of the last memoryTime, and is trusted after settlingTime without a pause in the work.
	memoryTime   = time.Second
	settlingTime = 5 * memoryTime
)

// pace measures how fast work really finishes. Its owner guards it.
type pace struct {
	// finished counts what had finished at finishedAt, each less by a factor of e for every memoryTime of its age.
	finished   float64
	finishedAt time.Time
	// busySince is when the work last began after a pause.
	busySince time.Time
}

// lately returns about how many have finished in the last memoryTime.
func (p *pace) lately(now time.Time) float64 {
	return p.finished * math.Exp(-float64(max(now.Sub(p.finishedAt), 0))/float64(memoryTime))
}

func (p *pace) finish(now time.Time) { p.finished, p.finishedAt = p.lately(now)+1, now }

// timeFor returns how long n more would take, or 0 if it is too early to tell.
func (p *pace) timeFor(n int, now time.Time) time.Duration {
	if now.Sub(p.busySince) < settlingTime {
		return 0
	}
	return time.Duration(float64(n) / max(p.lately(now), 1) * float64(memoryTime))
}
