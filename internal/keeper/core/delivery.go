package core

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/protocol"
)

// After a break in its service, a keeper's hosts may take as long again to come back, up to this.
const longestReturn = 30 * time.Second

// delivery follows whether a keeper gets a challenge out to its hosts in time. Applying it wakes them, so that
// needs no leader and no disk, only that they are connected and that the keeper goes on running for a tick.
type delivery struct {
	// stamp names the newest challenge, and told is the same once that is out.
	stamp, told int64
	// hadAt is the record time at which the keeper had it, or 0. inTime is set if its hosts could then hear it soon enough.
	hadAt  int64
	inTime bool
	// outAt is when it will be out, or 0 if it is not on its way.
	outAt time.Duration
	// hostsBackAt is when hosts can be taken to be connected again.
	hostsBackAt time.Duration
}

// noteBreak takes in how long ago the keeper last served.
func (t *delivery) noteBreak(now, length time.Duration) {
	t.hostsBackAt = max(t.hostsBackAt, now+min(length, longestReturn))
}

// untilHostsListen returns how long the keeper holds its share of a challenge back. After each break in its service,
// hosts get as long again to come back, up to the time in which a challenge must be told. A genesis that is not held begins at once.
func (p *pulse) untilHostsListen(now Moment, view *ledger.View) (wait time.Duration) {
	if view.Number() == 1 && view.Before().GetHoldEpoch() == 0 {
		return 0
	}
	spans := p.spans
	if !p.serving || now.Now-p.lookedAt > hitch(view) {
		spans = append(slices.Clip(spans), span{now.Record, now.Record})
	}
	var brokeAt int64
	for _, s := range spans {
		backAt := s.since + min(s.since-brokeAt, ledger.DeliveryMs(view.Summary().GetParams()))
		wait, brokeAt = max(wait, millis(backAt-max(now.Record, s.since))), s.until
	}
	return wait
}

// note takes in one look at the keeper, given the time of the last. It reports whether the challenge has just got out.
func (t *delivery) note(now Moment, lookedAt time.Duration, view *ledger.View) bool {
	e := view.Summary()
	tick := millis(ledger.TickMs(e.GetParams()))
	switch stamp := protocol.ChallengeAt(e); {
	case stamp != t.stamp:
		*t = delivery{stamp: stamp, hostsBackAt: t.hostsBackAt}
		if stamp != 0 {
			t.hadAt = max(now.Record, stamp)
			t.inTime = max(millis(t.hadAt-stamp), t.hostsBackAt-now.Now) <= millis(ledger.DeliveryMs(e.GetParams()))
			t.outAt = now.Now + tick
		}
	case now.Now-lookedAt > hitch(view):
		t.outAt = 0
	case t.outAt != 0 && now.Now >= t.outAt:
		t.outAt = 0
		if t.inTime {
			t.told = t.stamp
		}
		return true
	}
	return false
}
