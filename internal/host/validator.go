package host

import (
	"bytes"
	"context"
	"sync/atomic"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// validator does the duties of one seat under one seal. Its rounds change only under the host's lock.
type validator struct {
	*epochRun
	ctx    context.Context
	stop   context.CancelFunc
	sealed *pb.Epoch
	seat   *pb.Seat
	// fresh is set if no earlier validator or process can have voted for this key.
	fresh bool
	// leastPatience is the time that any level allows a module's sample, in nanoseconds, or 0 until it has been learnt.
	leastPatience atomic.Int64

	// first is nil if the seat has no vote in the epoch, and second until a second committee is called.
	first, second *round
}

// newValidator stops the previous validator, if any.
func newValidator(t *epochRun, from *view, previous *validator) *validator {
	if previous != nil {
		previous.stop()
	}
	v := &validator{
		epochRun: t, sealed: from.epoch, seat: from.standing.GetSeat(),
		fresh: previous == nil && t.epoch.GetSeal() == nil,
	}
	v.ctx, v.stop = context.WithCancel(t.ctx)
	return v
}

// suits reports whether v exists and works from the seal and seat of a view.
func (v *validator) suits(to *view) bool {
	seat := to.standing.GetSeat()
	return v != nil && bytes.Equal(v.sealed.GetSeal().GetId(), to.epoch.GetSeal().GetId()) &&
		v.seat.GetOffset() == seat.GetOffset() && v.seat.GetWeight() == seat.GetWeight()
}

// follow starts the first round at the seed, and the second at the first call. Both go on until the settlement, as late votes are paid.
func (v *validator) follow(e *pb.Epoch) {
	if v.seat.GetWeight() == 0 || e.GetInheritedVotes() {
		return
	}
	if v.first == nil {
		v.first = startRound(v, protocol.FirstRound)
	}
	if e.GetPhase() > pb.Phase_PHASE_VALIDATION {
		v.first.passDeadline()
	}
	if v.second == nil && e.GetCounts().GetCalled() > 0 {
		v.second = startRound(v, protocol.SecondRound)
	}
}
