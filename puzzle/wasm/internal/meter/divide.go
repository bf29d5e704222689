package meter

import "math/bits"

// The instructions that divide an i32, from opI32DivS to opI32RemU, and one that the product for them takes.
const (
	opI32DivS    = 0x6d
	opI64ExtendS = 0xac
)

// constantDivisor returns the divisor of a node that divides an i32 by a constant above 1. Such a division cannot trap.
func (b *tunedBody) constantDivisor(n node) (divisor uint32, isSuch bool) {
	if !within(n.op, opI32DivS, opI32RemU) || !n.isTyped {
		return 0, false
	}
	value, isConstant := b.nodes[n.operands[1]].constant()
	return uint32(value), isConstant && value > 1
}

// divide writes such a division or remainder as a product with the divisor's inverse, rounded up, as
// Granlund and Montgomery do in "Division by invariant integers using multiplication". wazero would divide.
func (b *tunedBody) divide(op byte, divisor uint32) {
	const i32ShrS, i64ShrS = 0x75, 0x87
	width := uint32(bits.Len32(divisor - 1))
	b.put(opDrop)
	b.local(opLocalTee, localI32)
	if op >= opI32RemS {
		b.local(opLocalGet, localI32)
	}
	if op == opI32DivS || op == opI32RemS {
		b.put(opI64ExtendS)
		b.signed(opI64Const, 1<<(31+width)/int64(divisor)+1)
		b.put(integers64.mul, opI64Const, byte(31+width), i64ShrS, opI32Wrap)
		b.local(opLocalGet, localI32)
		b.put(opI32Const, 31, i32ShrS, opI32Sub)
	} else {
		// The inverse has 33 bits, so its highest is added apart.
		b.put(opI64ExtendU)
		b.local(opLocalTee, localI64)
		b.signed(opI64Const, (1<<width-int64(divisor))<<32/int64(divisor)+1)
		b.put(integers64.mul, opI64Const, 32, integers64.shr)
		b.local(opLocalGet, localI64)
		b.put(opI64Add, opI64Const, byte(width), integers64.shr, opI32Wrap)
	}
	if op >= opI32RemS {
		b.constant(opI32Const, divisor)
		b.put(opI32Mul, opI32Sub)
	}
}
