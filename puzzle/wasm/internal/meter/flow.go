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
	in      *stretch
}

// unknown stands for an operand that code which cannot be reached takes from an empty stack. A local can pass it on.
const unknown = -1

// stretch is instructions that run one after the other, from the first to the last, unless one traps.
type stretch struct {
	// after has the stretches that may run just before it.
	after []*stretch
	// locals has, for each that it reads or sets, the place of the node whose value that has at its end.
	locals map[uint32]int
}

func newStretch(after ...*stretch) *stretch { return &stretch{after: after, locals: map[uint32]int{}} }

func (i instruction) endsStretch() bool {
	return i.op == opUnreachable || within(i.op, opLoop, opReturn)
}

// flow returns a node for each instruction of a function, in the order of [Module.ordered]. One that ends a stretch
// has as a last operand the value that is left on top of the stack, since it may carry that elsewhere.
func (m *Module) flow(f *function) []node {
	nodes, types := make([]node, 0, f.instructions), m.followTypes(f)
	paths := paths{now: newStretch(), open: []openPaths{{target: newStretch()}}}
	var stack []int
	for place, i := range m.ordered(f) {
		takes, result := types.effect(i)
		floor, kept := types.label(0).depth, len(stack)-takes
		n := node{instruction: i, in: paths.now}
		n.operands = append(slices.Repeat([]int{unknown}, max(floor-kept, 0)), stack[max(kept, floor):]...)
		n.isTyped = !slices.Contains(n.operands, unknown) && !slices.Contains(types.stack[kept:], typeUnknown)
		made := place
		switch {
		case i.op == opLocalGet:
			if _, isKnown := n.in.locals[i.operand]; !isKnown {
				n.in.locals[i.operand] = place
			}
			made = n.in.locals[i.operand]
		case i.op == opLocalSet, i.op == opLocalTee:
			made = n.operands[0]
			n.in.locals[i.operand] = made
		case i.endsStretch() && kept > floor:
			n.operands = append(n.operands, stack[kept-1])
		}
		if i.op == opEnd {
			result = types.label(0).result
		}
		types.pass(i)
		paths.pass(i)
		if result == typeNone {
			stack = stack[:len(types.stack)]
		} else {
			stack = append(stack[:len(types.stack)-1], made)
		}
		nodes = append(nodes, n)
	}
	return nodes
}

// paths follows the branches of a function.
type paths struct {
	now  *stretch
	open []openPaths
}

// openPaths is a block that has not ended.
type openPaths struct {
	// target is where a branch to it goes. Unless it is a loop, that follows its end.
	target *stretch
	isLoop bool
	// condition ends with the if whose first arm is open.
	condition *stretch
}

func (p *paths) pass(i instruction) {
	last, innermost := p.now, &p.open[len(p.open)-1]
	goTo := func(target *stretch) { target.after = append(target.after, last) }
	switch i.op {
	case opBlock:
		p.open = append(p.open, openPaths{target: newStretch()})
	case opLoop:
		p.now = newStretch(last)
		p.open = append(p.open, openPaths{target: p.now, isLoop: true})
	case opIf:
		p.now = newStretch(last)
		p.open = append(p.open, openPaths{target: newStretch(), condition: last})
	case opElse:
		goTo(innermost.target)
		p.now, innermost.condition = newStretch(innermost.condition), nil
	case opEnd:
		p.now = innermost.target
		if innermost.isLoop {
			p.now = newStretch()
		}
		goTo(p.now)
		if innermost.condition != nil {
			p.now.after = append(p.now.after, innermost.condition)
		}
		p.open = p.open[:len(p.open)-1]
	case opBr, opBrIf, opBrTable:
		labels := i.decoded().Numbers()
		if i.op == opBrTable {
			labels = labels[1:]
		}
		for _, label := range labels {
			goTo(p.open[len(p.open)-1-int(label)].target)
		}
		p.now = newStretch()
		if i.op == opBrIf {
			goTo(p.now)
		}
	case opUnreachable, opReturn:
		p.now = newStretch()
	}
}

// constant returns the value of an instruction that is an i32.const.
func (i instruction) constant() (value int32, isConstant bool) {
	if i.op != opI32Const {
		return 0, false
	}
	bytes, _ := i.decoded().Constant()
	return int32(binary.LittleEndian.Uint32(bytes[:])), true
}
