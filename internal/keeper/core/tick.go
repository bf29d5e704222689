package core

import (
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/internal/ledger"
)

// tickGap paces ticks whose stamps fall just short of the time wanted.
const tickGap = 5 * time.Millisecond

// ticker proposes the leader's empty batches, which move record time. One that is not applied is followed by another.
type ticker struct {
	// unapplied is the nonce of the last tick until that is applied, and then 0.
	unapplied atomic.Uint64
	sentAt    time.Duration
	// applied is the last applied entry, and movedAt when that last rose or was the last committed one.
	applied uint64
	movedAt time.Duration
}

// IdleTick is the longest that the log of a running record goes without an entry. The rules need none while
// an epoch waits, but the end of a keeper's log must show the operator when that keeper stopped.
const IdleTick = 5 * time.Second

// stuckAfter is how long a keeper may apply none of the committed entries before it stops proposing ticks, which would only pile up.
const stuckAfter = 2 * time.Second

func (t *ticker) noteProgress(now Moment) {
	if now.Applied != t.applied || now.Applied >= now.Commit {
		t.applied, t.movedAt = now.Applied, now.Now
	}
}

// tick proposes a tick if one is due, and returns how long the next can wait.
func (c *Core) tick(now Moment, view *ledger.View, propose func([]byte) error) (pause time.Duration, _ error) {
	c.ticker.noteProgress(now)
	stamp, wanted := view.NextTick()
	if idleUntil := view.Now() + IdleTick.Milliseconds(); !wanted || idleUntil < stamp {
		stamp = idleUntil
	}
	if now.Leader != c.config.ID || now.Now-c.ticker.movedAt > stuckAfter {
		return MaxPause, nil
	}
	gap := tickGap
	if c.ticker.unapplied.Load() != 0 {
		gap = millis(ledger.TickMs(view.Summary().GetParams()))
	}
	untilDue := millis(min(stamp-now.Record, MaxPause.Milliseconds()))
	if wait := max(untilDue, c.ticker.sentAt+gap-now.Now); wait > 0 {
		return wait, nil
	}
	batch := c.outbox.newBatch()
	data, err := c.outbox.encode(batch)
	if err != nil {
		return MaxPause, err
	}
	c.ticker.sentAt = now.Now
	c.ticker.unapplied.Store(batch.GetNonce())
	return tickGap, propose(data)
}
