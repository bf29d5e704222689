package admit

import (
	"math/rand/v2"
	"time"
)

const (
	// shortestRetry and longestRetry bound how long a refused client is told to wait.
	shortestRetry = 250 * time.Millisecond
	longestRetry  = 20 * time.Second
	// A rate is measured over at least settlingTime, and mostly over the last memoryTime.
	settlingTime = time.Second
	memoryTime   = 4 * time.Second
)

// pace measures how fast work really finishes, and tells refused clients to
// return at that rate. Its owner guards it.
type pace struct {
	// finished counts what has finished since the given time.
	finished float64
	since    time.Time
	// lastTurn is when the client that was refused last is to return.
	lastTurn time.Time
}

// restart forgets the rate, which says nothing of capacity after a time without work.
func (p *pace) restart(now time.Time) { p.finished, p.since = 0, now }

func (p *pace) finish(now time.Time) {
	p.finished++
	if measured := now.Sub(p.since); measured > memoryTime {
		p.finished *= float64(memoryTime/2) / float64(measured)
		p.since = now.Add(-memoryTime / 2)
	}
}

// timeFor returns how long n more would take, or 0 if it is too early to tell.
func (p *pace) timeFor(n int, now time.Time) time.Duration {
	measured := now.Sub(p.since)
	if measured < settlingTime {
		return 0
	}
	return time.Duration(float64(n) / max(p.finished, 1) * float64(min(measured, memoryTime)))
}

// nextTurn returns how long a refused client is to wait: at least for least, and until
// after those refused before it. Clients past longestRetry are spread over its second half.
func (p *pace) nextTurn(least time.Duration, now time.Time) time.Duration {
	wait := max(p.lastTurn.Sub(now)+p.timeFor(1, now), least, shortestRetry)
	if wait > longestRetry {
		return longestRetry - rand.N(longestRetry/2)
	}
	p.lastTurn = now.Add(wait)
	return wait
}
