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

// list describes each instruction that has a handler, and returns the address of the first handler.
//
//go:noescape
func list(into *[mostListed]listing) (count int, first uintptr)

// enter runs a function's links from a byte offset on, with two values in the handlers' registers. It sets m.leftAt to the offset of
// the first link that it leaves to Go. Go cannot interrupt it, but every loop is charged, so it returns within stepsBetweenLooks.
//
//go:noescape
func enter(m *machine, links *link, at uintptr, frame, integer, lanes *value)
