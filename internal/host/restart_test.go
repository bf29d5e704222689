package host

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/support/testmode"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

// paidShare returns the part of a runner's full pace that a host is paid for. Halfway through the work, it may restart, in an outage or not.
func paidShare(t *testing.T, least, most, phase time.Duration, outage, restart bool) (share float64) {
	synctest.Test(t, func(t *testing.T) {
		const fullPace = 6000
		r, dir := tunedRecord(t, func(p *pb.Params) { p.WorkMs = phase.Milliseconds() }, testScore), memdisk.New()
		played := &playedRunner{spoil: func(ctx context.Context, first uint64, outputs []byte) error {
			latency := least + time.Duration(rand.New(rand.NewPCG(first, 1)).Int64N(int64(most-least+1)))
			return sleep(ctx, latency+time.Duration(len(outputs)/puzzle.OutputSize)*phase/fullPace)
		}}
		start := func() *running { return r.start(0, Plan{Target: 1 << 20}, played.install, oneCore, onDisk(dir)) }
		h := start()
		r.sleepUntil(r.until(working).GetWorkAt() + phase.Milliseconds()/2)
		if outage {
			go r.outage(phase * 2 / 3)
			synctest.Wait()
		}
		if restart {
			h.stop()
			start()
		}
		share = float64(r.net.Hosts[0].In(r.settle()).GetPayout().GetPace()) / fullPace
	})
	return share
}

// docs/benchmarks.md states these costs.
func TestARunnerLosesOnlyItsLatencysShareThroughAnOutageAndARestart(t *testing.T) {
	testmode.Full(t)
	// Some requests are small at each start, and some shrink towards the seal.
	const ms, smallRequests, shrinkingRequests = time.Millisecond, 4, 16
	for _, latency := range [][2]time.Duration{{0, 0}, {100 * ms, 100 * ms}, {1500 * ms, 1500 * ms}, {3000 * ms, 3000 * ms}, {0, 3000 * ms}} {
		for _, phase := range []time.Duration{time.Minute, 10 * time.Minute} {
			for _, fault := range []struct{ outage, restart bool }{{true, false}, {false, true}, {true, true}} {
				t.Run(fmt.Sprint(latency, phase, fault), func(t *testing.T) {
					t.Parallel()
					least, most := latency[0], latency[1]
					request := min(max(phase/requestsPerPhase, runnerLatency, latenciesARequest*most), longestRequest)
					lost := time.Second + smallRequests*most + min(shrinkingRequests*most, longestRequest)
					if fault.restart {
						lost += request + smallRequests*most
					}
					want := 1 - (least+most).Seconds()/2/request.Seconds() - lost.Seconds()/phase.Seconds()
					if share := paidShare(t, least, most, phase, fault.outage, fault.restart); share < want {
						t.Errorf("it is paid for %.3f of its full pace, want %.3f", share, want)
					}
				})
			}
		}
	}
}
