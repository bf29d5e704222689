package bank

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
func (w *Writer) watchDelay(r *pb.Recovery) {
	if w.hasRules6() && delayEnd(r) > w.Now {
		at := w.Now + countedGapMs(r)/2
		w.pulseAt = min(cmp.Or(w.pulseAt, at), at)
	}
}

// StretchDelays gives every running delay back what does not count of the time since the last stamp, and plans the next pulse.
func (w *Writer) StretchDelays(lastStamp int64) {
	w.pulseAt = 0
	w.recovery = w.stretched(w.recovery, lastStamp)
	w.watchDelay(w.recovery)
	for _, a := range w.all {
		was := a.readTies().recovery
		if was == nil {
			continue
		}
		r := w.stretched(was, lastStamp)
		if r != was {
			w.transferring.Lock()
			w.remember(a)
			a.changeTies(func(t *ties) { t.recovery = r })
			w.transferring.Unlock()
		}
		w.watchDelay(r)
	}
}

func (v *View) stretched(r *pb.Recovery, lastStamp int64) *pb.Recovery {
	countedUntil := lastStamp + countedGapMs(r)
	if min(v.Now, delayEnd(r)) <= countedUntil {
		return r
	}
	r = proto.CloneOf(r)
	lostBefore := func(end int64) int64 {
		switch {
		case end <= countedUntil:
			return 0
		case lastStamp == 0: // a genesis has no time, and none of the delay has run
			return v.Now + r.GetKey().GetDelayMs() - end
		}
		return v.Now - countedUntil
	}
	r.TakeoverAt += lostBefore(r.GetTakeoverAt())
	r.NextAt += lostBefore(r.GetNextAt())
	r.KeepersAt += lostBefore(pauseEnd(r))
	return r
}
