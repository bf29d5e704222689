package host

import (
	"bytes"
	"errors"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// Bounds on one long poll, in milliseconds.
	shortestPollMs = 2_000
	longestPollMs  = 25_000
	// restoredMs is how long an older revision has to persist before it is
	// taken for a record restored from a backup, not for a keeper that lags.
	restoredMs = 30_000
)

// view is what a host last learnt from the record. It is immutable.
type view struct {
	epoch      *pb.Epoch
	standing   *pb.Standing
	generation uint64
	clock      clock
	// superseded is closed once there is a newer view.
	superseded chan struct{}
}

// next returns the view that follows from an answer, or nil if it is stale.
func (v *view) next(r *pb.WatchResponse) *view {
	if r.GetEpoch().GetRevision() < v.epoch.GetRevision() && r.GetNow() < v.clock.recordMs+restoredMs {
		return nil
	}
	return &view{
		epoch: r.GetEpoch(), standing: r.GetStanding(), generation: max(v.generation, r.GetRoster().GetGeneration()),
		clock: v.clock.set(r.GetNow()), superseded: make(chan struct{}),
	}
}

// pollMs returns how long a keeper may hold the next Watch. A paused keeper is
// noticed only once that has passed, so a poll ends soon after each published time.
func (v *view) pollMs() int64 {
	e, now := v.epoch, v.clock.now()
	wait := int64(longestPollMs)
	// Outside the window, a challenge may come at any time.
	if e.GetPhase() != pb.Phase_PHASE_VALIDATION || now > e.GetDeadline() {
		wait = min(wait, max(e.GetParams().GetWorkMs()/4, shortestPollMs))
	}
	for _, at := range []int64{e.GetSealAt(), e.GetMidpoint(), e.GetDeadline()} {
		if at > now-shortestPollMs {
			wait = min(wait, max(at-now, 0)+shortestPollMs/2)
		}
	}
	return wait
}

// rest returns how long the next Watch can be put off. Nothing is urgent early
// in the window, and keepers are then at their busiest.
func (v *view) rest() time.Duration {
	e := v.epoch
	if e.GetPhase() != pb.Phase_PHASE_VALIDATION {
		return 0
	}
	// In a large epoch, waiting polls would be half of a keeper's memory just when the ballots come.
	window, elapsed := e.GetParams().GetValidationMs(), v.clock.now()-e.GetSeedAt()
	busyMs := min(4*openingDelayMs(e, e.GetSeal().GetClaims()), window/2)
	return millis(max(min(window/4-elapsed, longestPollMs), min(busyMs-elapsed, busyMs)))
}

// checkEpoch refuses an epoch that does not hash to its seal. Checking claims
// under damaged settings would make false accusations.
func checkEpoch(network []byte, e *pb.Epoch) error {
	if err := protocol.CheckParams(e.GetParams()); err != nil {
		return err
	}
	s := e.GetSeal()
	if s == nil {
		return nil
	}
	if s.GetEpoch() != e.GetNumber() || !bytes.Equal(s.GetChallenge(), e.GetChallenge()) ||
		!bytes.Equal(s.GetParamsHash(), protocol.ParamsHash(e.GetParams())) || !bytes.Equal(s.GetId(), protocol.SealID(network, s)) {
		return errors.New("the seal does not match its ID: the answer is damaged, or the network file is for another network")
	}
	return nil
}

// clock tells record time from one reading and the machine's monotonic clock.
// The machine's date plays no part.
type clock struct {
	recordMs int64
	readAt   time.Time
}

func (c clock) now() int64 { return c.recordMs + time.Since(c.readAt).Milliseconds() }

// set takes a new reading, unless it looks merely delayed on its way here:
// a clock that runs behind makes the last raise late.
func (c clock) set(recordMs int64) clock {
	const longestDelayMs, oldestReading = 2_000, 10 * time.Second
	if behind := c.now() - recordMs; behind > 0 && behind < longestDelayMs && time.Since(c.readAt) < oldestReading {
		return c
	}
	return clock{recordMs: recordMs, readAt: time.Now()}
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
