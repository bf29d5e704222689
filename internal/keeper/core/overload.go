package core

import (
	"sync/atomic"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

const (
	// RetryWhenFull is how long a host stays away after its post has found no room.
	RetryWhenFull = 3 * time.Second
	// Anyone can overload a keeper, so that prolongs an epoch by at most this many of its validation and escalation windows.
	overloadWindows = 2
)

var errOverRation = &pb.Refusal{
	Reason: pb.Reason_REASON_OVERLOADED, RetryAfterMs: RetryWhenFull.Milliseconds(), Message: "this keeper has used up its ration of the log",
}

// overload decides whether a full queue breaks the keeper's service. All but the atomic values belong to Step.
type overload struct {
	// overRation is as in the replica's status at the last Step.
	overRation atomic.Bool
	// refused is set when a known host's post finds no room. The keeper is then full until fullUntil.
	refused   atomic.Bool
	fullUntil time.Duration
	// lateMs is how late the epoch was at the last look, and addedMs the part of that which came while the keeper worked.
	lateMs, addedMs int64
	worked          bool
}

// Refused notes that a known host's post has found no room.
func (c *Core) Refused() { c.pulse.overload.refused.Store(true) }

// note takes in one look at the keeper, and reports whether it is full. An outage uses up none of
// the time that overload may add, since the crowd that follows it needs that time most.
func (o *overload) note(now Moment, e *pb.Epoch, works bool) (full bool) {
	lateMs := e.GetOutageMs() + now.Record - e.GetServedUntil()
	if works && o.worked {
		o.addedMs += lateMs - o.lateMs
	}
	o.lateMs, o.addedMs, o.worked = lateMs, max(min(o.addedMs, lateMs), 0), works
	if o.refused.Swap(false) && o.addedMs < overloadWindows*(e.GetParams().GetValidationMs()+e.GetParams().GetEscalationMs()) {
		o.fullUntil = now.Now + RetryWhenFull
	}
	return now.Now < o.fullUntil
}
