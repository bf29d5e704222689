// Command metering times one unit of a module under each way to bound it, and
// how long a looping unit then holds up the garbage collector.
//
//	go run ./experiments/metering examples/matmul/matmul.wasm 18
//
// The ways take turns, and each figure is the least of its rounds, so that a busy machine affects all alike.
package main

import (
	"context"
	"fmt"
	"math"
	"os"
	"runtime"
	"strconv"
	"time"

	"github.com/tetratelabs/wazero"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

const rounds = 300

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// bare runs a module as it is, in one instance that every unit shares.
func bare(ctx context.Context, binary []byte, config wazero.RuntimeConfig) func(cost uint32) {
	unit := must(wazero.NewRuntimeWithConfig(ctx, config).Instantiate(ctx, binary)).ExportedFunction("unit")
	return func(cost uint32) { must(unit.Call(ctx, 0, 0, 0, 0, 0, uint64(cost))) }
}

func metered(ctx context.Context, binary []byte) func(cost uint32) {
	module := must(wasm.Load(ctx, binary))
	return func(cost uint32) { must(module.Run(ctx, puzzle.Job{}, 0, cost)) }
}

func timed(f func()) time.Duration {
	start := time.Now()
	f()
	return time.Since(start)
}

func main() {
	ctx := context.Background()
	binary, cost := must(os.ReadFile(os.Args[1])), uint32(must(strconv.Atoi(os.Args[2])))
	ways := []struct {
		name  string
		build func([]byte) func(uint32)
	}{
		{"no bound, one instance", func(b []byte) func(uint32) { return bare(ctx, b, wazero.NewRuntimeConfig()) }},
		{"wazero's context checks", func(b []byte) func(uint32) {
			return bare(ctx, b, wazero.NewRuntimeConfig().WithCloseOnContextDone(true))
		}},
		{"steps, fresh instances", func(b []byte) func(uint32) { return metered(ctx, b) }},
	}
	runs, full, least := make([]func(uint32), len(ways)), make([]time.Duration, len(ways)), make([]time.Duration, len(ways))
	for i, way := range ways {
		runs[i], full[i], least[i] = way.build(binary), math.MaxInt64, math.MaxInt64
	}
	for range rounds {
		for i, run := range runs {
			full[i] = min(full[i], timed(func() { run(cost) }))
			least[i] = min(least[i], timed(func() { run(1) }))
		}
	}
	for i, way := range ways {
		fmt.Printf("%-25s unit %10v (%+6.1f%%)  at cost 1 %9v  a collection beside a long unit %v\n", way.name,
			full[i], 100*(float64(full[i])/float64(full[0])-1), least[i], collectBeside(way.build(wasmtest.Mix())))
	}
}

// collectBeside returns the longest that a collection, and a short sleep before it, takes while a unit runs.
func collectBeside(run func(uint32)) (longest time.Duration) {
	const longCost = 35_000_000
	done := make(chan struct{})
	go func() {
		run(longCost)
		close(done)
	}()
	for {
		longest = max(longest, timed(func() {
			time.Sleep(time.Millisecond)
			runtime.GC()
		}))
		select {
		case <-done:
			return longest
		default:
		}
	}
}
