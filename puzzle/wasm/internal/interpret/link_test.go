package interpret

import (
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"os"
	"slices"
	"testing"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

type plainMemory []byte

func (m *plainMemory) Reallocate(size uint64) []byte {
	*m = append(*m, make([]byte, int(size)-len(*m))...)
	return *m
}

// withoutHandlers returns a copy of a program that runs in Go alone.
func withoutHandlers(p *Program) *Program {
	inGo := *p
	inGo.code = slices.Clone(p.code)
	for at := range inGo.code {
		inGo.code[at].handled = false
	}
	return &inGo
}

func TestHandlersEndAUnitExactlyWhereGoDoes(t *testing.T) {
	const modules, deepest = "../../wasmtest/modules/", (meter.MaxStack - 80) / 79
	for _, c := range []struct {
		file           string
		indexes, costs []uint64
	}{
		{modules + "stack.wasm", []uint64{0}, []uint64{1, 20, deepest, deepest + 1}},
		{modules + "faults.wasm", []uint64{0, 1, 2, 3, 4, 5, 6, 7, 8}, []uint64{1}},
		{modules + "loops.wasm", []uint64{0}, []uint64{1}},
		{"../../../../experiments/two-engines/calls.wasm", []uint64{0}, []uint64{1}},
	} {
		file, err := os.ReadFile(c.file)
		if err != nil {
			t.Fatal(err)
		}
		module, err := meter.Parse(file)
		if err != nil {
			t.Fatal(err)
		}
		linked := New(module.Program())
		inGo := withoutHandlers(linked)
		compare := func(index, cost uint64) (steps uint64) {
			describe := func(p *Program) string {
				outcome, err := p.Run(t.Context(), new(plainMemory), []uint64{1, 2, 3, 4, index, cost})
				steps = outcome.Steps
				return fmt.Sprint(outcome.Address, crc32.ChecksumIEEE(outcome.Memory), steps, err)
			}
			if got, want := describe(linked), describe(inGo); got != want {
				t.Errorf("%s, unit %d at cost %d within %d steps: got %s, want %s", c.file, index, cost, linked.MostSteps, got, want)
			}
			return steps
		}
		for _, index := range c.indexes {
			for _, cost := range c.costs {
				linked.MostSteps = 3 * stepsBetweenLooks
				all := compare(index, cost)
				for _, linked.MostSteps = range []uint64{all, all - 1, all * 3 / 4, all / 2, all / 7} {
					compare(index, cost)
				}
			}
		}
	}
}

func TestACallThroughTheTableChecksItsEntry(t *testing.T) {
	const i32 = "\x7f"
	plain, other := meter.Type{}, meter.Type{Params: i32}
	define := func(ofType meter.Type, code ...meter.Instruction) meter.Function {
		return meter.Function{
			Type: ofType, Variables: uint32(len(ofType.Params)), VariableTypes: ofType.Params, Steps: []uint32{1},
			Code: append(code, meter.Instruction{Opcode: opEnd}),
		}
	}
	// The first call makes room, so that the second is not left to Go for want of that.
	unit := define(other,
		meter.Instruction{Opcode: opCall, Immediates: []byte{1}},
		meter.Instruction{Opcode: opLocalGet, Immediates: []byte{0}},
		meter.Instruction{Opcode: opCallIndirect, Immediates: []byte{0, 0}})
	p := New(&meter.Program{
		Types: []meter.Type{plain, other, plain}, Functions: []meter.Function{unit, define(plain), define(other)},
		Table: []*uint32{new(uint32(1)), nil, new(uint32(2))}, MostSteps: 10,
	})
	for index, want := range map[uint64]error{0: nil, 1 << 32: nil, 1: trapTable, 2: trapType, 3: trapTable, math.MaxUint32: trapTable} {
		if _, err := p.Run(t.Context(), new(plainMemory), []uint64{index}); !errors.Is(err, want) {
			t.Errorf("entry %#x gives %v, want %v", index, err, want)
		}
	}
}
