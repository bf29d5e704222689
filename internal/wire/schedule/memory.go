package schedule

import "time"

// A client may lose MostLost copies at once, and one more in each LostEvery. One that wins costs nothing.
const (
	MostLost  = 3
	LostEvery = 10 * time.Second
)

// Memory is what the calls of one client share. The zero value is a new client's.
type Memory struct {
	Pace   Pace
	Budget Budget
	// ServedAt is when the home last answered.
	ServedAt time.Time
	// moves counts how often a call has left a home that could not serve.
	moves int
	// These last until the home answers. It has refused calls since refusedAt, and servers have since troubleAt.
	refusedAt, troubleAt time.Time
	// hasMoved is set once a server has been left, and overloadStay once one has been left for want of room.
	hasMoved     bool
	overloadStay time.Duration
	// stranded is set from when no server takes a dial until one speaks. Then all hosts dial at once.
	stranded bool
}

func (m *Memory) noteService(now time.Time) {
	m.ServedAt = now
	m.refusedAt, m.troubleAt, m.hasMoved, m.overloadStay = time.Time{}, time.Time{}, false, 0
}

// Budget is the token bucket for one client's repeats. The zero value is full.
type Budget struct{ fullAt time.Time }

// ReadyAt returns the time from which it has a token.
func (b *Budget) ReadyAt() time.Time { return b.fullAt.Add((1 - MostLost) * LostEvery) }

// Take takes a token, and reports whether there was one.
func (b *Budget) Take(now time.Time) bool {
	if now.Before(b.ReadyAt()) {
		return false
	}
	b.fullAt = latest(now, b.fullAt).Add(LostEvery)
	return true
}

func (b *Budget) giveBack() { b.fullAt = b.fullAt.Add(-LostEvery) }

// Pace is how long answers take. A slow one counts only if a copy was no quicker, so no one server can train a client to wait.
// And it counts only after another, since one may have waited out an outage.
type Pace struct {
	usual, last time.Duration
	known       bool
}

// Note takes in how long an answer took, and whether another server had been tried in vain.
func (p *Pace) Note(took time.Duration, unbeaten bool) {
	switch {
	case !p.known || took < p.usual:
		p.usual = took
	case unbeaten:
		p.usual = min(p.last, took)
	}
	p.last, p.known = took, true
}
