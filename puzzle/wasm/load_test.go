package wasm_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
	"kestrelgrid.example/assay/puzzle/wasm/wasmtest"
)

func join(parts ...[]byte) []byte { return slices.Concat(parts...) }

func number(n int) []byte { return binary.AppendUvarint(nil, uint64(n)) }

func sized(content []byte) []byte { return join(number(len(content)), content) }

// The ids of sections.
const (
	types, imports, functions, tables, memories, globals, exports, elements, codes, data, dataCount = 1, 2, 3, 4, 5, 6, 7, 9, 10, 11, 12
)

// module builds what no assembler would. With no fields it is a valid module whose unit returns 0.
type module struct {
	// sections replace those with the same ids.
	sections map[byte][]byte
	// locals and code begin the unit's body.
	locals, code []byte
}

func (m module) binary() []byte {
	if m.locals == nil {
		m.locals = []byte{0}
	}
	usual := map[byte][]byte{
		types:     {1, 0x60, 6, 0x7e, 0x7e, 0x7e, 0x7e, 0x7e, 0x7f, 1, 0x7f},
		functions: {1, 0},
		memories:  {1, 0, 1},
		exports:   []byte("\x02\x04unit\x00\x00\x06memory\x02\x00"),
		codes:     join([]byte{1}, sized(join(m.locals, m.code, []byte{0x41, 0, 0x0b}))),
	}
	file := []byte("\x00asm\x01\x00\x00\x00")
	for _, id := range []byte{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, dataCount, codes, data, 13} {
		content, replaced := m.sections[id]
		if !replaced {
			content = usual[id]
		}
		if content != nil {
			file = join(file, []byte{id}, sized(content))
		}
	}
	return file
}

func with(id byte, content ...[]byte) []byte {
	return module{sections: map[byte][]byte{id: join(content...)}}.binary()
}

func running(code ...byte) []byte { return module{code: code}.binary() }

// hiddenLoop is valid, and returns at once. Its v128.const has a padded opcode, of which wazero reads
// only the first byte. It would then take the constant for code: an endless loop that no meter counts.
func hiddenLoop() []byte {
	never, paddedConst := []byte{0x41, 0, 0x04, 0x40, 0x00}, []byte{0xfd, 0x8c, 0x00}
	constant := []byte{0x0b, 0x03, 0x40, 0x0c, 0, 0x0b, 0x02, 0x40, 0x41, 0, 1, 1, 1, 1, 1, 1}
	return running(join(never, paddedConst, constant, []byte{0x1a, 0x0b})...)
}

type refusal struct {
	why    string
	binary []byte
}

func refusals() []refusal {
	huge, mix := number(math.MaxUint32), wasmtest.Mix()
	return []refusal{
		{"not WebAssembly", nil},
		{"not WebAssembly", []byte("\x7fELF")},
		{"wat2wasm", []byte("\n(module)")},
		{"a component", []byte("\x00asm\x0d\x00\x01\x00")},
		{"cut short", mix[:len(mix)-1]},
		{"out of order", join(mix, mix[8:])},
		{"section 13", with(13, []byte{0})},
		{"damaged", with(0, []byte{1, 0xff})},
		{"without WASI", wasmtest.ImportsFiles()},
		{`imports "env.sin"`, with(imports, []byte("\x01\x03env\x03sin\x00\x00"))},
		{`imports "assay.refuel"`, with(imports, []byte("\x01\x05assay\x06refuel\x00\x00"))},
		{`no function named "unit"`, with(exports, []byte("\x01\x06memory\x02\x00"))},
		{`no memory named "memory"`, with(exports, []byte("\x01\x04unit\x00\x00"))},
		{"must take five i64", with(types, []byte{1, 0x60, 0, 1, 0x7f})},
		{"2 results", with(types, []byte{1, 0x60, 0, 2, 0x7f, 0x7f})},
		{"1025 pages", with(memories, []byte{1, 0}, number(1025))},
		{"shared", with(memories, []byte{1, 3, 1, 1})},
		{"threads", running(0xfe, 3, 0)},
		{"relaxed SIMD", running(0xfd, 0x85, 2)},
		{"more bytes than it needs", hiddenLoop()},
		{"more bytes than it needs", running(0x00, 0xfd, 0x8e, 0x81, 0x00, 0x1a)},
		{"tail calls", running(0x12, 0)},
		{"on tables", running(0xfc, 15, 0)},
		{"do not fit its table", with(elements, []byte{1, 0, 0x41, 0, 0x0b, 1, 0})},
		{"do not fit its memory", with(data, []byte{1, 0, 0x41, 0x7f, 0x0b, 1, 0})},
		{"not valid", running(0x6a)},
		// A few bytes that ask for gigabytes.
		{"function types", with(types, huge)},
		{"functions", with(functions, huge)},
		{"table entries", with(tables, []byte{1, 0x70, 0}, huge)},
		{"globals", with(globals, huge)},
		{"exports", with(exports, huge)},
		{"element segments", with(elements, huge)},
		{"data segments", with(data, huge)},
		{"cut short", with(data, []byte{1, 1}, huge)},
		{"locals", module{locals: join([]byte{1}, huge, []byte{0x7f})}.binary()},
		{"br_table", running(join([]byte{0x0e}, huge)...)},
		// The meter's own global, local and type follow the module's.
		{"not valid", running(0x42, 0, 0x24, 0)},
		{"not valid", running(0x41, 0, 0x21, 6)},
		{"not valid", running(0x42, 0, 0x41, 0, 0x11, 1, 0, 0x1a)},
	}
}

func TestARefusalSaysWhy(t *testing.T) {
	large := []refusal{
		{"too large", wasmtest.TooLarge()},
		{"too long to compile", running(bytes.Repeat([]byte{0x03, 0x40, 0x0b}, 10_000)...)},
		{"instructions in one function", running(make([]byte, 1<<15)...)},
		{"instructions, and the limit", repeated(9, make([]byte, 30_000))},
	}
	for i, r := range append(refusals(), large...) {
		if _, err := wasm.Load(t.Context(), r.binary); err == nil || !strings.Contains(err.Error(), r.why) {
			t.Errorf("module %d: got %v, want %q", i, err, r.why)
		}
	}
}

func TestCustomSectionsAreNotRead(t *testing.T) {
	hugeNames := with(0, []byte("\x04name\x01\x05"), number(math.MaxUint32))
	if got := run(load(hugeNames), 0, 1); got.Failure != nil {
		t.Error(got.Failure)
	}
}

// FuzzModule checks that any file is refused, or else gives one result in every engine.
func FuzzModule(f *testing.F) {
	for _, r := range refusals() {
		f.Add(r.binary, uint64(0))
	}
	for _, name := range []string{"mix", "state", "steps", "stack", "faults", "nan"} {
		f.Add(wasmtest.Named(name), uint64(3))
	}
	f.Add(matmul(), uint64(0))
	f.Fuzz(func(t *testing.T, binary []byte, index uint64) {
		compiled, err := wasm.Load(t.Context(), binary)
		if err != nil {
			if !strings.HasPrefix(err.Error(), "the module is refused") {
				t.Fatalf("a valid module did not compile: %v", err)
			}
			return
		}
		if err := compiled.Uncompiled(); err != nil {
			t.Fatal(err)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		defer cancel()
		var results [wasm.Engines]wasm.Result
		for engine := range results {
			results[engine], err = compiled.With(engine).Run(ctx, nanJob, index, 2)
			if errors.Is(err, context.DeadlineExceeded) || engine != wasm.Interpreter && err != nil && strings.Contains(err.Error(), "stack overflow") {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			a, b := results[wasm.Compiler], results[engine]
			if a.Output != b.Output || a.Steps != b.Steps || (a.Failure == nil) != (b.Failure == nil) || a.Failure != nil && a.Output != (puzzle.Output{}) {
				t.Fatalf("compiled it gives %+v, and in engine %d %+v", a, engine, b)
			}
		}
	})
}
