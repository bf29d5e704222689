//go:build !purego

package interpret

import (
	"unsafe"

	"golang.org/x/sys/cpu"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// These are for the assembler.
const (
	firstBulk             = int(meter.Bulk)
	firstVector           = int(meter.Vector)
	linkShift, valueShift = 5, 4
	maxStack              = meter.MaxStack
	frameShareAt          = unsafe.Offsetof(function{}.Function) + unsafe.Offsetof(meter.Function{}.Frame)
)

// This does not compile unless the shifts are right.
var _ [linkSize][valueSize]byte = [1 << linkShift][1 << valueShift]byte{}

var hasHandlers = cpu.X86.HasSSE41 && cpu.X86.HasSSSE3 && cpu.X86.HasPOPCNT

// list describes each instruction that has a handler, and returns the address of the first handler.
//
//go:noescape
func list(into *[mostListed]listing) (count int, first uintptr)

// enter runs links from a byte offset on, with two values in the handlers' registers, until one is left to Go.
// Go cannot interrupt it, but every loop and call is charged, so it returns within stepsBetweenLooks.
//
//go:noescape
func enter(m *machine, links *link, at uintptr, frame, integer, lanes *value)
