package interpret

import (
	"slices"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// foldDistance is how many instructions back the translator looks for one to fold into another.
const foldDistance = 32

// opposites has, for each comparison of integers, the one that holds when it does not.
var opposites = bothWays(map[meter.Opcode]meter.Opcode{
	0x46: 0x47, 0x48: 0x4e, 0x49: 0x4f, 0x4a: 0x4c, 0x4b: 0x4d, 0x51: 0x52, 0x53: 0x59, 0x54: 0x5a, 0x55: 0x57, 0x56: 0x58,
})

func bothWays(pairs map[meter.Opcode]meter.Opcode) map[meter.Opcode]meter.Opcode {
	both := map[meter.Opcode]meter.Opcode{}
	for a, b := range pairs {
		both[a], both[b] = b, a
	}
	return both
}

// takeMaker removes the arithmetic that made an operand which has just been popped, so that the next instruction can do
// that itself. It does so only if that is wanted, if all paths come through it, and if its operands are as they were.
func (t *translator) takeMaker(made slot, isWanted func(instruction) bool) (maker instruction, taken bool) {
	if made < t.home(0) {
		return maker, false
	}
	var written []slot
	for at := len(t.code) - 1; at >= max(t.lastJoin, len(t.code)-foldDistance); at-- {
		switch i := t.code[at]; {
		case i.kind == kindStore:
		case i.kind != kindCompute && i.kind != kindLoad && i.kind != kindSelect:
			return maker, false
		case i.to != made:
			written = append(written, i.to)
		case i.kind == kindCompute && isWanted(i) && !slices.Contains(written, i.left) && !slices.Contains(written, i.right):
			t.code = slices.Delete(t.code, at, at+1)
			return i, true
		default:
			return maker, false
		}
	}
	return maker, false
}

// popAddress returns an address as a slot and a number to add to that. Compilers cannot put that in the offset, since the sum may wrap.
func (t *translator) popAddress() (base slot, addend uint32) {
	isConstant := func(s slot) bool { return t.Variables <= s && s < t.home(0) }
	base = t.pop()
	sum, taken := t.takeMaker(base, func(i instruction) bool { return i.opcode == opAdd && (isConstant(i.left) || isConstant(i.right)) })
	if !taken {
		return base, 0
	}
	if !isConstant(sum.right) {
		sum.left, sum.right = sum.right, sum.left
	}
	return sum.left, uint32(t.constants[sum.right-t.Variables].low)
}

// jumpWhen returns a jump that is taken if a condition, which has just been popped, has some truth.
func (t *translator) jumpWhen(condition slot, holds bool) instruction {
	test, taken := t.takeMaker(condition, func(i instruction) bool { return i.opcode == opIsZero || opposites[i.opcode] != 0 })
	switch {
	case !taken && holds:
		return instruction{kind: kindJumpIf, left: condition}
	case !taken:
		return instruction{kind: kindJumpUnless, left: condition}
	case test.opcode == opIsZero:
		return t.jumpWhen(test.left, !holds)
	case !holds:
		test.opcode = opposites[test.opcode]
	}
	return instruction{kind: kindJumpIfCompared, opcode: test.opcode, operation: scalarOpcodes[test.opcode].operation, left: test.left, right: test.right}
}
