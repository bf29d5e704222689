// Command engines times one unit of each of some modules: metered as a keeper runs it, and unmetered in wazero, in V8
// and as native code with 128-bit vectors. It prints the least time of each in µs. It needs node, clang and lld.
//
//	taskset -c 0 go run ./bench/engines [FILE:COST ...]
//
// A FILE is a module, or C source that is built as docs/benchmarks.md says. Native code is timed if FILE is C source
// or has such a file beside it. With no arguments it times the examples and all of modules/, from the repository's root.
package main

import (
	"context"
	_ "embed"
	"flag"
	"fmt"
	"log"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/tetratelabs/wazero"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

var (
	rounds = flag.Int("rounds", 5, "how often the engines take turns")
	units  = flag.Int("units", 40, "how many units an engine runs in its turn")

	//go:embed timers/v8.js
	v8Timer string
	//go:embed timers/native.c
	nativeTimer string
)

var usual = []string{
	"examples/matmul/matmul.wasm:16", "experiments/two-engines/nbody.wasm:32", "examples/sort/sort.wasm:16",
	"bench/engines/modules/sha256.c:16", "bench/engines/modules/graph.c:16", "bench/engines/modules/search.c:16",
	"bench/engines/modules/floats.c:16", "bench/engines/modules/align.c:16", "bench/engines/modules/machine.c:16",
	"bench/engines/modules/compress.c:16",
}

func main() {
	flag.Parse()
	cases := flag.Args()
	if len(cases) == 0 {
		cases = usual
	}
	dir := must(os.MkdirTemp("", "engines"))
	defer os.RemoveAll(dir)
	const row = "%-12v %5v %10v %9v %8v %8v %8v %8v %7v\n"
	fmt.Printf(row, "module", "cost", "steps", "output", "metered", "wazero", "V8", "native", "over V8")
	for _, c := range cases {
		file, number, _ := strings.Cut(c, ":")
		cost := uint32(must(strconv.ParseUint(number, 10, 32)))
		module, program := build(file, dir)
		binary := must(os.ReadFile(module))
		loaded := must(wasm.Load(context.Background(), binary))
		first := must(loaded.Run(context.Background(), puzzle.Job{}, 0, cost))
		must(0, first.Failure)
		must(0, loaded.Uncompiled())
		timers := []timer{metered(loaded, cost), bare(binary, cost), outside(cost, "node", "--no-liftoff", "-e", v8Timer, module)}
		if program != "" {
			timers = append(timers, outside(cost, program))
		}
		least := inTurns(timers)
		times := []string{"-", "-", "-", "-"}
		for i, took := range least {
			times[i] = fmt.Sprint(took.Microseconds())
		}
		fmt.Printf(row, filepath.Base(file), cost, first.Steps, fmt.Sprintf("%x", first.Output[:4]), times[0], times[1], times[2], times[3],
			fmt.Sprintf("%.2f", least[0].Seconds()/least[2].Seconds()))
	}
}

// build returns the paths of a file's module and of its native timer, which is empty if there is no C source.
func build(file, dir string) (module, program string) {
	source := strings.TrimSuffix(file, filepath.Ext(file)) + ".c"
	if _, err := os.Stat(source); err != nil {
		return file, ""
	}
	module, program = file, filepath.Join(dir, "native")
	if file == source {
		module = filepath.Join(dir, "module.wasm")
		output("clang", "--target=wasm32", "-O3", "-msimd128", "-mbulk-memory", "-nostdlib", "-Wl,--no-entry,--export=unit,--strip-all", "-o", module, source)
	}
	timerSource := filepath.Join(dir, "native.c")
	must(0, os.WriteFile(timerSource, []byte(nativeTimer), 0o600))
	output("clang", "-O3", "-msse4.1", "-ffp-contract=off", "-fno-math-errno", "-o", program, source, timerSource)
	return module, program
}

// timer runs some units, and returns the least time that one took.
type timer func() time.Duration

func inTurns(timers []timer) (least []time.Duration) {
	for _, t := range timers {
		least = append(least, t())
	}
	for range *rounds - 1 {
		for i, t := range timers {
			least[i] = min(least[i], t())
		}
	}
	return least
}

func inside(unit func(index uint64)) timer {
	return func() time.Duration {
		least := time.Duration(math.MaxInt64)
		for index := range uint64(*units) {
			start := time.Now()
			unit(index)
			least = min(least, time.Since(start))
		}
		return least
	}
}

func metered(module *wasm.Module, cost uint32) timer {
	return inside(func(index uint64) { must(module.Run(context.Background(), puzzle.Job{}, index, cost)) })
}

func bare(binary []byte, cost uint32) timer {
	ctx := context.Background()
	unit := must(wazero.NewRuntime(ctx).Instantiate(ctx, binary)).ExportedFunction("unit")
	return inside(func(index uint64) { must(unit.Call(ctx, 0, 0, 0, 0, index, uint64(cost))) })
}

// outside runs a program that takes a cost and a number of units, and prints the least nanoseconds.
func outside(cost uint32, command ...string) timer {
	command = append(command, fmt.Sprint(cost), fmt.Sprint(*units))
	return func() time.Duration { return must(time.ParseDuration(output(command...) + "ns")) }
}

func output(command ...string) string {
	program := exec.CommandContext(context.Background(), command[0], command[1:]...)
	program.Stderr = os.Stderr
	return strings.TrimSpace(string(must(program.Output())))
}

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}
