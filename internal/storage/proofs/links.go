package proofs

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/protocol"
)

const (
	// windowBytes bounds what one keeper has not acknowledged. It fills 800 Mbit/s at a round trip of 80 ms.
	windowBytes = 8 << 20
	// A keeper is suspect once it owes answers and has given none for stallLimit, or has left one open for slowLimit.
	stallLimit = 300 * time.Millisecond
	slowLimit  = 2 * time.Second
	// A keeper's links are full while even the quickest takes longer than fullDelay. Both limits then grow in proportion.
	fullDelay = stallLimit / 2
	// Full links count as thin for thinLife after two keepers say that a message is arriving slowly. A thin link loses
	// so many packets that one connection can stall for seconds, and a spare copy would only add to that. So thinStallLimit alone applies.
	thinLife       = 5 * time.Second
	thinStallLimit = 5 * time.Second
	// probeGap is the time between two probes of a suspect.
	probeGap = 100 * time.Millisecond
)

// links knows what each keeper, this one included, has yet to answer. It belongs to Step.
//
// A suspect gets only probes, so no proof is sent twice to a keeper that is merely
// slow. Messages are handled in order, so the answer to a probe shows that it has caught up.
type links struct {
	self     uint64
	send     func(to uint64, message []byte, urgent bool) bool
	nonce    uint64
	byKeeper map[uint64]*link
	// leastDelay is the delay of the quickest other keeper that is not suspect. No keeper is to blame for what delays all.
	leastDelay time.Duration
}

type link struct {
	// open holds the unanswered requests, oldest first, and openBytes their size.
	open      []request
	openBytes int
	// sentBytes counts all that it was ever sent.
	sentBytes uint64
	heardAt   time.Duration
	// Its last answer took so long, and came at tookAt.
	took, tookAt time.Duration
	// thinUntil ends the life of its last word, given over full links, that a message is arriving slowly.
	thinUntil time.Duration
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

func (r request) isWork() bool { return r.size > messageHeadBytes }

// lately returns how long answers have lately taken. A slow one is forgotten in as long as it took.
func (l *link) lately(now time.Duration) time.Duration { return max(l.took-(now-l.tookAt), 0) }

// delay returns how long a request would take now.
func (l *link) delay(now time.Duration) time.Duration {
	delay := l.lately(now)
	if len(l.open) > 0 {
		delay = max(delay, now-l.open[0].sentAt)
	}
	return delay
}

// noteTook times an answer. A probe's can show that the link is slow, but not that proofs would pass quickly.
func (l *link) noteTook(r request, now time.Duration) {
	took := now - r.sentAt
	if !r.isWork() {
		took = max(took, l.lately(now))
	}
	l.took, l.tookAt = took, now
}

// waited returns the age of the oldest open request that is no probe, or zero.
func (l *link) waited(now time.Duration) time.Duration {
	at := slices.IndexFunc(l.open, request.isWork)
	if at < 0 {
		return 0
	}
	return now - l.open[at].sentAt
}

func (ls *links) full() bool { return ls.leastDelay > fullDelay }

func (ls *links) overdue(l *link, now time.Duration) bool {
	if len(l.open) == 0 {
		return false
	}
	silence := now - max(l.open[0].sentAt, l.heardAt)
	if ls.thin(now) && l != ls.to(ls.self) {
		return silence > thinStallLimit
	}
	waited := l.waited(now)
	return silence > absentAfter || min(silence, waited) > ls.stretch(stallLimit) || waited > ls.stretch(slowLimit)
}

// stretch lengthens a limit while the links are full.
func (ls *links) stretch(limit time.Duration) time.Duration {
	return max(limit, time.Duration(float64(limit)*float64(ls.leastDelay)/float64(fullDelay)))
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
	if at < 0 {
		return
	}
	first := at
	if r := l.open[at]; r.stores {
		first = 0 // those before it, or their answers, are lost
		l.noteTook(r, now)
	}
	for _, r := range l.open[first : at+1] {
		l.openBytes -= r.size
	}
	l.open = slices.Delete(l.open, first, at+1)
}

// heardBusy takes a keeper's word that a message is still arriving. That excuses it only if no other link is quick.
func (ls *links) heardBusy(keeper uint64, now time.Duration) {
	l := ls.to(keeper)
	l.storedAt = now
	if ls.full() {
		l.heardAt, l.thinUntil = now, now+thinLife
	}
}

// thin takes the word of two keepers, so that none can excuse itself.
func (ls *links) thin(now time.Duration) bool {
	words := 0
	for _, l := range ls.byKeeper {
		if now < l.thinUntil {
			words++
		}
	}
	return words > 1
}

func (ls *links) forgetThin() {
	for _, l := range ls.byKeeper {
		l.thinUntil = 0
	}
}

func (ls *links) findLeastDelay(now time.Duration, roster []uint64) time.Duration {
	delays := make([]time.Duration, 0, protocol.MaxKeepers)
	for _, keeper := range roster {
		if l := ls.to(keeper); keeper != ls.self && !l.suspect() {
			delays = append(delays, l.delay(now))
		}
	}
	if len(delays) == 0 {
		return 0
	}
	return slices.Min(delays)
}

// markSuspect gives up a keeper's open requests. A late answer to one still counts.
func (ls *links) markSuspect(l *link) {
	l.open, l.openBytes = nil, 0
	l.probeNonce = ls.newNonce()
	l.probe = newMessage(kindKeep, l.probeNonce, 0, 0)
}

// watch finds new suspects, and probes all of them.
func (ls *links) watch(now time.Duration, keepers Keepers) {
	ls.leastDelay = ls.findLeastDelay(now, keepers.Roster)
	for _, keeper := range slices.Concat(keepers.Roster, keepers.Leaving) {
		l := ls.to(keeper)
		if ls.overdue(l, now) {
			ls.markSuspect(l)
		}
		if l.suspect() && now >= l.probeAt {
			l.probeAt = now + probeGap
			ls.send(keeper, l.probe, false)
		}
	}
}
