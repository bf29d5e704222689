package wasm

import (
	_ "unsafe" // for go:linkname

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// wazeroCallDepth is how deep calls may go in wazero's interpreter. It is 2,000 unless it is changed, and has no option.
//
//go:linkname wazeroCallDepth github.com/tetratelabs/wazero/internal/engine/interpreter.callStackCeiling
var wazeroCallDepth int

// The rules' limit must come first, or a machine with no compiler could not confirm a deep unit.
func init() { wazeroCallDepth = 2 * meter.MostCalls }
