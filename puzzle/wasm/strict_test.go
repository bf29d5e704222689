package wasm_test

import (
	"strings"
	"testing"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

func TestANewModuleMustBeValidWhereWazeroIsLenient(t *testing.T) {
	const zeros, nineBytes = "\x41\x00\x41\x00\x41\x00", "\x80\x80\x80\x80\x80\x80\x80\x80\x80"
	for name, c := range map[string]struct{ valid, invalid string }{
		"the type of a select":        {zeros + "\x1c\x01\x7f\x1a", zeros + "\x1c\x01\x7c\x1a"},
		"a select that is never run":  {"\x00\x1c\x01\x7f\x45\x1a", "\x00\x1c\x01\x7c\x45\x1a"},
		"an i32 with a stray top bit": {"\x41\x90\xe4\xd0\xb2\x07\x1a", "\x41\x90\xe4\xd0\xb2\x47\x1a"},
		"a negative i32":              {"\x41\x80\x80\x80\x80\x78\x1a", "\x41\x80\x80\x80\x80\x38\x1a"},
		"an i64 with a stray top bit": {"\x42" + nineBytes + "\x00\x1a", "\x42" + nineBytes + "\x40\x1a"},
		"a negative i64":              {"\x42" + nineBytes + "\x7f\x1a", "\x42" + nineBytes + "\x3f\x1a"},
	} {
		if err := wasm.Admit(running([]byte(c.valid)...)); err != nil {
			t.Errorf("%s: the valid form gives %v", name, err)
		}
		if err := wasm.Admit(running([]byte(c.invalid)...)); err == nil || !strings.Contains(err.Error(), "not valid WebAssembly") {
			t.Errorf("%s: the invalid form gives %v", name, err)
		}
	}
	if _, err := wasm.Load(t.Context(), running([]byte(zeros+"\x1c\x01\x7c\x1a")...)); err != nil {
		t.Errorf("one that a network may have stored no longer loads: %v", err)
	}
}

func TestAStoredModuleWhoseSelectNamesAnotherTypeIsCompiled(t *testing.T) {
	const zero, selectAsF64, store = "\x41\x00", "\x1c\x01\x7c", "\x36\x00\x00"
	binary := running([]byte(zero + "\x20\x05" + zero + "\x20\x05" + selectAsF64 + store + "\x41\x04\x20\x05" + store)...)
	compareEngines(t, randomCase{name: "a select of i32 as f64", binary: binary, jobs: make([]puzzle.Job, 1)}, nil)
}
