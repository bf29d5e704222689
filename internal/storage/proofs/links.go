package proofs

import (
	"slices"
	"time"
)

const (
	// windowBytes bounds what one keeper has not acknowledged. It fills 800 Mbit/s at a round trip of 80 ms.
	windowBytes = 8 << 20
	// A keeper is suspect once it owes answers and has given none for stallLimit, or has left one open for slowLimit.
	stallLimit = 300 * time.Millisecond
	slowLimit  = 2 * time.Second
	// probeGap is the time between two probes of a suspect.
	probeGap = 100 * time.Millisecond
)

// links knows what each keeper, this one included, has yet to answer. It belongs to Step.
//
// A suspect gets only probes, so no proof is sent twice to a keeper that is merely
// slow. Messages are handled in order, so the answer to a probe shows that it has caught up.
type links struct {
	send     func(to uint64, message []byte, urgent bool) bool
	nonce    uint64
	byKeeper map[uint64]*link
}

type link struct {
	// open holds the unanswered requests, oldest first, and openBytes their size.
	open      []request
	openBytes int
	// sentBytes counts all that it was ever sent.
	sentBytes uint64
	heardAt   time.Duration
	// storedAt is when it last gave an answer that had to wait for its disk.
	storedAt time.Duration
	// namedAt is when it was first seen in the roster.
	namedAt, idleProbedAt time.Duration

	// probe is the message that a suspect is sent, and nil for any other keeper.
	probe      []byte
	probeNonce uint64
	probeAt    time.Duration
}

type request struct {
	nonce  uint64
	size   int
	sentAt time.Duration
	stores bool
}

func (l *link) suspect() bool { return l.probe != nil }

// position returns -1 unless the request is open.
func (l *link) position(nonce uint64) int {
	return slices.IndexFunc(l.open, func(r request) bool { return r.nonce == nonce })
}

func (l *link) overdue(now time.Duration) bool {
	if len(l.open) == 0 {
		return false
	}
	oldest := l.open[0].sentAt
	return now-max(oldest, l.heardAt) > stallLimit || now-oldest > slowLimit
}

func (ls *links) newNonce() uint64 {
	ls.nonce++
	return ls.nonce
}

func (ls *links) to(keeper uint64) *link {
	if ls.byKeeper[keeper] == nil {
		ls.byKeeper[keeper] = new(link)
	}
	return ls.byKeeper[keeper]
}

// ask sends a request, and reports whether it is under way.
func (ls *links) ask(keeper, nonce uint64, message []byte, now time.Duration) bool {
	l := ls.to(keeper)
	if !ls.send(keeper, message, false) {
		ls.markSuspect(l)
		return false
	}
	parsed, _ := parseMessage(message)
	l.open = append(l.open, request{nonce, len(message), now, parsed.kind == kindKeep})
	l.openBytes += len(message)
	l.sentBytes += uint64(len(message))
	return true
}

func (ls *links) answered(keeper, nonce uint64, now time.Duration) {
	l := ls.to(keeper)
	l.heardAt = now
	if nonce == l.probeNonce {
		l.probe = nil
	}
	at := l.position(nonce)
	if at < 0 || l.open[at].stores {
		l.storedAt = now
	}
	if at >= 0 {
		l.openBytes -= l.open[at].size
		l.open = slices.Delete(l.open, at, at+1)
	}
}

// markSuspect gives up a keeper's open requests. A late answer to one still counts.
func (ls *links) markSuspect(l *link) {
	l.open, l.openBytes = nil, 0
	l.probeNonce = ls.newNonce()
	l.probe = newMessage(kindKeep, l.probeNonce, 0, 0)
}

// watch finds new suspects, and probes all of them.
func (ls *links) watch(now time.Duration, keepers Keepers) {
	for _, keeper := range slices.Concat(keepers.Roster, keepers.Leaving) {
		l := ls.to(keeper)
		if l.overdue(now) {
			ls.markSuspect(l)
		}
		if l.suspect() && now >= l.probeAt {
			l.probeAt = now + probeGap
			ls.send(keeper, l.probe, false)
		}
	}
}
