package wasm_test

import (
	"fmt"
	"math"
	"os"
	"path"
	"testing"
	"time"

	"kestrelgrid.example/assay/puzzle/wasm"
)

// BenchmarkEngines times a unit of five modules in the two engines that confirm it. On a busy machine, go by the least time.
func BenchmarkEngines(b *testing.B) {
	const others = "../../experiments/two-engines/"
	for _, c := range []struct {
		file string
		cost uint32
	}{
		{example + "matmul.wasm", 2}, {example + "matmul.wasm", 16}, {"../../examples/sort/sort.wasm", 5},
		{others + "nbody.wasm", 4}, {others + "kernels.wasm", 2}, {others + "calls.wasm", 4},
	} {
		module := load(must(os.ReadFile(c.file)))
		for place, name := range []string{wasm.Compiler: "compiler", wasm.Interpreter: "interpreter"} {
			b.Run(fmt.Sprint(path.Base(c.file), "/", c.cost, "/", name), func(b *testing.B) {
				engine, least := module.With(place), time.Duration(math.MaxInt64)
				for index := uint64(0); b.Loop(); index++ {
					start := time.Now()
					run(engine, index, c.cost)
					least = min(least, time.Since(start))
				}
				b.ReportMetric(float64(least.Microseconds()), "least-µs")
			})
		}
	}
}
