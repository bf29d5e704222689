package interpret

import "kestrelgrid.example/assay/puzzle/wasm/internal/meter"

// A handler is a few lines of assembly that do what one or two instructions do in Go, and then jump
// to the next handler. That jump costs more than most instructions. journal/interpreter-in-pairs.md has the gains.
const (
	// handlerSize is the bytes that each handler has to fit in.
	handlerSize = 128
	mostListed  = 512
)

// These are added to an opcode, to name another handler for the instruction.
const (
	// ofVectors moves vectors, where the plain handler moves scalars.
	ofVectors = 0x400 << iota
	// reversed takes the operands in the other order.
	reversed
	// jumping jumps if a comparison holds.
	jumping
)

// form is how a handler holds a value. Floats and vectors share a register.
type form uint8

const (
	asNothing form = iota
	asInteger
	asFloat
	asLanes
)

// fetchSizes has the bytes of code with which a handler fetches its left operand. It is entered behind them if that is at hand.
var fetchSizes = [...]uintptr{asInteger: 7, asFloat: 8, asLanes: 8}

// listing is what the assembly says of an instruction.
type listing struct {
	opcode       meter.Opcode
	takes, gives form
	isCommon     bool
}

// handler is a listing and its place in the list. The common ones come first.
type handler struct {
	listing
	index int
}

// handlerTable finds handlers. Those for each instruction alone come first, then two for each pair of common ones, and then the exit.
type handlerTable struct {
	byOpcode map[meter.Opcode]*handler
	common   int
	first    uintptr
}

var handlers = listHandlers()

func listHandlers() handlerTable {
	var listed [mostListed]listing
	count, first := list(&listed)
	t := handlerTable{byOpcode: map[meter.Opcode]*handler{}, first: first}
	for index, l := range listed[:count] {
		t.byOpcode[l.opcode] = &handler{l, index}
		if l.isCommon {
			t.common++
		}
	}
	return t
}

func (t *handlerTable) at(index int) uintptr { return t.first + uintptr(index)*handlerSize }

func (t *handlerTable) alone(h *handler) uintptr { return t.at(h.index) }

// pair returns the handler of two common instructions. If atHand is set, the second does not fetch its left operand.
func (t *handlerTable) pair(first, second *handler, atHand bool) uintptr {
	return t.at(len(t.byOpcode) + 2*(first.index*t.common+second.index) + int(truth(atHand)))
}

// exit returns the handler that leaves its instruction to Go.
func (t *handlerTable) exit() uintptr { return t.at(len(t.byOpcode) + 2*t.common*t.common) }

// mirrors has, for some opcodes, the one that gives the same result for swapped operands. Handlers make no NaN, so floats count too.
var mirrors = func() map[meter.Opcode]meter.Opcode {
	// Less and greater, with and without equality.
	all := bothWays(map[meter.Opcode]meter.Opcode{
		0x48: 0x4a, 0x49: 0x4b, 0x4c: 0x4e, 0x4d: 0x4f, 0x53: 0x55, 0x54: 0x56, 0x57: 0x59, 0x58: 0x5a, 0x5d: 0x5e, 0x5f: 0x60, 0x63: 0x64, 0x65: 0x66,
	})
	// Equality, sums, products and the operations on bits.
	for _, opcode := range []meter.Opcode{0x46, 0x47, 0x51, 0x52, 0x5b, 0x5c, 0x61, 0x62, 0x6a, 0x6c, 0x71, 0x72, 0x73, 0x7c, 0x7e, 0x83, 0x84, 0x85, 0x92, 0x94, 0xa0, 0xa2} {
		all[opcode] = opcode
	}
	for _, number := range []meter.Opcode{78, 80, 81, 110, 142, 149, 174, 181, 186, 206, 213, 228, 230, 240, 242} {
		all[meter.Vector+number] = meter.Vector + number
	}
	return all
}()

// swapped returns the handler that does the same with the operands swapped, or nil.
func (t *handlerTable) swapped(h *handler) *handler {
	if mirror, found := mirrors[h.opcode&^jumping]; found {
		return t.byOpcode[mirror+h.opcode&jumping]
	}
	return t.byOpcode[h.opcode+reversed]
}
