package proofs

import (
	"cmp"
	"time"
)

const (
	// idleProbeGap is the time between two probes of a keeper that is asked nothing else.
	idleProbeGap = 500 * time.Millisecond
	// absentAfter is how long a keeper that answers nothing still counts as able to store proofs.
	absentAfter = 3 * time.Second
)

// Stalled reports whether too few keepers have answered lately for a proof to be saved.
// A probe waits behind the proofs that a keeper has been sent, so a hung disk answers none.
func (s *Store) Stalled() bool { return s.stalled.Load() }

// probeIdle probes the keepers of which there is no recent news. Those that are suspect get probes in any case.
func (ls *links) probeIdle(now time.Duration, roster []uint64) {
	for _, keeper := range roster {
		l := ls.to(keeper)
		l.namedAt = cmp.Or(l.namedAt, now)
		if !l.suspect() && now >= max(l.namedAt, l.storedAt, l.idleProbedAt)+idleProbeGap {
			l.idleProbedAt = now
			ls.send(keeper, newMessage(kindKeep, ls.newNonce(), 0, 0), false)
		}
	}
}

// answering counts the keepers that have answered lately.
func (ls *links) answering(now time.Duration, roster []uint64) (count int) {
	for _, keeper := range roster {
		if l := ls.to(keeper); now-max(l.namedAt, l.storedAt) <= absentAfter {
			count++
		}
	}
	return count
}
