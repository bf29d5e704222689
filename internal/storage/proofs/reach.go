package proofs

import (
	"cmp"
	"slices"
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
// While any answer is slow in coming, those that owe none are probed at once, to learn whether they would be quicker.
func (ls *links) probeIdle(now time.Duration, roster []uint64) {
	anySlow := slices.ContainsFunc(roster, func(keeper uint64) bool { return ls.to(keeper).waited(now) >= probeGap })
	for _, keeper := range roster {
		l := ls.to(keeper)
		l.namedAt = cmp.Or(l.namedAt, now)
		gap := idleProbeGap
		if anySlow && len(l.open) == 0 {
			gap = probeGap
		}
		if !l.suspect() && now >= max(l.namedAt, l.storedAt, l.idleProbedAt)+gap {
			l.idleProbedAt = now
			nonce := ls.newNonce()
			ls.ask(keeper, nonce, newMessage(kindKeep, nonce, 0, 0), now)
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
