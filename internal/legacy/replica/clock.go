package replica

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/recordtime"
)

// MaxClockErrorMs bounds how far a stamp is from the right clocks.
const MaxClockErrorMs = recordtime.MaxClockErrorMs

func (n *Node) timeRecord() recordtime.Record {
	r := recordtime.Record{Stamp: n.stamp, Term: n.hard.GetTerm(), Leader: n.leader}
	if n.applied >= n.storedChange { // a majority of earlier voters may be a minority now
		r.Voters = n.voters()
	}
	return r
}

// clocks returns the part of a beat that tells the time.
func (b beat) clocks() recordtime.Beat {
	return recordtime.Beat{
		WallMs: b.wallMs, RecordMs: b.recordMs, SentMs: b.sentMs, EchoMs: b.echoMs,
		Clockless: b.pace.clockless, Count: b.count, CeilingMs: b.ceilingMs,
	}
}

// roundTripMs is how long it takes to hear back from a majority, by the readings of their clocks.
func (n *Node) roundTripMs() int64 {
	trips := make([]int64, 0, 9)
	for _, id := range n.voters() {
		if ms, read := n.time.TripMs(id); id == n.cfg.ID || read && n.live(n.link(id)) {
			trips = append(trips, ms)
		}
	}
	if len(trips) < n.majority() {
		return 0
	}
	slices.Sort(trips)
	return trips[n.majority()-1]
}

func (n *Node) tripTo(l *link) int64 {
	ms, _ := n.time.TripMs(l.id)
	return ms
}

// Now is the best estimate of record time, in Unix milliseconds.
func (n *Node) Now() int64 { return n.time.Now() }
