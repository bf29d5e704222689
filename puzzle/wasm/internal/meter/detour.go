package meter

import (
	"encoding/binary"
	"slices"
)

// The instructions that wazero 1.12 compiles wrongly, and those that the detours around them use.
const (
	opI32Eqz         = 0x45
	opI32Popcnt      = 0x69
	opI32RemS        = 0x6f
	opI32RemU        = 0x70
	opI64Popcnt      = 0x7b
	opI64RemS        = 0x81
	opI64RemU        = 0x82
	opF32Copysign    = 0x98
	opF64Copysign    = 0xa6
	opI32Wrap        = 0xa7
	vectorSplatI32   = 17
	vectorNarrow8S   = 101
	vectorNarrow8U   = 102
	vectorNarrow16S  = 133
	vectorNarrow16U  = 134
	vectorReplaceI32 = 28
	vectorReplaceI64 = 30
	vectorReplaceF32 = 32
	vectorReplaceF64 = 34
	vectorAnd        = 78
	vectorXor        = 81
	vectorOr         = 80
	vectorSignsOf64  = 196
	vectorWidenLowU  = 201
	vectorF64Sub     = 241
	vectorF64FromU32 = 255
)

// integers is the instructions on integers of one width, and two added locals of that type.
type integers struct {
	left, right                                                 uint32
	constant, notEqual, sub, mul, divS, divU, and, or, shl, shr byte
	fromFloat, toFloat                                          byte
}

var (
	integers32 = integers{
		left: localI32, right: localOtherI32, constant: opI32Const, notEqual: 0x47, sub: 0x6b, mul: 0x6c, divS: 0x6d, divU: 0x6e,
		and: 0x71, or: 0x72, shl: 0x74, shr: opI32ShrU, fromFloat: 0xbc, toFloat: 0xbe,
	}
	integers64 = integers{
		left: localI64, right: localOtherI64, constant: opI64Const, notEqual: 0x52, sub: opI64Sub, mul: 0x7e, divS: 0x7f, divU: 0x80,
		and: 0x83, or: 0x84, shl: 0x86, shr: 0x88, fromFloat: 0xbd, toFloat: 0xbf,
	}
)

// minusOne is -1 as a signed number of any width.
const minusOne = 0x7f

// endRun puts an empty block between a run of instructions and a next one that leaves it.
//
// wazero takes all that was alive in a loop for alive in the code after it. Where such code leads to none that
// is also after the loop, it never frees those registers, and spills the half-made results of instructions instead.
func (b *body) endRun(next instruction) {
	leaves := slices.Contains([]byte{opElse, opEnd, opBr, opBrTable, opReturn}, next.op)
	if leaves && b.afterLoop && b.inRun {
		b.put(opBlock, typeNone, opEnd)
	}
	b.afterLoop = b.afterLoop || next.op == opLoop
	b.inRun = next.op > opReturn
}

// compute writes an instruction that takes no part in the metering. For one that wazero gets wrong, it writes
// others that mean the same. It does so on every processor, so that all run, and tests try, the same code.
func (b *body) compute(i instruction) {
	switch {
	case i.op == opF32Copysign:
		b.copySign(integers32)
	case i.op == opF64Copysign:
		b.copySign(integers64)
	case i.op == opVector && i.operand == vectorF64FromU32:
		b.convertUnsignedLanes()
	case i.op == opVector && i.operand == vectorSignsOf64:
		b.signsOfHalves()
	case i.op == opVector && i.operand == vectorBitselect:
		b.selectBits()
	case i.op == opVector && (within(i.operand, vectorNarrow8S, vectorNarrow8U) || within(i.operand, vectorNarrow16S, vectorNarrow16U)):
		b.narrow(i.bytes)
	case i.op == opVector && i.operand == vectorReplaceF32:
		// These two can lose the other lanes if they must fetch the new one.
		b.put(integers32.fromFloat, opVector, vectorReplaceI32, i.bytes[len(i.bytes)-1])
	case i.op == opVector && i.operand == vectorReplaceF64:
		b.put(integers64.fromFloat, opVector, vectorReplaceI64, i.bytes[len(i.bytes)-1])
	case i.op == opI32Popcnt:
		// On arm64 it would count all 64 bits of the register, which a signed load fills.
		b.put(opI64ExtendU, opI64Popcnt, opI32Wrap)
	case i.op == opI32RemS, i.op == opI32RemU:
		b.remainder(integers32, i.op == opI32RemS)
	case i.op == opI64RemS, i.op == opI64RemU:
		b.remainder(integers64, i.op == opI64RemS)
	default:
		b.put(i.bytes...)
		b.fixNaN(floatShapeOf(i))
	}
}

// choose writes a select of some type. On amd64, one of floats or vectors can leave any value in place of its second operand.
func (b *body) choose(valueType byte, original []byte) {
	switch valueType {
	case typeF32:
		b.chooseFloat(integers32)
	case typeF64:
		b.chooseFloat(integers64)
	case typeV128:
		b.put(opI32Eqz, opI32Const, 1, integers32.sub)
		b.op(opVector, vectorSplatI32)
		b.selectBits()
	default:
		b.put(original...)
	}
}

func (b *body) chooseFloat(n integers) {
	b.local(opLocalSet, localI32)
	b.put(n.fromFloat)
	b.local(opLocalSet, n.right)
	b.put(n.fromFloat)
	b.local(opLocalGet, n.right)
	b.local(opLocalGet, localI32)
	b.put(opSelect, n.toFloat)
}

// narrow narrows each operand with itself, and joins the halves. On arm64 the instruction loses
// the first half of its result if it must fetch its second operand.
func (b *body) narrow(original []byte) {
	b.local(opLocalSet, localOtherVector)
	b.local(opLocalTee, localVector)
	b.local(opLocalGet, localVector)
	b.put(original...)
	b.local(opLocalGet, localOtherVector)
	b.local(opLocalGet, localOtherVector)
	b.put(original...)
	b.op(opVector, vectorShuffle)
	b.put(0, 1, 2, 3, 4, 5, 6, 7, 16, 17, 18, 19, 20, 21, 22, 23)
}

// copySign works on the bits. On amd64 the instruction loses a mask if registers are short.
func (b *body) copySign(n integers) {
	allButSign := []byte{n.constant, minusOne, n.constant, 1, n.shr}
	sign := []byte{n.constant, 1, n.constant, minusOne, n.shl}
	b.put(slices.Concat([]byte{n.fromFloat}, sign, []byte{n.and})...)
	b.local(opLocalSet, n.right)
	b.put(slices.Concat([]byte{n.fromFloat}, allButSign, []byte{n.and})...)
	b.local(opLocalGet, n.right)
	b.put(n.or, n.toFloat)
}

// convertUnsignedLanes puts each number into the fraction of 2^52, and takes 2^52 away.
// On amd64 the instruction reads a place on the stack that it never wrote.
func (b *body) convertUnsignedLanes() {
	const twoToThe52 = 0x4330 << 48
	offset := vectorOf(binary.LittleEndian.AppendUint64(nil, twoToThe52))
	b.op(opVector, vectorWidenLowU)
	b.put(offset...)
	b.op(opVector, vectorOr)
	b.put(offset...)
	b.op(opVector, vectorF64Sub)
}

// selectBits writes (ones ^ zeros) & mask ^ zeros. On amd64 the instruction loses a part of its result if it must fetch an operand.
func (b *body) selectBits() {
	b.local(opLocalSet, localVector)
	b.local(opLocalTee, localOtherVector)
	b.op(opVector, vectorXor)
	b.local(opLocalGet, localVector)
	b.op(opVector, vectorAnd)
	b.local(opLocalGet, localOtherVector)
	b.op(opVector, vectorXor)
}

// signsOfHalves writes an i64x2.bitmask. On arm64 the instruction can give a half-made result if registers are short.
func (b *body) signsOfHalves() {
	const signPlace = 63
	b.local(opLocalTee, localVector)
	b.put(opVector, vectorExtractI64, 0, opI64Const, signPlace, integers64.shr)
	b.local(opLocalGet, localVector)
	b.put(opVector, vectorExtractI64, 1, opI64Const, signPlace, integers64.shr)
	b.put(opI64Const, 1, integers64.shl, integers64.or, opI32Wrap)
}

// remainder writes left - left / right * right. On arm64 the instruction loses its quotient if registers are short.
func (b *body) remainder(n integers, signed bool) {
	divide := n.divU
	if signed {
		// A division by -1 can overflow, and one by 1 leaves the same remainder.
		divide = n.divS
		b.local(opLocalTee, n.right)
		b.put(n.constant, 1)
		b.local(opLocalGet, n.right)
		b.put(n.constant, minusOne, n.notEqual, opSelect)
	}
	b.local(opLocalSet, n.right)
	b.local(opLocalTee, n.left)
	b.local(opLocalGet, n.left)
	b.local(opLocalGet, n.right)
	b.put(divide)
	b.local(opLocalGet, n.right)
	b.put(n.mul, n.sub)
}

// dropIfActive empties the segment of a memory.init if it is an active one, as making an instance should have done.
func (b *body) dropIfActive(i instruction, data []Segment) {
	if i.operand != bulkMemoryInit {
		return
	}
	if segment := i.decoded().Numbers()[0]; data[segment].Active {
		b.op(opBulk, bulkDataDrop)
		b.uint(segment)
	}
}
