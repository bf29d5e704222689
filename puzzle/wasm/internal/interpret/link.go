package interpret

import (
	"unsafe"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// link is an instruction as its handler reads it. A handler is a few lines of assembly that do what the
// instruction does in Go, and then jump to the next one's. journal/faster-second-engine.md has the gain.
type link struct {
	handler uintptr
	// Slots, immediates, globals and places in the code are given as offsets in bytes.
	to, left, right, number uint32
}

const (
	linkSize  = unsafe.Sizeof(link{})
	valueSize = uint32(unsafe.Sizeof(value{}))
	opcodes   = int(meter.Vector) + 256
)

// opcodeOfKind names the handlers of the instructions that come from no one opcode.
var opcodeOfKind = map[kind]meter.Opcode{
	kindJump: opBr, kindJumpIf: opBrIf, kindJumpUnless: opIf, kindJumpTable: opBrTable, kindCharge: opLoop,
	kindSelect: opSelect, kindGlobalGet: opGlobalGet, kindGlobalSet: opGlobalSet,
}

// link gives each instruction its handler, if the processor has any.
//
// Handlers check only addresses in memory. So an instruction that names anything else out
// of bounds, as only a bug of the translator could make it, is left to Go and its checks.
func (f *function) link(globals int) {
	if !hasHandlers {
		return
	}
	f.links = make([]link, len(f.code))
	for at := range f.code {
		i := &f.code[at]
		if opcode, found := opcodeOfKind[i.kind]; found {
			i.opcode = opcode
		}
		number, inBounds := f.numberOf(at, globals)
		i.handled = i.opcode != opUnreachable && handlers[i.opcode] != 0 &&
			inBounds && int(max(i.to, i.left, i.right)) < f.slots && at+1 < len(f.code)
		f.links[at] = link{handler: handlers[opUnreachable]}
		if i.handled {
			f.links[at] = linkOf(i, number)
		}
	}
}

// linkOf names a lane as if it were a slot of its own.
func linkOf(i *instruction, number uint32) link {
	l := link{handler: handlers[i.opcode], to: i.to * valueSize, left: i.left * valueSize, right: i.right * valueSize, number: number}
	if i.kind == kindStore {
		l.right += uint32(i.laneAt)
	} else {
		l.left += uint32(i.laneAt)
	}
	return l
}

// numberOf returns an instruction's number as its handler reads it, and whether what that names exists.
func (f *function) numberOf(at, globals int) (_ uint32, inBounds bool) {
	i := &f.code[at]
	number := int(i.number)
	switch i.opcode {
	case opBr, opBrIf, opIf:
		return i.number * uint32(linkSize), number < len(f.code)
	case opBrTable:
		return i.number, at+1+number*tableEntrySize < len(f.code)
	case opSelect:
		return i.number * valueSize, number < f.slots
	case opGlobalGet, opGlobalSet:
		return i.number * valueSize, number < globals
	case opConst:
		return i.number * valueSize, number < len(f.immediates)
	case opShuffle:
		return i.number * valueSize, number+1 < len(f.immediates)
	}
	return i.number, true
}

// readLaneSizes has the bytes of a lane, for each vector instruction that extracts or stores one.
var readLaneSizes = map[meter.Opcode]uint8{21: 1, 22: 1, 24: 2, 25: 2, 27: 4, 29: 8, 31: 4, 33: 8, 88: 1, 89: 2, 90: 4, 91: 8}

// addImmediates keeps values for a handler, and returns the first one's place.
func (f *function) addImmediates(values ...value) uint32 {
	f.immediates = append(f.immediates, values...)
	return uint32(len(f.immediates) - len(values))
}

// shuffleMasks returns which byte of each operand goes to each place. A mask has its top bit where the other operand's does.
func shuffleMasks(indexes []byte) (ofLeft, ofRight value) {
	const none = 0x80
	left, right := lanes[uint8](place(&ofLeft)), lanes[uint8](place(&ofRight))
	for at, index := range indexes {
		left[at], right[at] = index, none
		if int(index) >= vectorSize {
			left[at], right[at] = none, index-uint8(vectorSize)
		}
	}
	return ofLeft, ofRight
}
