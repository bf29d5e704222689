package hedge

import "time"

// A client may lose MostLost hedges at once, and one more in each LostEvery. One that wins costs nothing.
const (
	MostLost  = 3
	LostEvery = 10 * time.Second
)

// Budget is the token bucket for one client's hedges. The zero value is full.
type Budget struct{ fullAt time.Time }

// ReadyAt returns the time from which it has a token.
func (b *Budget) ReadyAt() time.Time { return b.fullAt.Add((1 - MostLost) * LostEvery) }

// Take takes a token.
func (b *Budget) Take(now time.Time) { b.fullAt = latest(now, b.fullAt).Add(LostEvery) }

// GiveBack returns a token.
func (b *Budget) GiveBack() { b.fullAt = b.fullAt.Add(-LostEvery) }

// Pace is how long answers take. A slow one counts only if a hedge was no quicker, so no one server can train a client to wait.
// And it counts only after another, since one may have waited out an outage.
type Pace struct {
	usual, last time.Duration
	// Known is set once there has been an answer.
	Known bool
}

// Note takes in how long an answer took, and whether another server had been tried in vain.
func (p *Pace) Note(took time.Duration, unbeaten bool) {
	switch {
	case !p.Known || took < p.usual:
		p.usual = took
	case unbeaten:
		p.usual = min(p.last, took)
	}
	p.last, p.Known = took, true
}

// Backlog returns how long an overload is taken to last, given one delay that it has caused.
func Backlog(delay time.Duration) time.Duration { return min(SlowFactor*SlowFactor*delay, Limit/2) }
