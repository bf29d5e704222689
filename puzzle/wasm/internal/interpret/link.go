package interpret

import (
	"math"
	"slices"
	"unsafe"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// link is an instruction as its handler reads it. The handler may run the next link's instruction too.
// That link still has a handler of its own, so a jump or Go can go on at any of them.
type link struct {
	handler uintptr
	// number is how far a jump goes, where an access ends, or the offset or address of what it needs, all in bytes.
	// An address holds as long as the program, since Go moves nothing on its heap.
	number uint64
	// Slots are given as offsets in bytes.
	to, left, right uint32
	// added is the steps that it charges, the addend of an address, the type that it calls, or the stack that it frees.
	added uint32
}

const (
	linkSize  = unsafe.Sizeof(link{})
	valueSize = uint32(unsafe.Sizeof(value{}))
)

// opcodeOfKind names the handlers of the instructions that come from no one opcode.
var opcodeOfKind = map[kind]meter.Opcode{
	kindJump: opBr, kindJumpIf: opBrIf, kindJumpUnless: opIf, kindJumpTable: opBrTable, kindCharge: opLoop,
	kindCall: opCall, kindCallIndirect: opCallIndirect, kindEnter: opBlock, kindReturn: opReturn,
	kindSelect: opSelect, kindGlobalGet: opGlobalGet, kindGlobalSet: opGlobalSet,
}

// held says which slot's value one of the handlers' registers has.
type held struct {
	slot slot
	form form
}

// registers is what the handlers have at hand. A processor takes up to ten cycles to read what it has just stored.
type registers struct{ integer, lanes held }

func (r *registers) has(h held) bool { return h.form != asNothing && (r.integer == h || r.lanes == h) }

func (r *registers) put(h held) {
	switch h.form {
	case asNothing:
	case asInteger:
		r.integer = h
	default:
		r.lanes = h
	}
}

// pass follows a handler, which takes one slot and may write another.
func (r *registers) pass(h *handler, left, to slot) {
	r.put(held{left, h.takes})
	if h.gives == asNothing {
		return
	}
	for _, old := range []*held{&r.integer, &r.lanes} {
		if old.slot == to {
			*old = held{}
		}
	}
	r.put(held{to, h.gives})
}

// entry is a place in the table as a handler reads it: its function's type, or noType, and the offset of its first link.
type entry struct{ typeNumber, link uint32 }

const noType = math.MaxUint32

// link gives each instruction its handler, if the processor has any.
func (p *Program) link() {
	if !hasHandlers {
		return
	}
	p.typeNumbers = map[meter.Type]uint32{}
	for number, t := range p.Types {
		p.typeNumbers[t] = uint32(number)
	}
	p.entries = slices.Repeat([]entry{{typeNumber: noType}}, len(p.Table))
	for at, index := range p.Table {
		if index != nil {
			f := &p.functions[*index]
			p.entries[at] = entry{p.typeNumbers[f.Type], uint32(f.first) * uint32(linkSize)}
		}
	}
	p.links = make([]link, len(p.code))
	isJoin := p.joins()
	for index := range p.functions {
		p.linkFunction(&p.functions[index], isJoin)
	}
}

// linkFunction picks the handlers that have the least to fetch.
//
// Handlers check only addresses in memory, the table, and room for a frame. So an instruction that names anything else out
// of bounds, as only a bug of the translator could make it, is left to Go and its checks.
func (p *Program) linkFunction(f *function, isJoin []bool) {
	var now registers
	// before is the last instruction's handler if that can begin a pair, and skipped is the bytes of it that are not needed.
	var before *handler
	var skipped uintptr
	for at := f.first; at < f.end; at++ {
		i := &p.code[at]
		h := handlers.byOpcode[i.handlerOpcode()]
		l, inBounds := p.linkOf(f, at)
		if h == nil || !inBounds {
			p.links[at], now, before = link{handler: handlers.exit(), to: i.to * valueSize}, registers{}, nil
			continue
		}
		if isJoin[at] {
			now = registers{}
		}
		left, right := l.left, l.right
		if other := handlers.swapped(h); other != nil && !now.has(held{left, h.takes}) && now.has(held{right, other.takes}) {
			h, left, right = other, right, left
		}
		atHand := now.has(held{left, h.takes})
		if before != nil && before.isCommon && h.isCommon {
			p.links[at-1].handler = handlers.pair(before, h, atHand) + skipped
		}
		before, skipped = h, 0
		if atHand {
			skipped = fetchSizes[h.takes]
		}
		l.handler, l.to, l.left, l.right = handlers.alone(h)+skipped, i.to*valueSize, left*valueSize+uint32(i.laneAt), right*valueSize
		p.links[at], i.handled, i.atHand = l, true, now
		now.pass(h, left, i.to)
	}
}

func (i *instruction) handlerOpcode() meter.Opcode {
	opcode, found := opcodeOfKind[i.kind]
	if !found {
		opcode = i.opcode
	}
	if i.kind == kindJumpIfCompared {
		opcode += jumping
	}
	if i.movesVector {
		opcode += ofVectors
	}
	return opcode
}

// joins marks the instructions that can be reached other than from the one before.
func (p *Program) joins() []bool {
	isJoin := make([]bool, len(p.code)+1)
	for at, i := range p.code {
		if i.kind.leadsToNumber() {
			isJoin[min(int(i.number), len(p.code))] = true
		}
		// Such an instruction is followed by an entry of a table, or by the place to which a call returns.
		if slices.Contains([]kind{kindJump, kindJumpTable, kindCall, kindCallIndirect, kindReturn}, i.kind) {
			isJoin[at+1] = true
		}
	}
	return isJoin
}

// linkOf returns an instruction's link, with no handler yet and with operands by their slots, and whether all that it names exists.
// A handler's left operand is the one that tends to be computed last: the value of a store, and the condition of a select.
func (p *Program) linkOf(f *function, at int) (l link, inBounds bool) {
	i := &p.code[at]
	number := int(i.number)
	l, inBounds = link{left: i.left, right: i.right}, true
	switch {
	case i.kind.leadsToNumber():
		if number+1 < f.end && p.code[number].kind == kindCharge {
			l.added = p.code[number].number
			number++
		}
		l.number, inBounds = uint64(number-at)*uint64(linkSize), f.first < number && number < f.end
	case i.kind == kindJumpTable:
		l.number, inBounds = uint64(number), at+1+number*tableEntrySize < f.end
	case i.kind == kindCharge:
		l.added = i.number
	case i.kind == kindCall:
		l.number = uint64(p.functions[number].first-at) * uint64(linkSize)
	case i.kind == kindCallIndirect:
		l.number, l.added = uint64(uintptr(place(p))), p.typeNumbers[p.Types[number]]
	case i.kind == kindEnter:
		l.number, l.left, l.right, l.added = uint64(uintptr(place(f))), slot(len(f.Params)), f.Variables, f.Steps[0]
		inBounds = l.left <= l.right && int(f.Variables)+len(f.constants) <= f.slots
	case i.kind == kindReturn:
		l.added = i.number
	case i.kind == kindSelect:
		l.left, l.right, l.number, inBounds = i.number, i.left, uint64(i.right*valueSize), number < f.slots
	case i.kind == kindGlobalGet, i.kind == kindGlobalSet:
		l.number, inBounds = uint64(i.number*valueSize), number < len(p.Globals)
	case i.kind == kindLoad:
		l.number, l.added = uint64(i.number)+uint64(i.size), i.addend
	case i.kind == kindStore:
		l.left, l.right, l.number, l.added = i.right, i.left, uint64(i.number)+uint64(i.size), i.addend
	case i.opcode == opConst:
		l.number, inBounds = f.addressOfImmediates(number, 1)
	case i.opcode == opShuffle:
		l.number, inBounds = f.addressOfImmediates(number, 2)
	}
	return l, inBounds && int(max(i.to, i.left, i.right)) < f.slots && at+1 < f.end
}

func (f *function) addressOfImmediates(first, count int) (_ uint64, exist bool) {
	if first+count > len(f.immediates) {
		return 0, false
	}
	return uint64(uintptr(place(&f.immediates[first]))), true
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
