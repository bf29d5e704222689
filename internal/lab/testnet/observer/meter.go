package observer

import (
	"context"
	"regexp"
	"strconv"
	"sync"
	"time"

	"kestrelgrid.example/assay/client"
	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// While an epoch's claims become final, the meter looks at the counts after a
	// meterDivisor-th of the time since the seal, and within these pauses.
	meterDivisor               = 50
	shortestLook, longestLook  = 10 * time.Millisecond, 200 * time.Millisecond
	meterLimit                 = 5 * time.Second
	finalPercent, wholePercent = 99, 100
	microsecondsInASecond      = 1e6
)

var (
	cpuMetric   = regexp.MustCompile(`(?m)^process_cpu_seconds_total (\S+)$`)
	startMetric = regexp.MustCompile(`(?m)^process_start_time_seconds (\S+)$`)
)

// meter reads every keeper's CPU time at each seal, and again once 99% of the epoch's claims are final.
func (o *observer) meter(ctx context.Context) {
	var reads sync.WaitGroup
	defer reads.Wait()
	for epoch := uint64(1); epoch <= o.Scenario.Epochs && ctx.Err() == nil; epoch++ {
		o.awaitEpoch(ctx, epoch, untilSeal)
		o.readUsage(ctx, &reads, epoch, false)
		o.awaitEpoch(ctx, epoch, untilFinal)
		o.readUsage(ctx, &reads, epoch, true)
	}
}

// awaitEpoch looks at an epoch again and again, until wait says that no more waiting is needed or the epoch is over.
func (o *observer) awaitEpoch(ctx context.Context, epoch uint64, wait func(e *pb.Epoch, now int64) time.Duration) {
	for pause := time.Duration(0); client.Pause(ctx, pause, nil) == nil; {
		status, _ := o.Client.GetStatus(ctx, new(pb.GetStatusRequest)) // after an error, no epoch is open
		switch open := status.GetEpoch(); {
		case open.GetNumber() > epoch:
			return
		case open.GetNumber() < epoch || open.GetPhase() < pb.Phase_PHASE_WORK:
			pause = longestLook
		default:
			pause = min(wait(open, status.GetNow()), longestLook)
		}
		if pause <= 0 {
			return
		}
	}
}

func untilSeal(e *pb.Epoch, now int64) time.Duration {
	if e.GetPhase() > pb.Phase_PHASE_WORK {
		return 0
	}
	return time.Duration(e.GetSealAt()-now) * time.Millisecond
}

func untilFinal(e *pb.Epoch, now int64) time.Duration {
	counts := e.GetCounts()
	final := uint64(counts.GetAccepted() + counts.GetFailed() + counts.GetRejected() + counts.GetAbandoned())
	if e.GetSeal() != nil && wholePercent*final >= finalPercent*uint64(protocol.SealedClaims(e.GetSeal())) {
		return 0
	}
	return max(time.Duration(now-e.GetSealAt())*time.Millisecond/meterDivisor, shortestLook)
}

// readUsage only starts the reads, so that a paused keeper holds up no later one.
func (o *observer) readUsage(ctx context.Context, reads *sync.WaitGroup, epoch uint64, final bool) {
	for keeper := range o.web.keepers {
		reads.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, meterLimit)
			defer cancel()
			page := o.web.fetch(ctx, keeper, request{path: metricsPath})
			usage := &history.KeeperUsage{Final: final, CpuUs: microseconds(cpuMetric, page), StartedUs: microseconds(startMetric, page)}
			if usage.GetStartedUs() == 0 {
				return
			}
			o.record.Write(&history.Event{AtUs: o.record.Now(), Epoch: epoch, Keeper: keeper, Kind: &history.Event_KeeperUsage{KeeperUsage: usage}})
		})
	}
}

// microseconds returns a metric that is in seconds, or 0 if the page lacks it.
func microseconds(metric *regexp.Regexp, page []byte) int64 {
	found := metric.FindSubmatch(page)
	if found == nil {
		return 0
	}
	seconds, _ := strconv.ParseFloat(string(found[1]), 64)
	return int64(seconds * microsecondsInASecond)
}
