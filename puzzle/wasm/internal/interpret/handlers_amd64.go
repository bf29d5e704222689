//go:build !purego

package interpret

import (
	"golang.org/x/sys/cpu"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// These are for the assembler.
//
//nolint:unused // the linter does not read assembly
const (
	firstBulk   = int(meter.Bulk)
	firstVector = int(meter.Vector)
)

var hasHandlers = cpu.X86.HasSSE41 && cpu.X86.HasSSSE3

// handlers has the address of each opcode's handler, or 0. The assembly fills it.
var handlers [opcodes]uintptr

// enter runs a function's links from a byte offset on, and sets m.leftAt to that of the first that it leaves to Go.
// Go cannot interrupt it, but every loop is charged, so it returns within stepsBetweenLooks.
//
//go:noescape
func enter(m *machine, f *function, frame *value, at uintptr)
