package core

import (
	"time"

	"kestrelgrid.example/assay/internal/ledger"
)

// A challenge is in time if a keeper has it after at most this part of the work phase, and at most longestTellingDelay.
const (
	tellingDivisor      = 20
	longestTellingDelay = 3 * time.Second
	// After a break in its service, a keeper's hosts may take as long again to come back, up to this.
	longestReturn = 30 * time.Second
)

// telling follows whether a keeper gets a challenge out to its hosts in time. Applying it wakes them, so that
// needs no leader and no disk, only that they are connected and that the keeper goes on running for a tick.
type telling struct {
	// workAt names the newest challenge, and told is the same once that is out.
	workAt, told int64
	// outAt is when it will be out, or 0 if it is not on its way.
	outAt time.Duration
	// hostsBackAt is when hosts can be taken to be connected again.
	hostsBackAt time.Duration
}

// noteBreak takes in how long ago the keeper last served.
func (t *telling) noteBreak(now, length time.Duration) {
	t.hostsBackAt = max(t.hostsBackAt, now+min(length, longestReturn))
}

// note takes in one look at the keeper, given the time of the last. It reports whether the challenge has just got out.
func (t *telling) note(now Moment, lookedAt time.Duration, view *ledger.View) bool {
	e := view.Summary()
	tick := millis(ledger.TickMs(e.GetParams()))
	switch {
	case e.GetWorkAt() != t.workAt:
		*t = telling{workAt: e.GetWorkAt(), hostsBackAt: t.hostsBackAt}
		allowed := max(min(millis(e.GetParams().GetWorkMs())/tellingDivisor, longestTellingDelay), tick)
		if t.workAt != 0 && max(millis(now.Record-t.workAt), t.hostsBackAt-now.Now) <= allowed {
			t.outAt = now.Now + tick
		}
	case now.Now-lookedAt > hitch(view):
		t.outAt = 0
	case t.outAt != 0 && now.Now >= t.outAt:
		t.told, t.outAt = t.workAt, 0
		return true
	}
	return false
}
