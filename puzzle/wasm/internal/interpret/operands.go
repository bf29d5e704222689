package interpret

// home returns the slot that belongs to a depth of the operand stack.
func (t *translator) home(depth int) slot { return t.Variables + slot(len(t.constants)+depth) }

func (t *translator) emit(i instruction) {
	t.code, t.fresh = append(t.code, i), false
}

func (t *translator) emitMove(to, from slot) {
	if to != from {
		t.emit(instruction{opcode: opLocalSet, operation: move, to: to, left: from})
	}
}

// produce emits an instruction whose result becomes the top operand.
func (t *translator) produce(i instruction) {
	i.to = t.home(len(t.operands))
	t.push(i.to)
	t.emit(i)
	t.fresh = true
}

func (t *translator) push(where slot) {
	if deep := len(t.operands) - aliasDepth; deep >= 0 && t.operands[deep] < t.Variables {
		t.sendHome(deep)
	}
	t.operands, t.fresh = append(t.operands, where), false
	t.slots = max(t.slots, int(t.home(len(t.operands)))+1)
}

func (t *translator) pop() slot {
	top := len(t.operands) - 1
	where := t.operands[top]
	t.operands, t.fresh = t.operands[:top], false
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
	t.operands[depth] = t.home(depth)
}

// detach sends home the operands that are in the slots of the variables from first up to end.
func (t *translator) detach(first, end slot) {
	for depth := max(len(t.operands)-aliasDepth, 0); depth < len(t.operands); depth++ {
		if where := t.operands[depth]; first <= where && where < end {
			t.sendHome(depth)
		}
	}
}

// setVariable has the last instruction write to the variable itself, if it can.
func (t *translator) setVariable(variable slot) {
	t.detach(variable, variable+1)
	if t.fresh {
		t.code[len(t.code)-1].to = variable
		t.pop()
		return
	}
	t.emitMove(variable, t.pop())
}
