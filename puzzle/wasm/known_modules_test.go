package wasm_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/support/knownbug"
	"kestrelgrid.example/assay/puzzle/wasm"
)

func TestKnownIssueInvalidModuleAccepted(t *testing.T) {
	for name, code := range map[string]string{
		"a select of two i32 that is typed f64": "\x41\x00\x41\x00\x41\x00\x1c\x01\x7c\x1a",
		"an i32 constant with a stray top bit":  "\x41\x90\xe4\xd0\xb2\x47\x1a",
	} {
		_, err := wasm.Load(t.Context(), running([]byte(code)...))
		knownbug.Want(t, err != nil, "%s gives the error %v", name, err)
	}
}
