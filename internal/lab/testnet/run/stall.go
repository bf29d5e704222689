package run

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"kestrelgrid.example/assay/internal/lab/testnet/monitor"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// slack covers starting, reading back and exporting on a busy machine.
const slack = 2 * time.Minute

// unluckyPeriods is a wait for a surprise that under one epoch in a billion exceeds.
const unluckyPeriods = 21

// patience returns how long one epoch may stay open: a period, its phases twice over,
// since an outage can restart them, and on top twice every fault's length,
// since the record waits as long again after an outage.
func (r *runner) patience() time.Duration {
	s := r.Scenario
	seconds := slack.Seconds() + 2*s.Timing.SinceWork(scenario.Moment{Anchor: scenario.Settle}).Seconds()
	periods := 1.0
	if s.Timing.Surprise {
		periods = unluckyPeriods
	}
	seconds += periods * float64(protocol.PeriodMs(s.Params())) / 1000
	for _, f := range s.Faults {
		seconds += max(f.At.Offset, 0).Seconds()
		if f.For != nil {
			seconds += 2 * f.For.Seconds()
		}
	}
	const year = 365 * 24 * 3600
	return time.Duration(min(seconds, year)) * time.Second
}

// checkMajority spares a run the wait for a stall when faults that are never undone have made it certain.
func (r *runner) checkMajority() error {
	running := 0
	for _, m := range r.keepers {
		if m.Running() {
			running++
		}
	}
	if running < protocol.Majority(len(r.keepers)) {
		return pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the faults leave %d of %d keepers running for good, which is no majority", running, len(r.keepers))
	}
	return nil
}

// watchForStall ends the run if the record stops moving.
func (r *runner) watchForStall(ctx context.Context) {
	for epoch := uint64(1); epoch <= r.Scenario.Epochs+1; epoch++ {
		wait, cancel := context.WithTimeout(ctx, r.patience())
		err := r.monitor.Await(wait, func(view monitor.View) bool { return view.Open.GetNumber() > epoch })
		cancel()
		if err != nil {
			r.fail(pb.Refuse(pb.Reason_REASON_UNAVAILABLE, "the run has stalled in epoch %d for %s: %s", epoch, r.patience(), obstacle(r.monitor.View())))
			return
		}
	}
}

// obstacle says what the record waits for.
func obstacle(view monitor.View) string {
	for _, id := range slices.Sorted(maps.Keys(view.Keepers)) {
		if waiting := view.Keepers[id].GetWaiting(); waiting != "" {
			return fmt.Sprintf("keeper %d says: %s", id, waiting)
		}
	}
	return fmt.Sprintf("%d keepers answer, and the last phase seen was %s", len(view.Keepers), view.Open.GetPhase())
}
