package interpret

import "kestrelgrid.example/assay/puzzle/wasm/internal/meter"

const (
	// noResult is the type of a block that has none.
	noResult = 0x40
	// tableEntrySize has room for moving a result, and a jump.
	tableEntrySize = 2
)

// block is a block, loop, if or function that has not ended.
type block struct {
	// depth is that of the operand stack where it began. Its result goes to that depth's home.
	depth  int
	result byte
	isLoop bool
	// top is where a loop's code begins.
	top int
	// exits lists the jumps that wait to learn where it ends, and toElse the one that skips the first arm of an if.
	exits, toElse []int
	// cutOff is set while the code that is being read cannot be reached.
	cutOff bool
}

func (t *translator) innermost() *block { return &t.blocks[len(t.blocks)-1] }

func (t *translator) begin(i meter.Instruction) {
	// Only some paths through the block may set a variable, so no operand can stay in one.
	t.detach(0, t.Variables)
	b := block{result: i.Immediates[0], isLoop: i.Opcode == opLoop, top: len(t.code)}
	switch i.Opcode {
	case opLoop:
		t.loops++
		t.emit(instruction{kind: kindCharge, number: t.Steps[t.loops]})
	case opIf:
		t.emit(t.jumpWhen(t.pop(), false))
		b.toElse = []int{len(t.code) - 1}
	}
	b.depth = len(t.operands)
	t.blocks, t.fresh = append(t.blocks, b), false
}

func (t *translator) beginElse() {
	b := t.innermost()
	if !b.cutOff {
		t.branch(0)
	}
	t.arrive(b.toElse)
	t.operands, b.toElse, b.cutOff = t.operands[:b.depth], nil, false
}

func (t *translator) endBlock() {
	b := *t.innermost()
	switch {
	case b.cutOff:
	case len(t.blocks) == 1:
		t.branch(0)
	case b.result != noResult:
		t.sendHome(b.depth)
	}
	t.arrive(b.toElse)
	t.arrive(b.exits)
	t.operands, t.blocks = t.operands[:b.depth], t.blocks[:len(t.blocks)-1]
	if b.result != noResult {
		t.push(operand{t.home(b.depth), b.result == typeVector})
	}
}

// arrive makes some jumps lead to the next instruction.
func (t *translator) arrive(jumps []int) {
	for _, at := range jumps {
		t.code[at].number, t.lastJoin = uint32(len(t.code)), len(t.code)
	}
	t.fresh = false
}

func (t *translator) labelled(label uint32) *block { return &t.blocks[len(t.blocks)-1-int(label)] }

// returns reports whether a label is the function's own.
func (t *translator) returns(label uint32) bool { return int(label) == len(t.blocks)-1 }

func (b *block) takesValue() bool { return b.result != noResult && !b.isLoop }

// jump emits a jump of some kind to the top of a loop, or to the end of any other block.
func (t *translator) jump(b *block, i instruction) {
	if b.isLoop {
		i.number = uint32(b.top)
	} else {
		b.exits = append(b.exits, len(t.code))
	}
	t.emit(i)
}

// branch emits at most tableEntrySize instructions, and leaves the operand stack as it is.
func (t *translator) branch(label uint32) {
	b := t.labelled(label)
	if t.returns(label) {
		if b.takesValue() {
			t.emitMove(0, t.top())
		}
		t.emit(instruction{kind: kindReturn, number: t.Frame})
		return
	}
	if b.takesValue() {
		t.emitMove(t.home(b.depth), t.top())
	}
	t.jump(b, instruction{kind: kindJump})
}

func (t *translator) branchIf(label uint32) {
	condition := t.pop()
	if b := t.labelled(label); !b.takesValue() && !t.returns(label) {
		t.jump(b, t.jumpWhen(condition, true))
		return
	}
	t.emit(t.jumpWhen(condition, false))
	skip := len(t.code) - 1
	t.branch(label)
	t.arrive([]int{skip})
}

// leave translates an instruction that is never followed by the next.
func (t *translator) leave(i meter.Instruction) {
	switch i.Opcode {
	case opUnreachable:
		t.emit(instruction{kind: kindUnreachable})
	case opReturn:
		t.branch(uint32(len(t.blocks) - 1))
	case opBr:
		t.branch(i.Numbers()[0])
	case opBrTable:
		numbers := i.Numbers()
		t.emit(instruction{kind: kindJumpTable, left: t.pop(), number: numbers[0]})
		for _, label := range numbers[1:] {
			next := len(t.code) + tableEntrySize
			t.branch(label)
			if len(t.code) < next {
				t.emit(instruction{kind: kindUnreachable})
			}
		}
	}
	t.innermost().cutOff = true
}

// skipUnreachable returns how many instructions come before the innermost block's else or end.
func (t *translator) skipUnreachable(code []meter.Instruction) int {
	nested := 0
	for at, i := range code {
		switch {
		case nested == 0 && (i.Opcode == opElse || i.Opcode == opEnd):
			return at
		case i.Opcode == opEnd:
			nested--
		case i.Opcode == opLoop:
			t.loops++
			nested++
		case i.Opcode == opBlock, i.Opcode == opIf:
			nested++
		}
	}
	return len(code)
}
