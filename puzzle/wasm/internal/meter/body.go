package meter

// The locals that are added to every function, counted from after its own.
const (
	// localStack is the size of the stack with this function's frame on it.
	localStack = iota
	localI32
	localOtherI32
	localI64
	localOtherI64
	localF32
	localF64
	localVector
	localOtherVector
)

var addedLocals = []byte{
	localStack: typeI32, localI32: typeI32, localOtherI32: typeI32, localI64: typeI64, localOtherI64: typeI64,
	localF32: typeF32, localF64: typeF64, localVector: typeV128, localOtherVector: typeV128,
}

// body writes the metered code of one function.
type body struct {
	writer
	fuel, stack uint32
	firstAdded  uint32
	data        []Segment
	// afterLoop is set once a loop has begun, and inRun while the last instruction was not one of control.
	afterLoop, inRun bool
}

// newBody declares a function's locals, the added ones, and after those some more of type i32.
func (m *Module) newBody(f *function, more uint32) body {
	b := body{fuel: m.fuelGlobal(), stack: m.stackGlobal(), firstAdded: f.variables, data: m.data}
	b.uint(f.declared + uint32(len(addedLocals)) + min(more, 1))
	b.put(f.declarations...)
	for _, valueType := range addedLocals {
		b.put(1, valueType)
	}
	if more > 0 {
		b.uint(more)
		b.put(typeI32)
	}
	return b
}

func (m *Module) meteredBody(f *function) []byte {
	b := m.newBody(f, 0)
	b.pushFrame(f.frame())
	b.charge(f.steps[0])
	loops, types := f.steps[1:], m.followTypes(f)
	for r := (reader{rest: f.code}); r.more(); {
		i := r.instruction()
		b.endRun(i)
		b.instruction(i, types)
		if i.op == opLoop {
			b.charge(loops[0])
			loops = loops[1:]
		}
		types.pass(i)
	}
	return b.writer
}

// instruction writes one of the function's own instructions, but does not charge for a loop.
func (b *body) instruction(i instruction, types *operandTypes) {
	switch {
	case i.op == opCall:
		b.publishStack()
		b.op(opCall, movedUp(i.operand))
	case i.op == opCallIndirect:
		b.publishStack()
		b.put(i.bytes...)
	case i.writesInBulk():
		b.dropIfActive(i, b.data)
		b.chargeForLength()
		b.put(i.bytes...)
	case i.op == opSelect, i.op == opSelectTyped:
		b.choose(types.selected(), i.bytes)
	default:
		b.compute(i)
	}
}

// local writes an instruction on one of the added locals.
func (b *body) local(code byte, added uint32) { b.op(code, b.firstAdded+added) }

// pushFrame adds a frame to the caller's stack, and traps if that is too much.
// The sum is kept in a local, so nothing needs undoing when the function returns.
func (b *body) pushFrame(size uint32) {
	b.op(opGlobalGet, b.stack)
	b.constant(opI32Const, size)
	b.put(opI32Add)
	b.local(opLocalTee, localStack)
	b.constant(opI32Const, MaxStack)
	b.put(opI32LeU, opIf, typeNone, opElse)
	b.publishStack()
	b.put(opUnreachable, opEnd)
}

// publishStack tells the next function that is called how large the stack is.
func (b *body) publishStack() {
	b.local(opLocalGet, localStack)
	b.op(opGlobalSet, b.stack)
}

func (b *body) charge(steps uint32) {
	b.op(opGlobalGet, b.fuel)
	b.constant(opI64Const, steps)
	b.spend()
}

// chargeForLength charges for the number of bytes on top of the operand stack, and leaves it there.
func (b *body) chargeForLength() {
	b.local(opLocalTee, localI32)
	b.op(opGlobalGet, b.fuel)
	b.local(opLocalGet, localI32)
	b.constant(opI32Const, BytesPerStepShift)
	b.put(opI32ShrU, opI64ExtendU)
	b.spend()
}

// spend takes the fuel and a number of steps from the operand stack, stores
// their difference, and asks for more fuel if that is below zero.
func (b *body) spend() {
	b.spendOrElse()
	b.refuel()
	b.op(opGlobalSet, b.fuel)
	b.put(opEnd)
}

// spendOrElse is [body.spend] up to the second arm of an if, which must refuel.
// After an if, wazero has the registers as the first arm leaves them, so that one must not be the call.
func (b *body) spendOrElse() {
	b.put(opI64Sub)
	b.op(opGlobalSet, b.fuel)
	b.op(opGlobalGet, b.fuel)
	b.put(opI64Const, 0, opI64GeS, opIf, typeNone, opElse)
}

// refuel leaves the new fuel on the operand stack.
func (b *body) refuel() {
	b.op(opGlobalGet, b.fuel)
	b.op(opCall, refuelFunction)
}
