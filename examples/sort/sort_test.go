package main

import (
	"encoding/hex"
	"os"
	"testing"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// checkModule wants a module to be accepted, and to give the known outputs and the runner's.
func checkModule(t *testing.T, path string) {
	t.Helper()
	const cost = 18
	binary, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	module, err := wasm.Load(t.Context(), binary)
	if err != nil {
		t.Fatal(err)
	}
	if err := module.Try(t.Context(), cost); err != nil {
		t.Fatal(err)
	}
	check := func(job puzzle.Job, index uint64, want string) {
		if got := module.Puzzle(cost).Unit(job, index); hex.EncodeToString(got[:]) != want {
			t.Errorf("unit %d of job %x is %x, want %s", index, job, got, want)
		}
	}
	check(puzzle.Job{}, 0, "35337e4e369dc9cd6e0b570af9867bc9")
	check(puzzle.Job{}, 1, "f12f2db9f6568feb0d161e9e4bd54600")
	job, last := puzzle.NewJob([]byte("network"), 1, []byte("challenge"), []byte("host")), uint64(puzzle.MaxScore-1)
	check(job, last, hex.EncodeToString(unit(job[:], last, cost)))
}

func TestTheModuleIsAcceptedAndGivesKnownOutputs(t *testing.T) { checkModule(t, "sort.wasm") }
