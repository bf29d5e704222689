package meter

import (
	"encoding/binary"
	"fmt"
)

// The instructions that are read, written or counted in a way of their own.
// A pair named First and Last bounds a run of instructions that are alike.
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
	opAccessFirst  = 0x28
	opI32Load8U    = 0x2d
	opAccessLast   = 0x3e
	opMemorySize   = 0x3f
	opMemoryGrow   = 0x40
	opI32Const     = 0x41
	opI64Const     = 0x42
	opF32Const     = 0x43
	opF64Const     = 0x44
	opNumericFirst = 0x45
	opI32Eq        = 0x46
	opI32LeU       = 0x4d
	opI64Eq        = 0x51
	opI64GeS       = 0x59
	opF32Eq        = 0x5b
	opF64Eq        = 0x61
	opI32Add       = 0x6a
	opI32Sub       = 0x6b
	opI32Mul       = 0x6c
	opI32Shl       = 0x74
	opI32ShrU      = 0x76
	opI64Add       = 0x7c
	opI64Sub       = 0x7d
	opF32Neg       = 0x8c
	opF64Neg       = 0x9a
	opI64ExtendU   = 0xad
	opNumericLast  = 0xc4
	opBulk         = 0xfc
	opVector       = 0xfd
	opAtomic       = 0xfe
)

// The instructions that follow opBulk. Those below them convert floats to integers.
const (
	bulkMemoryInit = 8
	bulkDataDrop   = 9
	bulkMemoryCopy = 10
	bulkMemoryFill = 11
)

// The instructions that follow opVector.
const (
	vectorStore           = 11
	vectorConst           = 12
	vectorShuffle         = 13
	vectorSwizzle         = 14
	vectorLaneFirst       = 21
	vectorExtractI64      = 29
	vectorLaneLast        = 34
	vectorF32Eq           = 65
	vectorF64Eq           = 71
	vectorNot             = 77
	vectorBitselect       = 82
	vectorAccessLaneFirst = 84
	vectorAccessLaneLast  = 91
	vectorLoad32Zero      = 92
	vectorLoad64Zero      = 93
	// vectorEnd is the first instruction of relaxed SIMD.
	vectorEnd = 256

	vectorSize = 16
)

type instruction struct {
	op byte
	// operand is the instruction that follows opBulk or opVector, the function
	// of opCall, or the number of targets of opBrTable.
	operand uint32
	// bytes is the whole instruction.
	bytes []byte
}

func (i instruction) isConstant() bool {
	return within(i.op, opI32Const, opF64Const) || i.op == opVector && i.operand == vectorConst
}

// writesInBulk reports whether the instruction's last argument is a number of bytes to write.
func (i instruction) writesInBulk() bool {
	return i.op == opBulk && (i.operand == bulkMemoryInit || i.operand == bulkMemoryCopy || i.operand == bulkMemoryFill)
}

// branches returns about how many edges the instruction adds to a compiler's graph, once it is metered.
func (i instruction) branches() uint32 {
	const metered = 3
	switch {
	case i.op == opLoop, i.writesInBulk():
		return metered
	case within(i.op, opBlock, opElse), i.op == opBr, i.op == opBrIf, i.op == opCall, i.op == opCallIndirect, i.op == opMemoryGrow:
		return 1
	case i.op == opBrTable:
		return i.operand + 1
	}
	return 0
}

func within[T byte | uint32 | Opcode](value, first, last T) bool {
	return first <= value && value <= last
}

// instruction reads one instruction, and refuses any that a benchmark may not use.
func (r *reader) instruction() instruction {
	before := r.rest
	i := instruction{op: r.byte()}
	switch op := i.op; {
	case within(op, opNumericFirst, opNumericLast):
	case op == opUnreachable, op == opNop, op == opElse, op == opEnd, op == opReturn, op == opDrop, op == opSelect:
	case within(op, opBlock, opIf):
		r.blockType()
	case op == opBr, op == opBrIf, op == opCall, within(op, opLocalGet, opGlobalSet):
		i.operand = r.uint()
	case op == opBrTable:
		i.operand = r.count("targets in one br_table", maxTargets)
		for range i.operand + 1 {
			r.uint()
		}
	case op == opCallIndirect, within(op, opAccessFirst, opAccessLast):
		r.skipTwoNumbers()
	case op == opSelectTyped:
		readValueTypes(r, "results in one select", 1)
	case op == opMemorySize, op == opMemoryGrow:
		r.onlyMemory()
	case op == opI32Const, op == opI64Const:
		r.skipInt()
	case op == opF32Const:
		r.take(4)
	case op == opF64Const:
		r.take(8)
	case op == opBulk:
		i.operand = r.bulkInstruction()
	case op == opVector:
		i.operand = r.vectorInstruction()
	case op == opAtomic:
		r.fail(unsupported("threads"))
	default:
		r.fail(unsupported(fmt.Sprintf("instruction 0x%02x (of exceptions, tail calls, references or tables)", op)))
	}
	i.bytes = r.since(before)
	if i.op == opBulk && r.err == nil && i.bytes[1]&lebMore != 0 {
		// The opcode is padded, which is valid, but wazero reads only its first byte.
		_, size := binary.Uvarint(i.bytes[1:])
		i.bytes = append([]byte{opBulk, byte(i.operand)}, i.bytes[1+size:]...)
	}
	return i
}

func (r *reader) blockType() {
	if r.more() && r.rest[0] == typeNone {
		r.byte()
		return
	}
	r.valueType()
}

// skipTwoNumbers passes over an alignment and an offset, or a type and a table.
func (r *reader) skipTwoNumbers() {
	r.uint()
	r.uint()
}

func (r *reader) onlyMemory() {
	if r.byte() != 0 {
		r.fail(unsupported("a second memory"))
	}
}

func (r *reader) bulkInstruction() uint32 {
	op := r.uint()
	switch {
	case op == bulkMemoryInit:
		r.uint()
		r.onlyMemory()
	case op == bulkDataDrop:
		r.uint()
	case op == bulkMemoryCopy:
		r.onlyMemory()
		r.onlyMemory()
	case op == bulkMemoryFill:
		r.onlyMemory()
	case op > bulkMemoryFill:
		r.fail(unsupported("an instruction on tables"))
	}
	return op
}

// vectorInstruction refuses a padded opcode. wazero reads only an opcode's first byte, and runs
// the rest as instructions. That is harmless in the shortest form, where the rest is a nop.
func (r *reader) vectorInstruction() uint32 {
	before := r.rest
	op := r.uint()
	switch {
	case len(r.since(before)) > len(binary.AppendUvarint(nil, uint64(op))):
		r.fail(unsupported("a SIMD opcode that is written with more bytes than it needs"))
	case op <= vectorStore, op == vectorLoad32Zero, op == vectorLoad64Zero:
		r.skipTwoNumbers()
	case op == vectorConst, op == vectorShuffle:
		r.take(vectorSize)
	case within(op, vectorLaneFirst, vectorLaneLast):
		r.byte()
	case within(op, vectorAccessLaneFirst, vectorAccessLaneLast):
		r.skipTwoNumbers()
		r.byte()
	case op >= vectorEnd:
		r.failf("it uses relaxed SIMD, whose results differ between processors")
	}
	return op
}
