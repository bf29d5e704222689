//go:build external

package wasm_test

import (
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/tetratelabs/wazero"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

// BenchmarkExample times one unit of the example in each way, on as many cores as -cpu gives.
func BenchmarkExample(b *testing.B) {
	const cost = 18 // about a millisecond
	ctx, built := b.Context(), matmul()
	p := load(built).Puzzle(cost)
	// The floor for Assay: no steps are counted, and each core keeps one instance.
	b.Run("bare wazero", func(b *testing.B) {
		b.RunParallel(func(units *testing.PB) {
			unit := must(wazero.NewRuntime(ctx).Instantiate(ctx, built)).ExportedFunction("unit")
			for units.Next() {
				must(unit.Call(ctx, 0, 0, 0, 0, 0, cost))
			}
		})
	})
	b.Run("module", func(b *testing.B) {
		b.RunParallel(func(units *testing.PB) {
			for units.Next() {
				p.Unit(puzzle.Job{}, 0)
			}
		})
	})
	b.Run("confirmed", func(b *testing.B) {
		confirmed := puzzle.Confirmed(p)
		b.RunParallel(func(units *testing.PB) {
			for units.Next() {
				confirmed.Unit(puzzle.Job{}, 0)
			}
		})
	})
	for _, flag := range []string{"-march=native", "-msse4.1"} {
		program := filepath.Join(b.TempDir(), "matmul")
		if exec.Command("clang", "-O3", flag, "-o", program, example+"matmul.c", example+"runner.c").Run() != nil {
			b.Logf("clang cannot build with %s here", flag)
			continue
		}
		b.Run("runner "+flag, func(b *testing.B) {
			r := must(runner.Start(ctx, runner.Config{Command: []string{program}, Copies: runtime.GOMAXPROCS(0)}, p, cost))
			defer r.Close()
			b.ResetTimer()
			b.RunParallel(func(units *testing.PB) {
				const batch = 128
				outputs := make([]byte, batch*puzzle.OutputSize)
				for done := 0; units.Next(); done++ {
					if done%batch == 0 {
						must(0, r.Work(ctx, puzzle.Job{}, 0, outputs))
					}
				}
			})
		})
	}
}
