package keeper_test

import (
	"context"
	"runtime"
	"sync"
	"testing"

	"kestrelgrid.example/assay/internal/keeper/keepertest"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// BenchmarkCall reports the cost of the lightest call that reads the ledger, with the client's share.
func BenchmarkCall(b *testing.B) {
	c := keepertest.New(b, keepertest.Options{})
	lone := c.Client.At(1)
	b.ReportAllocs()
	for b.Loop() {
		get(lone.Watch(b.Context(), &pb.WatchRequest{KnownGeneration: 1}))
	}
}

// BenchmarkWaitingCall reports the goroutine stacks that a long poll holds, with the client's share.
// Run it with -benchtime 1x.
func BenchmarkWaitingCall(b *testing.B) {
	const calls = 2000
	c := keepertest.New(b, keepertest.Options{})
	stacks := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.StackInuse)
	}
	before, lone := stacks(), c.Client.At(1)
	ctx, leave := context.WithCancel(b.Context())
	var waiting sync.WaitGroup
	for range calls {
		waiting.Go(func() { _, _ = lone.Watch(ctx, &pb.WatchRequest{AfterRevision: 1 << 60, WaitMs: 30_000}) })
	}
	goroutines := 0
	c.Until("no more goroutines start", func() bool {
		last := goroutines
		goroutines = runtime.NumGoroutine()
		return goroutines > 2*calls && goroutines <= last
	})
	b.ReportMetric((stacks()-before)/calls, "stack-B/call")
	leave()
	waiting.Wait()
}
