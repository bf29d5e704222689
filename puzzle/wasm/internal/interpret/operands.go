package interpret

import (
	"slices"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

const typeVector = 0x7b

// operand is a value on the operand stack.
type operand struct {
	slot     slot
	isVector bool
}

// scalarsOfVectors lists the vector instructions that give a scalar: they extract a lane, or test all lanes.
var scalarsOfVectors = []meter.Opcode{21, 22, 24, 25, 27, 29, 31, 33, 83, 99, 100, 131, 132, 163, 164, 195, 196}

// givesVector is for a constant, a load or arithmetic.
func givesVector(opcode meter.Opcode) bool {
	return opcode >= meter.Vector && !slices.Contains(scalarsOfVectors, opcode-meter.Vector)
}

func (t *translator) variable(index slot) operand {
	return operand{index, t.VariableTypes[index] == typeVector}
}

// home returns the slot that belongs to a depth of the operand stack.
func (t *translator) home(depth int) slot { return t.Variables + slot(len(t.constants)+depth) }

func (t *translator) emit(i instruction) {
	t.code, t.fresh = append(t.code, i), false
}

func (t *translator) emitMove(to slot, from operand) {
	if to != from.slot {
		t.emit(instruction{opcode: opLocalSet, operation: move, movesVector: from.isVector, to: to, left: from.slot})
	}
}

// produce emits an instruction whose result becomes the top operand.
func (t *translator) produce(i instruction, isVector bool) {
	i.to = t.home(len(t.operands))
	t.push(operand{i.to, isVector})
	t.emit(i)
	t.fresh = true
}

func (t *translator) push(o operand) {
	if deep := len(t.operands) - aliasDepth; deep >= 0 && t.operands[deep].slot < t.Variables {
		t.sendHome(deep)
	}
	t.operands, t.fresh = append(t.operands, o), false
	t.slots = max(t.slots, int(t.home(len(t.operands)))+1)
}

func (t *translator) top() operand { return t.operands[len(t.operands)-1] }

func (t *translator) pop() slot {
	where := t.top().slot
	t.operands, t.fresh = t.operands[:len(t.operands)-1], false
	return where
}

// popInOrder takes some operands, puts them side by side, and returns the first one's slot.
func (t *translator) popInOrder(count int) slot {
	first := len(t.operands) - count
	for depth := first; depth < len(t.operands); depth++ {
		t.sendHome(depth)
	}
	t.operands, t.fresh = t.operands[:first], false
	return t.home(first)
}

func (t *translator) sendHome(depth int) {
	t.emitMove(t.home(depth), t.operands[depth])
	t.operands[depth].slot = t.home(depth)
}

// detach sends home the operands that are in the slots of the variables from first up to end.
func (t *translator) detach(first, end slot) {
	for depth := max(len(t.operands)-aliasDepth, 0); depth < len(t.operands); depth++ {
		if where := t.operands[depth].slot; first <= where && where < end {
			t.sendHome(depth)
		}
	}
}

// setVariable has the last instruction write to the variable itself, if it can.
func (t *translator) setVariable(variable slot) {
	if t.fresh {
		// The variable's old value is saved first. That writes only to homes beneath the instruction's operands.
		last := t.code[len(t.code)-1]
		t.code, last.to = t.code[:len(t.code)-1], variable
		t.detach(variable, variable+1)
		t.emit(last)
	} else {
		t.detach(variable, variable+1)
		t.emitMove(variable, t.top())
	}
	t.pop()
}
