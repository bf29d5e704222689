package wasm_test

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"flag"
	"os"
	"testing"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

var update = flag.Bool("update", false, "rewrite vectors/modules.json")

type unitVector struct {
	Job    string `json:"job"`
	Index  uint64 `json:"index"`
	Cost   uint32 `json:"cost"`
	Output string `json:"output"`
	// Steps is given only for a unit that does not fail.
	Steps  uint64 `json:"steps,omitempty"`
	Failed bool   `json:"failed"`
}

type moduleVector struct {
	Name   string       `json:"name"`
	Module string       `json:"module"`
	Units  []unitVector `json:"units"`
}

// vectorOf runs units that are given as pairs of a number and a cost.
func vectorOf(t *testing.T, name string, binary []byte, job puzzle.Job, units ...[2]uint64) moduleVector {
	v, m := moduleVector{Name: name, Module: hex.EncodeToString(binary)}, load(binary)
	for _, unit := range units {
		result := must(m.Run(t.Context(), job, unit[0], uint32(unit[1])))
		if result.Failure != nil {
			result.Steps = 0
		}
		v.Units = append(v.Units, unitVector{
			hex.EncodeToString(job[:]), unit[0], uint32(unit[1]), hex.EncodeToString(result.Output[:]), result.Steps, result.Failure != nil,
		})
	}
	return v
}

func TestVectors(t *testing.T) {
	const path, lastCost = "../../vectors/modules.json", wasm.MaxSteps/100 - 1
	job := puzzle.NewJob([]byte("network"), 1, []byte("challenge"), []byte("host"))
	first := func(count uint64) (units [][2]uint64) {
		for index := range count {
			units = append(units, [2]uint64{index, 1})
		}
		return units
	}
	named := func(name string, job puzzle.Job, units ...[2]uint64) moduleVector {
		return vectorOf(t, name, wasmtest.Named(name), job, units...)
	}
	vectors := []moduleVector{
		vectorOf(t, "matmul", matmul(), job, [2]uint64{0, 1}, [2]uint64{puzzle.MaxScore - 1, 3}),
		named("mix", job, [2]uint64{0, 1}, [2]uint64{1 << 32, 100_000}),
		named("state", job, first(2)...),
		named("grows", job, first(1)...),
		named("faults", job, first(8)...),
		named("nan", nanJob, first(48)...),
		named("stack", job, [2]uint64{0, deepest}, [2]uint64{0, deepest + 1}),
		named("steps", job, [2]uint64{82, lastCost}, [2]uint64{83, lastCost}),
		named("long", job, [2]uint64{lastLongIndex, lastLongCost}, [2]uint64{lastLongIndex + 1, lastLongCost}),
	}
	text := append(must(json.MarshalIndent(vectors, "", "  ")), '\n')
	if *update {
		must(0, os.WriteFile(path, text, 0o644))
	}
	if !bytes.Equal(text, must(os.ReadFile(path))) {
		t.Errorf("%s has changed; if that is meant, run this test with -update", path)
	}
}
