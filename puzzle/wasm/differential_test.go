package wasm_test

import (
	"flag"
	"fmt"
	"iter"
	"math/rand/v2"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

var (
	firstSeed   = flag.Uint64("first-seed", 0, "the seed of the first random module")
	randomCount = flag.Uint64("modules", testmode.Pick[uint64](30, 1000), "how many random modules to try")
)

// randomCase is a module, and the jobs on which it is run.
type randomCase struct {
	name   string
	binary []byte
	jobs   []puzzle.Job
	// stateless is set if one instance will do for all the jobs.
	stateless bool
}

// shapedEvery seeds, there is also a module with the shapes that are tuned.
const shapedEvery = 5

func shapedCase(seed uint64) randomCase {
	return randomCase{name: fmt.Sprint("shaped seed ", seed), binary: randomModule(seed, true), jobs: edgeJobs(chance{rand.New(rand.NewPCG(seed, 1))}, 3)}
}

func randomCases() iter.Seq[randomCase] {
	return func(yield func(randomCase) bool) {
		for seed := *firstSeed; seed < *firstSeed+*randomCount; seed++ {
			jobs := edgeJobs(chance{rand.New(rand.NewPCG(seed, 1))}, 3)
			if !yield(randomCase{name: fmt.Sprint("seed ", seed), binary: randomModule(seed, false), jobs: jobs}) {
				return
			}
			if seed%shapedEvery == 0 && !yield(shapedCase(seed)) {
				return
			}
		}
	}
}

// edgeJobs returns jobs whose lanes are the values at which processors tend to differ, or random.
func edgeJobs(c chance, count int) (jobs []puzzle.Job) {
	for range count {
		jobs = append(jobs, puzzle.Job(c.edgeLanes(len(puzzle.Job{}))))
	}
	return jobs
}

// outcomes returns what one engine makes of each job: its output, and its steps unless it fails.
func outcomes(t *testing.T, m *wasm.Module, engine int, jobs []puzzle.Job) (all []string) {
	for _, job := range jobs {
		result, err := m.With(engine).Run(t.Context(), job, 0, 1)
		switch {
		case err != nil:
			all = append(all, err.Error())
		case result.Failure != nil:
			all = append(all, "fails")
		default:
			all = append(all, fmt.Sprintf("%x in %d steps", result.Output, result.Steps))
		}
	}
	return all
}

// compareEngines wants the same outcomes of every engine. With none to compare with, it takes those of the first.
func compareEngines(t *testing.T, c randomCase, want []string) {
	m := load(c.binary)
	if err := m.Uncompiled(); err != nil {
		t.Errorf("%s: %v", c.name, err)
		return
	}
	for engine := range wasm.Engines {
		got := outcomes(t, m, engine, c.jobs)
		if want == nil {
			want = got
		}
		for i := range got {
			if got[i] != want[i] {
				t.Errorf("%s, job %x: engine %d gives %s, want %s", c.name, c.jobs[i], engine, got[i], want[i])
				break
			}
		}
	}
}

func TestEnginesAgreeOnRandomModules(t *testing.T) {
	testmode.Full(t)
	for c := range randomCases() {
		compareEngines(t, c, nil)
	}
}
