package meter

// tree is a run of instructions that leaves one value on the operand stack.
type tree struct {
	// first and last are the places of the instructions with which it begins and ends.
	first, last int
	// needs is how many values are alive at once while it is computed.
	needs int
}

// ordered returns a function's instructions, with the operands of each commutative one swapped if the second needs more
// registers than the first and neither has an effect. Compilers write long sums with all their terms before the first
// addition, and wazero computes in the order that it is given. Which of two traps comes first makes no difference.
func (m *Module) ordered(f *function) []instruction {
	code, next := make([]instruction, 0, f.instructions), make([]int, f.instructions+1)
	// next links the instructions, whose places count from 1. trees has the pure ones on top of the stack, with nothing between them.
	var trees []tree
	before := map[int]int{}
	types := m.followTypes(f)
	for r := (reader{rest: f.code}); r.more(); {
		i := r.instruction()
		code = append(code, i)
		at := len(code)
		next[at-1] = at
		takes, _ := types.effect(i)
		pure := i.isPure(types)
		types.pass(i)
		if !pure || takes > len(trees) {
			trees = trees[:0]
			continue
		}
		operands := trees[len(trees)-takes:]
		if i.commutes() && operands[1].needs > operands[0].needs {
			left, right := operands[0], operands[1]
			next[before[left.last]], next[right.last], next[left.last] = right.first, left.first, at
			operands[0], operands[1] = right, left
			before[right.last] = before[left.last]
		}
		whole := tree{first: at, last: at, needs: 1}
		before[at] = at - 1
		if takes > 0 {
			whole.first, before[at] = operands[0].first, before[operands[0].last]
		}
		for held, operand := range operands {
			whole.needs = max(whole.needs, held+operand.needs)
		}
		trees = append(trees[:len(trees)-takes], whole)
	}
	inOrder := make([]instruction, 0, len(code))
	for at := next[0]; at != 0; at = next[at] {
		inOrder = append(inOrder, code[at-1])
	}
	return inOrder
}

// isPure reports whether an instruction gives a value, and changes nothing unless it traps.
func (i instruction) isPure(types *operandTypes) bool {
	_, result := types.effect(i)
	return result != typeNone && i.op > opCallIndirect && i.op != opLocalTee && i.op != opMemoryGrow
}

// commutes reports whether an instruction adds, multiplies, or combines bits. The NaN that a processor makes
// of two depends on their order, but such a result is made canonical if anything could tell.
func (i instruction) commutes() bool {
	switch i.decoded().Opcode {
	case 0x6a, 0x6c, 0x71, 0x72, 0x73, 0x7c, 0x7e, 0x83, 0x84, 0x85, 0x92, 0x94, 0xa0, 0xa2,
		Vector + 78, Vector + 80, Vector + 81, Vector + 110, Vector + 142, Vector + 149, Vector + 174, Vector + 181,
		Vector + 206, Vector + 213, Vector + 228, Vector + 230, Vector + 240, Vector + 242:
		return true
	}
	return false
}
