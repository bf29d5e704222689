package interpret

import (
	"encoding/binary"
	"slices"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// Program is a module that is ready to be interpreted. It is safe for concurrent use.
type Program struct {
	*meter.Program
	functions   []function
	firstValues []value
	// code has each function's instructions in turn.
	code []instruction
	// These are for handlers: a link for each instruction, an entry for each place in the table, and one number for types that are the same.
	links       []link
	entries     []entry
	typeNumbers map[meter.Type]uint32
}

// function is a translated function. Its frame has its variables, then its constants, then its operand stack.
type function struct {
	meter.Function
	constants []value
	slots     int
	// Its instructions are those of the program from first up to end.
	first, end int
	// immediates is what their handlers need.
	immediates []value
}

// slot is a value's place in a frame.
type slot = uint32

type instruction struct {
	kind kind
	// opcode names the handler that can run it, and handled is set if that does.
	opcode  meter.Opcode
	handled bool
	// atHand is what the handler expects in its registers.
	atHand registers
	// movesVector is set if it moves or selects a value, and that is a vector.
	movesVector bool
	// size is the bytes of memory that a load or store touches.
	size uint8
	// laneAt is the first byte of the one lane that it extracts or stores, if any.
	laneAt          uint8
	to, left, right slot
	// number is an offset in memory, a place in the code, an index, a number of steps, a share of the stack, or the slot of a select's condition.
	number uint32
	// addend is added to an address, in 32 bits, before the offset is.
	addend    uint32
	operation operation
}

type kind uint8

const (
	kindCompute kind = iota
	kindLoad
	kindStore
	kindJump
	kindJumpIf
	kindJumpUnless
	// kindJumpIfCompared jumps if its operation holds.
	kindJumpIfCompared
	// kindJumpTable is followed by its entries, of tableEntrySize instructions each.
	kindJumpTable
	kindCharge
	kindSelect
	kindCall
	kindCallIndirect
	// kindEnter begins each function, and makes its frame.
	kindEnter
	// kindReturn leaves any result in the frame's first slot.
	kindReturn
	kindGlobalGet
	kindGlobalSet
	kindMemorySize
	kindMemoryGrow
	kindDataDrop
	kindMemoryInit
	kindMemoryCopy
	kindMemoryFill
	kindUnreachable
)

// leadsToNumber reports whether an instruction's number is a place in the code.
func (k kind) leadsToNumber() bool { return kindJump <= k && k <= kindJumpIfCompared }

// The opcodes that the translator names.
const (
	opUnreachable  = 0x00
	opNop          = 0x01
	opBlock        = 0x02
	opLoop         = 0x03
	opIf           = 0x04
	opElse         = 0x05
	opEnd          = 0x0b
	opBr           = 0x0c
	opBrIf         = 0x0d
	opBrTable      = 0x0e
	opReturn       = 0x0f
	opCall         = 0x10
	opCallIndirect = 0x11
	opDrop         = 0x1a
	opSelect       = 0x1b
	opSelectTyped  = 0x1c
	opLocalGet     = 0x20
	opLocalSet     = 0x21
	opLocalTee     = 0x22
	opGlobalGet    = 0x23
	opGlobalSet    = 0x24
	opMemorySize   = 0x3f
	opMemoryGrow   = 0x40
	opConst        = 0x41
	opIsZero       = 0x45
	opAdd          = 0x6a
	opMemoryInit   = meter.Bulk + 8
	opDataDrop     = meter.Bulk + 9
	opMemoryCopy   = meter.Bulk + 10
	opMemoryFill   = meter.Bulk + 11
	opShuffle      = meter.Vector + 13
	opAndVectors   = meter.Vector + 78
	opXorVectors   = meter.Vector + 81
	opBitselect    = meter.Vector + 82
)

const (
	// mostConstants bounds those that a call copies into its frame. The others each take an instruction.
	mostConstants = 128
	// aliasDepth is how many operands, from the top of the stack, may still be in the slot of a variable.
	aliasDepth = 8
)

// New translates a valid module.
func New(module *meter.Program) *Program {
	p := &Program{Program: module}
	for _, global := range module.Globals {
		first, _ := constantOf(global)
		p.firstValues = append(p.firstValues, first)
	}
	for index, f := range module.Functions {
		t := translator{function: function{Function: f, first: len(p.code)}, module: module, code: p.code, pooled: map[value]slot{}}
		t.emit(instruction{kind: kindEnter, number: uint32(index)})
		t.translate()
		p.functions, p.code = append(p.functions, t.function), t.code
	}
	p.link()
	return p
}

func constantOf(i meter.Instruction) (value, bool) {
	bytes, isConstant := i.Constant()
	return value{binary.LittleEndian.Uint64(bytes[:]), binary.LittleEndian.Uint64(bytes[8:])}, isConstant
}

// translator turns one function's code into instructions on slots. Reading a variable or a constant
// takes no instruction: the operand stack notes where the value is, until that slot could change.
type translator struct {
	function
	module *meter.Program
	code   []instruction
	pooled map[value]slot
	// operands says where each value on the operand stack is. Each also has a home, by its depth.
	operands []operand
	blocks   []block
	// loops counts the loops that have begun.
	loops int
	// lastJoin is the last place in the code to which a jump leads from before.
	lastJoin int
	// fresh is set while the last instruction has made the top operand, and nothing else leads here.
	fresh bool
}

// poolConstants gives slots to the constants that are within the most loops.
func (t *translator) poolConstants() {
	type use struct {
		constant value
		loops    int
	}
	var uses []use
	// loops has, for each block that has not ended, how many loops it is in.
	loops := []int{0}
	for _, i := range t.Code {
		around := loops[len(loops)-1]
		switch constant, isConstant := constantOf(i); {
		case isConstant:
			uses = append(uses, use{constant, around})
		case i.Opcode == opBlock, i.Opcode == opIf:
			loops = append(loops, around)
		case i.Opcode == opLoop:
			loops = append(loops, around+1)
		case i.Opcode == opEnd:
			loops = loops[:len(loops)-1]
		}
	}
	slices.SortStableFunc(uses, func(a, b use) int { return b.loops - a.loops })
	for _, u := range uses {
		if _, pooled := t.pooled[u.constant]; !pooled && len(t.constants) < mostConstants {
			t.pooled[u.constant] = t.Variables + slot(len(t.constants))
			t.constants = append(t.constants, u.constant)
		}
	}
}

func (t *translator) translate() {
	t.poolConstants()
	t.slots = int(t.home(0)) + 1
	t.blocks = []block{{result: (t.Results + string(rune(noResult)))[0]}}
	for at := 0; at < len(t.Code); at++ {
		if goesOn := t.translateOne(t.Code[at]); !goesOn {
			at += t.skipUnreachable(t.Code[at+1:])
		}
	}
	t.emit(instruction{kind: kindUnreachable})
	t.end = len(t.code)
}

// translateOne reports whether the instruction can be followed by the next.
func (t *translator) translateOne(i meter.Instruction) (goesOn bool) {
	switch i.Opcode {
	case opUnreachable, opBr, opBrTable, opReturn:
		t.leave(i)
		return false
	case opBlock, opLoop, opIf:
		t.begin(i)
	case opElse:
		t.beginElse()
	case opEnd:
		t.endBlock()
	case opBrIf:
		t.branchIf(i.Numbers()[0])
	case opCall, opCallIndirect:
		t.call(i)
	case opNop:
	case opDrop:
		t.pop()
	case opSelect, opSelectTyped:
		condition := t.pop()
		isVector := t.top().isVector
		right, left := t.pop(), t.pop()
		t.produce(instruction{kind: kindSelect, movesVector: isVector, left: left, right: right, number: condition}, isVector)
	case opLocalGet:
		t.push(t.variable(i.Numbers()[0]))
	case opLocalSet:
		t.setVariable(i.Numbers()[0])
	case opLocalTee:
		t.setVariable(i.Numbers()[0])
		t.push(t.variable(i.Numbers()[0]))
	case opGlobalGet, opGlobalSet, opMemorySize, opMemoryGrow, opDataDrop, opMemoryInit, opMemoryCopy, opMemoryFill:
		t.useState(i)
	default:
		t.compute(i)
	}
	return true
}

func (t *translator) useState(i meter.Instruction) {
	index := i.Numbers()[0]
	inBulk := func(k kind) {
		const arguments = 3
		t.emit(instruction{kind: k, left: t.popInOrder(arguments), number: index})
	}
	switch i.Opcode {
	case opGlobalGet:
		isVector := givesVector(t.module.Globals[index].Opcode)
		t.produce(instruction{kind: kindGlobalGet, movesVector: isVector, number: index}, isVector)
	case opGlobalSet:
		isVector := t.top().isVector
		t.emit(instruction{kind: kindGlobalSet, movesVector: isVector, left: t.pop(), number: index})
	case opMemorySize:
		t.produce(instruction{kind: kindMemorySize}, false)
	case opMemoryGrow:
		t.produce(instruction{kind: kindMemoryGrow, left: t.pop()}, false)
	case opDataDrop:
		t.emit(instruction{kind: kindDataDrop, number: index})
	case opMemoryInit:
		inBulk(kindMemoryInit)
	case opMemoryCopy:
		inBulk(kindMemoryCopy)
	case opMemoryFill:
		inBulk(kindMemoryFill)
	}
}

// compute translates a constant, a load, a store or arithmetic.
func (t *translator) compute(i meter.Instruction) {
	if constant, isConstant := constantOf(i); isConstant {
		t.pushConstant(constant, givesVector(i.Opcode))
		return
	}
	if i.Opcode == opBitselect {
		t.selectBits()
		return
	}
	d := definitionOf(i)
	made := instruction{kind: d.kind, opcode: i.Opcode, size: d.size, operation: d.operation}
	switch {
	case d.kind != kindCompute:
		const offsetAt = 1
		made.number = i.Numbers()[offsetAt]
	case i.Opcode == opShuffle:
		made.number = t.addImmediates(shuffleMasks(i.Immediates))
	}
	if size := readLaneSizes[i.Opcode-meter.Vector]; size > 0 {
		made.laneAt = size * (i.Immediates[len(i.Immediates)-1] % (uint8(vectorSize) / size))
	}
	if d.takesTwo {
		made.right = t.pop()
	}
	if d.kind == kindCompute {
		made.left = t.pop()
	} else {
		made.left, made.addend = t.popAddress()
	}
	if d.kind == kindStore {
		t.emit(made)
	} else {
		t.produce(made, givesVector(i.Opcode))
	}
}

func (t *translator) pushConstant(constant value, isVector bool) {
	if where, pooled := t.pooled[constant]; pooled {
		t.push(operand{where, isVector})
		return
	}
	t.produce(instruction{opcode: opConst, number: t.addImmediates(constant), operation: func(to, _, _ place) { *as[value](to) = constant }}, isVector)
}

// selectBits takes the three operands in two steps, as (ones ^ zeros) & mask ^ zeros.
func (t *translator) selectBits() {
	mask, zeros, ones := t.pop(), t.pop(), t.pop()
	partial := t.home(len(t.operands))
	t.emit(instruction{opcode: opXorVectors, operation: xorVectors, to: partial, left: ones, right: zeros})
	t.emit(instruction{opcode: opAndVectors, operation: andVectors, to: partial, left: partial, right: mask})
	t.produce(instruction{opcode: opXorVectors, operation: xorVectors, left: partial, right: zeros}, true)
}

func (t *translator) call(i meter.Instruction) {
	made := instruction{kind: kindCall, number: i.Numbers()[0]}
	var callee meter.Type
	if i.Opcode == opCallIndirect {
		callee, made.kind, made.left = t.module.Types[made.number], kindCallIndirect, t.pop()
	} else {
		callee = t.module.Functions[made.number].Type
	}
	made.to = t.popInOrder(len(callee.Params))
	t.emit(made)
	if callee.Results != "" {
		t.push(operand{made.to, callee.Results[0] == typeVector})
	}
}
