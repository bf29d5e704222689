package wasm_test

import (
	"bytes"
	"maps"
	"slices"
	"sort"
	"strings"
	"testing"

	"kestrelgrid.example/assay/puzzle/wasm"
)

// hardShapes build modules that are hard on a compiler, of a size that grows with n.
var hardShapes = map[string]func(n int) []byte{
	"loops in a row": func(n int) []byte { return running(bytes.Repeat([]byte{0x03, 0x40, 0x20, 5, 0x0d, 0, 0x0b}, n)...) },
	"nested loops":   func(n int) []byte { return nested(n, nil, nil) },
	"nested loops over locals": func(n int) []byte {
		var code []byte
		for local := range n {
			code = join(code, []byte{0x20, 5, 0x20}, number(local+6), []byte{0x6a, 0x22}, number(local+6), []byte{0x21, 5})
		}
		return nested(n, join([]byte{1}, number(n), []byte{0x7f}), code)
	},
	"values held over branches": func(n int) []byte {
		return running(join(
			bytes.Repeat([]byte{0x20, 5, 0x28, 0, 0}, n), bytes.Repeat([]byte{0x20, 5, 0x04, 0x40, 0x0b}, n),
			bytes.Repeat([]byte{0x6a}, n-1), []byte{0x0f})...)
	},
	"floats": func(n int) []byte {
		return running(join([]byte{0x20, 5, 0xb2}, bytes.Repeat([]byte{0x91}, n), []byte{0xa8, 0x0f})...)
	},
	"divisions": func(n int) []byte {
		return running(join([]byte{0x20, 5}, bytes.Repeat([]byte{0x20, 5, 0x6d}, n), []byte{0x0f})...)
	},
	"conversions": func(n int) []byte {
		return running(join([]byte{0x20, 0}, bytes.Repeat([]byte{0xba, 0xb1}, n), []byte{0xa7, 0x0f})...)
	},
	"loads": func(n int) []byte {
		return running(join([]byte{0x20, 5}, bytes.Repeat([]byte{0x28, 0, 0}, n), []byte{0x0f})...)
	},
	"loads held": func(n int) []byte {
		return running(join(bytes.Repeat([]byte{0x20, 5, 0x67, 0x28, 0, 0}, n), bytes.Repeat([]byte{0x6a}, n-1), []byte{0x0f})...)
	},
	"many functions": func(n int) []byte {
		return repeated(n, join([]byte{0x20, 0}, bytes.Repeat([]byte{0xba, 0xb1}, 16_000), []byte{0xa7}))
	},
	"remainders": func(n int) []byte {
		return running(join([]byte{0x20, 5}, bytes.Repeat([]byte{0x20, 5, 0x6f}, n), []byte{0x0f})...)
	},
	"stored floats": func(n int) []byte {
		return running(bytes.Repeat([]byte{0x20, 5, 0x20, 5, 0xb2, 0x91, 0x38, 0, 0}, n)...)
	},
	"stored floats beside values": func(n int) []byte { return beside(100, bytes.Repeat([]byte{0x20, 5, 0x20, 6, 0x9f, 0x39, 0, 0}, n)) },
	"loops over floats": func(n int) []byte {
		return beside(20, bytes.Repeat(join(loopStart, []byte{0x20, 6, 0x9f, 0x21, 6}, loopEnd), n))
	},
	"floats held over branches": func(n int) []byte { return beside(1000, bytes.Repeat([]byte{0x02, 0x40, 0x20, 5, 0x0d, 0, 0x0b}, n)) },
	"divisions by a constant": func(n int) []byte {
		return running(join([]byte{0x20, 5}, bytes.Repeat([]byte{0x41, 7, 0x6f}, n), []byte{0x0f})...)
	},
	"many divisions by a constant": func(n int) []byte {
		return repeated(n, join([]byte{0x20, 5}, bytes.Repeat([]byte{0x41, 7, 0x70}, 16_000)))
	},
	"neighbours held": func(n int) []byte {
		var code []byte
		for factor := range n {
			code = join(code, []byte{0x20, 5}, i32Const(factor), []byte{0x6c, 0x28, 0, 0, 0x1a})
		}
		return running(join(code, code)...)
	},
	"few values in nested loops":  func(n int) []byte { return holding(20, n, loopStart, loopEnd, false) },
	"values in nested loops":      func(n int) []byte { return holding(200, n, loopStart, loopEnd, false) },
	"many values in nested loops": func(n int) []byte { return holding(1000, n, loopStart, loopEnd, false) },
	"values set in nested ifs":    func(n int) []byte { return holding(120, n, ifStart, ifEnd, true) },
	"many set in nested ifs":      func(n int) []byte { return holding(1000, n, ifStart, ifEnd, true) },
	"fills":                       func(n int) []byte { return running(bytes.Repeat([]byte{0x20, 5, 0x20, 5, 0x20, 5, 0xfc, 11, 0}, n)...) },
}

var loopStart, loopEnd, ifStart, ifEnd = []byte{0x03, 0x40}, []byte{0x20, 5, 0x0d, 0, 0x0b}, []byte{0x20, 5, 0x04, 0x40}, []byte{0x0b}

// holding is a module that keeps values in locals while it goes through nested blocks. The innermost uses them all, or sets them.
func holding(values, depth int, start, end []byte, sets bool) []byte {
	set, use := []byte{}, []byte{0x41, 0, 0x42, 0}
	for i := range values {
		set = join(set, []byte{0x20, 5, 0x29, 0}, number(8*i), []byte{0x21}, number(6+i))
		use = join(use, []byte{0x20}, number(6+i), []byte{0x7c})
	}
	use = join(use, []byte{0x37, 0, 0})
	inside := use
	if sets {
		inside = set
	}
	code := join(set, bytes.Repeat(start, depth), inside, bytes.Repeat(end, depth), use)
	return module{locals: join([]byte{1}, number(values), []byte{tI64}), code: code}.binary()
}

// beside is a module that keeps floats in locals while it runs some code, and then stores them.
func beside(values int, code []byte) []byte {
	var set, use []byte
	for i := range values {
		set = join(set, []byte{0x20, 5, 0x2b, 0}, number(8*i), []byte{0x21}, number(6+i))
		use = join(use, []byte{0x20, 5, 0x20}, number(6+i), []byte{0x39, 0}, number(8*i))
	}
	return module{locals: join([]byte{1}, number(values), []byte{tF64}), code: join(set, code, use)}.binary()
}

func TestANewModuleThatIsSlowToCompileIsRefusedButAStoredOneLoads(t *testing.T) {
	branchy := join(bytes.Repeat(loopStart, 12), bytes.Repeat(join(ifStart, ifEnd), 900), bytes.Repeat(loopEnd, 12), []byte{0x41, 0})
	for want, binary := range map[string][]byte{
		"merges in one function":   holding(200, 700, loopStart, loopEnd, false),
		"locals in one function":   holding(4000, 205, ifStart, ifEnd, true),
		"blocks within each other": holding(1, 1025, ifStart, ifEnd, true),
		"merges in all functions":  repeated(4, branchy),
	} {
		if err := wasm.Admit(binary); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	stored := holding(200, 30, loopStart, loopEnd, false)
	if _, err := wasm.Load(t.Context(), stored); err != nil || wasm.Admit(stored) == nil {
		t.Errorf("loading gives %v, and admitting %v", err, wasm.Admit(stored))
	}
	if err := wasm.Admit(matmul()); err != nil {
		t.Error(err)
	}
}

// repeated is a module of several functions with the same code.
func repeated(copies int, code []byte) []byte {
	return module{sections: map[byte][]byte{
		functions: join(number(copies), make([]byte, copies)),
		codes:     join(number(copies), bytes.Repeat(sized(join([]byte{0}, code, []byte{0x0b})), copies)),
	}}.binary()
}

func nested(depth int, locals, code []byte) []byte {
	return module{locals: locals, code: join(bytes.Repeat([]byte{0x03, 0x40}, depth), code, bytes.Repeat([]byte{0x20, 5, 0x0d, 0, 0x0b}, depth))}.binary()
}

// BenchmarkLoadAtTheLimits loads the largest module of each shape that is not refused.
func BenchmarkLoadAtTheLimits(b *testing.B) {
	for _, name := range slices.Sorted(maps.Keys(hardShapes)) {
		b.Run(name, func(b *testing.B) {
			shape := hardShapes[name]
			refused := func(n int) bool { return wasm.Admit(shape(n)) != nil }
			bound := 1
			for !refused(bound) {
				bound *= 2
			}
			binary := shape(sort.Search(bound, func(n int) bool { return refused(n + 1) }))
			b.ReportAllocs()
			for b.Loop() {
				load(binary)
			}
			b.ReportMetric(float64(len(binary)), "bytes")
		})
	}
}
