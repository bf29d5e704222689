package host

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/ledger/ledgertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// BenchmarkHotValidator times a validator on two cores, from its start until
// the record has its votes on 600 honest claims at production cost. That is
// the most that 600 slots can bring. A check costs the same at any score, so
// the claims are small to keep the set-up short.
func BenchmarkHotValidator(b *testing.B) {
	const claims = 600
	production := protocol.DefaultParams()
	for b.Loop() {
		b.StopTimer()
		net := ledgertest.New(b, ledgertest.Config{Weights: append([]uint64{1}, make([]uint64, claims)...), Tune: func(p *pb.Params) {
			p.Cost, p.ValidationMs, p.MinScore = production.GetCost(), production.GetValidationMs(), puzzle.Samples
		}})
		outputs := make([][]byte, claims)
		var group sync.WaitGroup
		for i, h := range net.Hosts[1:] {
			group.Go(func() { outputs[i] = h.Work(puzzle.Samples, puzzle.Samples) })
		}
		group.Wait()
		for i, h := range net.Hosts[1:] {
			net.Post(h.ClaimCommand(outputs[i]))
		}
		net.Seal()
		for _, h := range net.Hosts[1:] {
			h.Open()
		}
		net.Rule()
		b.StartTimer()

		r, start := serve(b, net), time.Now()
		h := r.start(0, Plan{})
		e := r.until(func(e *pb.Epoch) bool {
			return e.GetCounts().GetPassed() == claims || e.GetPhase() != pb.Phase_PHASE_VALIDATION
		})
		b.ReportMetric(100*time.Since(start).Seconds()/millis(production.GetValidationMs()).Seconds(), "%-of-window")
		if h.stop(); e.GetCounts().GetPassed() != claims {
			b.Fatalf("the window ended at %v", e.GetCounts())
		}
		b.ReportMetric(float64(h.Counters().Checks.Load()), "checks")
		b.ReportMetric(float64(h.Counters().Ballots.Load()), "ballots")
	}
}

// BenchmarkSelfCheck times what a host's check of its own samples adds between the seed and its opening.
func BenchmarkSelfCheck(b *testing.B) {
	net := ledgertest.New(b, ledgertest.Config{Weights: []uint64{1}, Tune: func(p *pb.Params) {
		p.Cost, p.MinScore = protocol.DefaultParams().GetCost(), puzzle.Samples
	}})
	own := net.Hosts[0]
	own.Claim(puzzle.Samples, puzzle.Samples)
	net.Seal()
	sealed, opening := net.Open().Summary(), own.OpeningCommand().GetOpening()
	for _, cores := range []int{1, 2, 8} {
		b.Run(fmt.Sprint("cores=", cores), func(b *testing.B) {
			h := New(Config{Network: own.Network, Key: own.Key, Pool: NewPool(cores)})
			c := newClaimant(&term{host: h, epoch: sealed})
			for b.Loop() {
				if err := c.checkOwn(b.Context(), sealed, opening); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
