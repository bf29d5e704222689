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
	if n.op != opI32Eqz && b.mayOrderMaskAndZero(n) {
		// This hides from wazero what the second operand is.
		width := integers32
		if n.op >= opI64Eq {
			width = integers64
		}
		b.put(width.constant, 0, width.or)
	}
	b.put(n.op)
	b.tested = len(b.writer)
}

// mayOrderMaskAndZero reports whether a comparison may ask which of "a & b" and zero is the larger. For a branch on that, wazero
// uses the flags of the and. Those are the wrong way round if zero comes first, and on arm64 are also wrong for unsigned numbers.
func (b *tunedBody) mayOrderMaskAndZero(n node) bool {
	if !n.isTyped || within(n.op, opI32Eq, opI32Eq+1) || within(n.op, opI64Eq, opI64Eq+1) {
		return false
	}
	left, right := b.nodes[n.operands[0]], b.nodes[n.operands[1]]
	return left.mayBeMask() && right.mayBeZero() || left.mayBeZero() && right.mayBeMask()
}

// mayBeMask reports whether wazero may take the result for that of an and. It looks through a shift by nothing.
func (i instruction) mayBeMask() bool {
	return i.op == integers32.and || i.op == integers64.and ||
		within(i.op, integers32.shl, integers32.shr) || within(i.op, integers64.shl, integers64.shr)
}

func (i instruction) mayBeZero() bool {
	value, _ := i.decoded().Constant()
	return value == [vectorSize]byte{}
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
