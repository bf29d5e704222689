package ledger

import (
	"cmp"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A recovery's delay is the time that the other key has to object, so it must not run out while the log stands still.
// While one runs, the log gets an entry now and then, and a longer gap between two entries counts only in part.

const (
	gapsADelay = 64
	// shortestGapMs is more than a sound log takes for an entry.
	shortestGapMs = 5000
)

// countedGapMs returns the most that one gap between entries takes off a recovery's delay.
func countedGapMs(r *pb.Recovery) int64 {
	return max(r.GetKey().GetDelayMs()/gapsADelay, shortestGapMs)
}

// pauseEnd returns when the keepers may change again, or 0 if they have not changed under this recovery key.
func pauseEnd(r *pb.Recovery) int64 {
	if r.GetKeepersAt() == 0 {
		return 0
	}
	return r.GetKeepersAt() + r.GetKey().GetDelayMs()
}

// delayEnd returns when the last of a recovery's delays ends.
func delayEnd(r *pb.Recovery) int64 { return max(r.GetTakeoverAt(), r.GetNextAt(), pauseEnd(r)) }

// watchDelay asks for an entry soon enough that a running delay loses no time in a sound network.
func (l *Ledger) watchDelay(r *pb.Recovery) {
	if l.hasRules6() && delayEnd(r) > l.now {
		at := l.now + countedGapMs(r)/2
		l.pulseAt = min(cmp.Or(l.pulseAt, at), at)
	}
}

// stretchDelays gives every running delay back what does not count of the time since the last stamp, and plans the next pulse.
func (l *Ledger) stretchDelays(lastStamp int64) {
	l.pulseAt = 0
	l.recovery = l.stretched(l.recovery, lastStamp)
	l.watchDelay(l.recovery)
	for _, a := range l.bank.all {
		was := a.readTies().recovery
		if was == nil {
			continue
		}
		r := l.stretched(was, lastStamp)
		if r != was {
			l.bank.transferring.Lock()
			l.remember(a)
			a.changeTies(func(t *ties) { t.recovery = r })
			l.bank.transferring.Unlock()
		}
		l.watchDelay(r)
	}
}

func (s *state) stretched(r *pb.Recovery, lastStamp int64) *pb.Recovery {
	countedUntil := lastStamp + countedGapMs(r)
	if min(s.now, delayEnd(r)) <= countedUntil {
		return r
	}
	r = proto.CloneOf(r)
	lostBefore := func(end int64) int64 {
		switch {
		case end <= countedUntil:
			return 0
		case lastStamp == 0: // a genesis has no time, and none of the delay has run
			return s.now + r.GetKey().GetDelayMs() - end
		}
		return s.now - countedUntil
	}
	r.TakeoverAt += lostBefore(r.GetTakeoverAt())
	r.NextAt += lostBefore(r.GetNextAt())
	r.KeepersAt += lostBefore(pauseEnd(r))
	return r
}
