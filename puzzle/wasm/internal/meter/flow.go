package meter

import (
	"encoding/binary"
	"slices"
)

// node is an instruction of a function, with where its operands come from.
type node struct {
	instruction
	// operands has the place of the node that made each, or unknown. Locals are seen through within a stretch: of
	// those that read one, only the first in its stretch is an operand, and only if the stretch has not set that local.
	operands []int
	// isTyped is set unless an operand is unknown, or of unknown type.
	isTyped bool
	// leaves has the locals that a stretch has set, on the node that ends it.
	leaves []assignment
}

type assignment struct {
	local uint32
	value int
}

// unknown stands for an operand that code which cannot be reached takes from an empty stack.
const unknown = -1

// endsStretch reports whether the next instruction may not run after this one, or may run without it.
func (i instruction) endsStretch() bool {
	return i.op == opUnreachable || within(i.op, opLoop, opReturn)
}

// flow returns a node for each instruction of a function. A node that ends a stretch has as its
// operands, after its own, the value on top of the stack, since it may carry that elsewhere.
func (m *Module) flow(f *function) []node {
	nodes, types := make([]node, 0, f.instructions), m.followTypes(f)
	var stack []int
	var assigned []assignment
	locals := map[uint32]int{}
	for _, i := range m.ordered(f) {
		n, made := node{instruction: i}, len(nodes)
		takes, result := types.effect(n.instruction)
		floor := types.blocks[len(types.blocks)-1].depth
		n.isTyped = len(stack)-takes >= floor && !slices.Contains(types.stack[len(stack)-takes:], typeUnknown)
		for at := len(stack) - takes; at < len(stack); at++ {
			n.operands = append(n.operands, unknown)
			if at >= floor {
				n.operands[len(n.operands)-1] = stack[at]
			}
		}
		stack = stack[:max(len(stack)-takes, floor)]
		switch {
		case n.op == opLocalGet:
			if _, known := locals[n.operand]; !known {
				locals[n.operand] = made
			}
			made = locals[n.operand]
		case n.op == opLocalSet, n.op == opLocalTee:
			made = n.operands[0]
			locals[n.operand] = made
			assigned = append(assigned, assignment{local: n.operand})
		case n.endsStretch():
			if len(stack) > floor {
				n.operands = append(n.operands, stack[len(stack)-1])
			}
			for i := range assigned {
				assigned[i].value = locals[assigned[i].local]
			}
			n.leaves, assigned, locals = assigned, nil, map[uint32]int{}
		}
		if n.op == opEnd {
			result = types.blocks[len(types.blocks)-1].result
		}
		types.pass(n.instruction)
		if stack = stack[:min(len(stack), len(types.stack))]; result != typeNone {
			stack = append(stack[:len(types.stack)-1], made)
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// constant returns the value of a node that is an i32.const.
func (i instruction) constant() (value int32, isConstant bool) {
	if i.op != opI32Const {
		return 0, false
	}
	bytes, _ := i.decoded().Constant()
	return int32(binary.LittleEndian.Uint32(bytes[:])), true
}
