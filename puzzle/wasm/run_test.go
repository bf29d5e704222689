package wasm_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"runtime"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func load(binary []byte) *wasm.Module { return must(wasm.Load(context.Background(), binary)) }

func run(m *wasm.Module, index uint64, cost uint32) wasm.Result {
	return must(m.Run(context.Background(), puzzle.Job{}, index, cost))
}

func TestNothingCarriesOverBetweenUnits(t *testing.T) {
	testmode.Full(t)
	state, grows := load(wasmtest.Named("state")), load(wasmtest.Grows())
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			for range 3 {
				if got := run(state, 0, 1); string(got.Output[:]) != "\x01\x00\x00\x00data\x2a\x00\x00\x00once" {
					t.Errorf("a unit found %q, %v", got.Output, got.Failure)
				}
				// 1,024 pages, with nothing in them from either module.
				if got := run(grows, 0, 1); got.Output != (puzzle.Output{1: 4}) || got.Memory != wasm.MaxMemory {
					t.Errorf("a unit that grows its memory found %+v", got)
				}
			}
		})
	}
	group.Wait()
}

func TestStepsAreCountedExactly(t *testing.T) {
	m := load(wasmtest.Named("steps"))
	const lastCost, lastIndex = wasm.MaxSteps/100 - 1, 82
	for _, c := range [][2]uint32{{1, 0}, {1, 5}, {50_000, 3}, {lastCost, lastIndex}} {
		cost, index := c[0], uint64(c[1])
		if got, want := run(m, index, cost), 18+100*uint64(cost)+index; got.Steps != want || got.Failure != nil {
			t.Errorf("at cost %d, unit %d gave %+v, want %d steps", cost, index, got, want)
		}
	}
	if got := run(m, lastIndex+1, lastCost); !errors.Is(got.Failure, wasm.ErrSteps) || got.Output != (puzzle.Output{}) {
		t.Errorf("one step too many gave %+v", got)
	}
}

// With these, long.wat takes all the steps that it may.
const lastLongCost, lastLongIndex = wasm.MaxLongSteps/1000 - 1, 984

func TestALongUnitHasTenTimesTheStepsInEveryEngine(t *testing.T) {
	testmode.Full(t)
	for _, engine := range []int{wasm.Compiler, wasm.Interpreter, wasm.WazeroInterpreter} {
		m := load(wasmtest.Named("long")).With(engine)
		if got := run(m, lastLongIndex, lastLongCost); got.Steps != wasm.MaxLongSteps || got.Failure != nil {
			t.Errorf("in engine %d, the longest unit gave %+v", engine, got)
		}
		if got := run(m, lastLongIndex+1, lastLongCost); !errors.Is(got.Failure, wasm.ErrSteps) {
			t.Errorf("in engine %d, one step too many gave %+v", engine, got)
		}
	}
}

// A stored module may have such an export by chance.
func TestAModuleThatAlsoExportsUnitKeepsItsLimit(t *testing.T) {
	both := load(bytes.Replace(wasmtest.Named("long"), []byte("UNIT"), []byte("unit"), 1))
	_, err := both.TryUnit(t.Context(), puzzle.Job{}, 0, wasm.MaxSteps/1000)
	if !errors.Is(err, wasm.ErrSteps) || !strings.Contains(err.Error(), `exported as "long_unit"`) {
		t.Errorf("a unit of too many steps gives %v", err)
	}
}

// deepest is the most calls that stack.wat can nest.
const deepest = (1<<19 - 80) / 79

func TestTheStackIsCountedExactly(t *testing.T) {
	m := load(wasmtest.Named("stack"))
	if got := run(m, 0, deepest); got.Failure != nil {
		t.Errorf("the deepest calls that fit failed: %v", got.Failure)
	}
	for _, depth := range []uint32{deepest + 1, math.MaxUint32} {
		if got := run(m, 0, depth); !errors.Is(got.Failure, wasm.ErrStack) {
			t.Errorf("%d calls gave %+v", depth, got)
		}
	}
}

func TestARuntimesOwnLimitIsNoFailureOfTheUnit(t *testing.T) {
	testmode.Full(t)
	m := load(deepFrames()).With(wasm.Compiler)
	if got, err := m.Run(t.Context(), puzzle.Job{}, 0, 1); err == nil {
		t.Errorf("the compiler has too little stack, but gave %+v", got)
	}
}

func TestAUnitThatFailsGivesZerosAndLeavesTheOthersAlone(t *testing.T) {
	m := load(wasmtest.Named("faults"))
	whys := []string{"divide by zero", "out of bounds", "invalid conversion", "invalid table access", "type mismatch", "unreachable", "address outside"}
	outputs := bytes.Repeat([]byte{1}, (len(whys)+1)*puzzle.OutputSize)
	if err := puzzle.Work(t.Context(), m.Puzzle(1), puzzle.Job{}, 0, outputs); err != nil {
		t.Fatal(err)
	}
	if want := string(make([]byte, len(whys)*puzzle.OutputSize)) + "the last address"; string(outputs) != want {
		t.Errorf("the outputs are %q", outputs)
	}
	if count, last := m.Failures(); count != uint64(len(whys)) || !errors.Is(last, wasm.ErrAddress) {
		t.Errorf("%d failures were counted, and the last is %v", count, last)
	}
	for index, why := range whys {
		if got := run(m, uint64(index), 1); got.Failure == nil || !strings.Contains(got.Failure.Error(), why) {
			t.Errorf("unit %d failed with %v, want %q", index, got.Failure, why)
		}
	}
}

// nanJob has a negative NaN with a payload, as an f32 and as an f64.
var nanJob = puzzle.Job{0x21, 0x43, 0xa5, 0xff, 0x21, 0x43, 0xf5, 0xff}

func TestEveryNaNIsTheCanonicalOne(t *testing.T) {
	const nan32, nan64, perShape = "\x00\x00\xc0\x7f", "\x00\x00\x00\x00\x00\x00\xf8\x7f", 12
	p := load(wasmtest.Named("nan")).Puzzle(1)
	for shape, lanes := range []string{nan32, nan64, strings.Repeat(nan32, 4), nan64 + nan64} {
		for i := range perShape {
			index := uint64(shape*perShape + i)
			var want puzzle.Output
			copy(want[:], lanes)
			if isDemotion := shape == 2 && i == perShape-1; isDemotion {
				clear(want[8:])
			}
			if got := p.Unit(nanJob, index); got != want {
				t.Errorf("instruction %d gave %x, want %x", index, got, want)
			}
		}
	}
	var nine puzzle.Job
	binary.LittleEndian.PutUint64(nine[:], math.Float64bits(9))
	const f64x2Sqrt = 3*perShape + 4
	if got := p.Unit(nine, f64x2Sqrt); math.Float64frombits(binary.LittleEndian.Uint64(got[8:])) != 3 {
		t.Errorf("the root of 9 is %x", got)
	}
}

// cancelling is a context that ends on the third look, after a garbage collection.
type cancelling struct {
	context.Context
	looks int
}

func (c *cancelling) Err() error {
	c.looks++
	if c.looks < 3 {
		return nil
	}
	runtime.GC()
	return context.Canceled
}

func TestALoopReturnsToGoAndCanBeCancelled(t *testing.T) {
	m := load(wasmtest.Loops())
	err := puzzle.Compute(&cancelling{Context: t.Context()}, m.Puzzle(1), make([]puzzle.Unit, 1), make([]puzzle.Output, 1))
	if failures, _ := m.Failures(); !errors.Is(err, context.Canceled) || failures > 0 {
		t.Errorf("got %v, and %d failures", err, failures)
	}
	if got := run(m, 0, 1); !errors.Is(got.Failure, wasm.ErrSteps) {
		t.Errorf("left alone, it gave %+v", got)
	}
}

// slowly is a context that takes a minute of virtual time whenever the runtime looks into it.
type slowly struct{ context.Context }

func (s slowly) Value(key any) any {
	time.Sleep(time.Minute)
	return s.Context.Value(key)
}

func TestATrialGivesUpOnASlowUnitWithoutCallingItFailed(t *testing.T) {
	m := load(wasmtest.Loops())
	synctest.Test(t, func(t *testing.T) {
		_, err := m.TryUnit(slowly{t.Context()}, puzzle.Job{}, 0, 1)
		if failures, _ := m.Failures(); err == nil || !strings.Contains(err.Error(), "takes over 10s") || failures > 0 {
			t.Errorf("got %v, and %d failures", err, failures)
		}
	})
}

func TestTryRefusesModulesThatAreNoUse(t *testing.T) {
	const i64Const, i64Xor, i64And = 0x42, 0x85, 0x83
	// outputting stores the result of some code as its output, with a bit set.
	outputting := func(code ...byte) []byte {
		return module{code: join([]byte{0x41, 0}, code, []byte{i64Const, 0x20, 0x84, 0x37, 0, 0})}.binary()
	}
	for want, binary := range map[string][]byte{
		"unit 2 fails at cost 1: it trapped": wasmtest.TrapsOn(2),
		"4 zero bytes":                       module{}.binary(),
		"unit 1 has the output":              outputting(0x20, 0),
		"unit 256 has the output":            outputting(0x20, 4, i64Const, 0x0f, i64And),
		// Only the output's first 4 bytes count.
		"unit 4294967296 has the output": outputting(0x20, 4),
		"differ in word 0":               outputting(0x20, 4, 0x20, 4, i64Const, 28, 0x88, i64Xor),
	} {
		if err := load(binary).Try(t.Context(), 1); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	for _, binary := range [][]byte{wasmtest.Mix(), matmul()} {
		if err := load(binary).Try(t.Context(), 1); err != nil {
			t.Error(err)
		}
	}
}
