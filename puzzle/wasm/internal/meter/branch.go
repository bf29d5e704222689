package meter

// opposites has, for each comparison of integers, the one that gives the other answer.
var opposites = func() (all [256]byte) {
	for _, equal := range []byte{opI32Eq, opI64Eq} {
		// The order is eq, ne, and then lt, gt, le and ge, each signed and unsigned.
		for i, opposite := range []byte{1, 0, 8, 9, 6, 7, 4, 5, 2, 3} {
			all[equal+byte(i)] = equal + opposite
		}
	}
	return all
}()

// compare writes a comparison of integers, or an i32.eqz.
func (b *tunedBody) compare(n node) {
	if n.op == opI32Eqz && b.endsInComparison() {
		b.negate()
		return
	}
	if n.op != opI32Eqz && b.mayBeMasked(n.operands[1]) {
		// On amd64, a branch on "0 < a & b" would test "a & b < 0".
		width := integers32
		if n.op >= opI64Eq {
			width = integers64
		}
		b.put(width.constant, 0, width.or)
	}
	b.put(n.op)
	b.tested = len(b.writer)
}

// mayBeMasked reports whether wazero may take a value for the result of an and. It looks through a shift by nothing.
func (b *tunedBody) mayBeMasked(value int) bool {
	if value == unknown {
		return false
	}
	op := b.nodes[value].op
	return op == integers32.and || op == integers64.and ||
		within(op, integers32.shl, integers32.shr) || within(op, integers64.shl, integers64.shr)
}

func (b *tunedBody) endsInComparison() bool {
	return b.tested == len(b.writer) && b.writer[b.tested-1] != opI32Eqz
}

// negate turns round the condition on top of the operand stack.
func (b *tunedBody) negate() {
	switch {
	case b.endsInComparison():
		b.writer[b.tested-1] = opposites[b.writer[b.tested-1]]
	case b.tested == len(b.writer):
		b.writer, b.tested = b.writer[:b.tested-1], 0
	default:
		b.put(opI32Eqz)
	}
}

// branchIf writes a br_if as a br inside an if. wazero would put the condition of a br_if into a register, and test that.
// It lays a first arm in line and a second that leaves out of the way, so only the turn of a loop gets the first.
func (b *tunedBody) branchIf(label uint32) {
	if b.types.label(label).isLoop {
		b.put(opIf, typeNone)
	} else {
		b.negate()
		b.put(opIf, typeNone, opElse)
	}
	b.op(opBr, label+1)
	b.put(opEnd)
}
