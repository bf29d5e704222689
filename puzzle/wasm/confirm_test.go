package wasm_test

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func flip(place int) func(*puzzle.Output) { return func(o *puzzle.Output) { o[place] ^= 1 } }

func TestABugInAnyOneEngineChangesNoConfirmedOutput(t *testing.T) {
	sound := load(wasmtest.Mix())
	want := run(sound, 5, 10).Output
	for engine, outvoted := range map[int]string{wasm.Compiler: "the compiler", wasm.Interpreter: "the interpreter", wasm.WazeroInterpreter: ""} {
		m := sound.Spoilt(engine, flip(0))
		got := must(m.Confirm(t.Context(), puzzle.Job{}, 5, 10))
		if got.Output != want || got.Outvoted != outvoted || puzzle.Confirmed(m.Puzzle(10)).Unit(puzzle.Job{}, 5) != want {
			t.Errorf("with a bug in engine %d it gives %+v, want %x", engine, got, want)
		}
		if err := m.Try(t.Context(), 10); outvoted != "" && (err == nil || !strings.Contains(err.Error(), outvoted+" gets unit 0 wrong")) {
			t.Errorf("with a bug in engine %d its trial gives %v", engine, err)
		}
	}
}

func TestOneEnginesWordConfirmsNothing(t *testing.T) {
	testmode.Full(t)
	sound := load(wasmtest.Mix())
	for name, m := range map[string]*wasm.Module{
		"two with bugs":            sound.Spoilt(wasm.Compiler, flip(0)).Spoilt(wasm.Interpreter, flip(1)),
		"a bug, and no compiler":   sound.Spoilt(wasm.Interpreter, flip(0)).With(wasm.Interpreter, wasm.WazeroInterpreter),
		"too deep for all but one": load(deepFrames()).With(wasm.Compiler, wasm.Interpreter),
	} {
		if got, err := m.Confirm(t.Context(), puzzle.Job{}, 0, deepest); err == nil || !strings.Contains(err.Error(), "has no result") {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func TestTheInterpreterKeepsTheLimitsExactly(t *testing.T) {
	testmode.Full(t)
	const lastCost, lastIndex = wasm.MaxSteps/100 - 1, 82
	for _, c := range []struct {
		module string
		index  uint64
		cost   uint32
	}{{"stack", 0, deepest}, {"stack", 0, deepest + 1}, {"steps", lastIndex, lastCost}, {"steps", lastIndex + 1, lastCost}, {"state", 0, 1}, {"grows", 0, 1}} {
		m := load(wasmtest.Named(c.module))
		want, got := run(m.With(wasm.Compiler), c.index, c.cost), run(m.With(wasm.Interpreter), c.index, c.cost)
		if got.Failure != nil {
			got.Steps = want.Steps
		}
		if got != want {
			t.Errorf("%+v gives %+v, and compiled %+v", c, got, want)
		}
	}
}

func TestTheInterpreterCanBeCancelled(t *testing.T) {
	m := load(wasmtest.Loops()).With(wasm.Interpreter)
	if got, err := m.Run(&cancelling{Context: t.Context()}, puzzle.Job{}, 0, 1); !errors.Is(err, context.Canceled) {
		t.Errorf("got %+v, %v", got, err)
	}
}

// deepFrames returns a module whose unit calls itself without end. The compiler keeps each local
// on the stack once for each block that sets it, and so runs out of that long before the rules do.
func deepFrames() []byte {
	const size = 200
	var sets [2][]byte
	var use []byte
	for i := range size {
		for shift := range sets {
			sets[shift] = join(sets[shift], []byte{0x41, 0}, vector(0), []byte{0}, number(16*(i+shift)), []byte{0x21}, number(6+i))
		}
		use = join(use, []byte{0x41, 0, 0x20}, number(6+i), vector(11), []byte{0}, number(16*i))
	}
	again, grow := []byte{0x20, 0, 0x20, 1, 0x20, 2, 0x20, 3, 0x20, 4, 0x20, 5, 0x10, 0, 0x1a}, []byte{0x41, 0, 0x40, 0, 0x1a}
	code := join(sets[0], slices.Repeat(ifStart, size), sets[1], again, slices.Repeat(join(ifEnd, grow), size), use)
	return module{locals: join([]byte{1}, number(size), []byte{tV128}), code: code}.binary()
}

func TestAUnitThatOverflowsTheCompilersStackFailsByTheRules(t *testing.T) {
	testmode.Full(t)
	m := load(deepFrames())
	if _, err := m.With(wasm.Compiler).Run(t.Context(), puzzle.Job{}, 0, 1); err == nil {
		t.Fatal("the compiler has a result, so this module no longer tests anything")
	}
	for _, run := range []func(context.Context, puzzle.Job, uint64, uint32) (wasm.Result, error){m.Run, m.Confirm} {
		if got, err := run(t.Context(), puzzle.Job{}, 0, 1); err != nil || !errors.Is(got.Failure, wasm.ErrStack) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
}

func TestMemoryInitOfAnActiveSegmentTraps(t *testing.T) {
	segments := map[byte][]byte{dataCount: {1}, data: []byte("\x01\x00\x41\x00\x0b\x01x")}
	m := load(module{sections: segments, code: []byte{0x41, 8, 0x41, 0, 0x41, 1, 0xfc, 8, 0, 0}}.binary())
	for engine := range wasm.Engines {
		if got := run(m.With(engine), 0, 1); !errors.Is(got.Failure, wasm.ErrTrap) {
			t.Errorf("engine %d gives %+v", engine, got)
		}
	}
}

func TestAnEngineThatCannotGoDeepEnoughIsNotAskedAgain(t *testing.T) {
	testmode.Full(t)
	asked := 0
	m := load(deepFrames()).Spoilt(wasm.Compiler, func(*puzzle.Output) { asked++ })
	for range 3 {
		if got, err := m.Confirm(t.Context(), puzzle.Job{}, 0, 1); err != nil || !errors.Is(got.Failure, wasm.ErrStack) {
			t.Errorf("got %+v, %v", got, err)
		}
	}
	if asked > 1 {
		t.Errorf("the compiler was asked %d times", asked)
	}
}

func TestTheDeepestCallsAreConfirmedWithNoCompiler(t *testing.T) {
	m := load(wasmtest.Named("stack")).With(wasm.Interpreter, wasm.WazeroInterpreter)
	for cost, want := range map[uint32]error{deepest: nil, deepest + 1: wasm.ErrStack} {
		if got, err := m.Confirm(t.Context(), puzzle.Job{}, 0, cost); err != nil || !errors.Is(got.Failure, want) {
			t.Errorf("at %d calls it gives %+v, %v", cost, got, err)
		}
	}
}
