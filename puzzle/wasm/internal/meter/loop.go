package meter

import "slices"

// loop writes the start of the loop at some place, and the charge for a turn.
func (b *tunedBody) loop(at int, steps uint32) {
	if !b.addBranches {
		b.put(b.nodes[at].bytes...)
		b.charge(steps)
		return
	}
	if inside, isLeaf := leafLoop(b.nodes[at+1:]); isLeaf {
		b.makeRoomFor(inside)
	}
	b.put(b.nodes[at].bytes...)
	// The arm that refuels starts the turn again, with its steps given back. If it joined the other
	// arm, wazero would lay it in the middle of the loop, and mend there what the call does to the registers.
	b.op(opGlobalGet, b.fuel)
	b.constant(opI64Const, steps)
	b.spendOrElse()
	b.constant(opI64Const, steps)
	b.put(opI64Add)
	b.op(opGlobalSet, b.fuel)
	b.put(opBr, 1, opEnd)
}

// leafLoop returns the inside of a loop, given all that follows its start, unless it has a loop or a call.
func leafLoop(following []node) (inside []node, isLeaf bool) {
	depth := 0
	for at, n := range following {
		switch {
		case n.op == opLoop, within(n.op, opCall, opCallIndirect):
			return nil, false
		case n.op == opBlock, n.op == opIf:
			depth++
		case n.op == opEnd && depth == 0:
			return following[:at], true
		case n.op == opEnd:
			depth--
		}
	}
	return nil, false
}

// The registers that wazero hands out on amd64.
const integerRegisters, vectorRegisters = 14, 16

// makeRoomFor writes code that never runs, before a loop. It needs every register, and then reads what the loop only reads.
//
// wazero begins each turn with the registers as they were before the loop, whether or not the loop uses those values,
// and stores and fetches them again in every turn if it is short. Where two arms join, it keeps the registers of the first.
func (b *tunedBody) makeRoomFor(inside []node) {
	read, set := localsOf(inside)
	b.put(opI32Const, 0, opIf, typeNone)
	if slices.ContainsFunc(read, func(local uint32) bool { return b.types.variables[local] < typeI64 }) {
		for range vectorRegisters {
			b.put(vectorOf([]byte{0})...)
		}
		for range vectorRegisters - 1 {
			b.op(opVector, vectorXor)
		}
		b.use(typeV128)
	}
	for range integerRegisters {
		b.op(opGlobalGet, b.fuel)
		b.put(opI64Popcnt)
	}
	b.put(slices.Repeat([]byte{opI64Add}, integerRegisters-1)...)
	b.use(typeI64)
	// Checking a bound takes a pointer of wazero's own.
	b.put(opI32Const, 0, opI32Load8U, 0, 0, opDrop)
	for _, local := range read {
		if !set[local] {
			b.op(opLocalGet, local)
			b.use(b.types.variables[local])
		}
	}
	b.put(opBlock, typeNone, opEnd, opEnd) // as in [body.endRun]
}

// localsOf returns the locals that some code reads, in the order in which it first does, and those that it sets.
func localsOf(code []node) (read []uint32, set map[uint32]bool) {
	seen, set := map[uint32]bool{}, map[uint32]bool{}
	for _, n := range code {
		switch {
		case n.op == opLocalGet && !seen[n.operand]:
			seen[n.operand] = true
			read = append(read, n.operand)
		case n.op == opLocalSet, n.op == opLocalTee:
			set[n.operand] = true
		}
	}
	return read, set
}

// use takes a value from the operand stack in a way that wazero cannot leave out. It spoils a global, so it must never run.
func (b *tunedBody) use(valueType byte) {
	global := b.fuel
	switch valueType {
	case typeI32:
		global = b.stack
	case typeF32:
		global = b.stack
		b.put(integers32.fromFloat)
	case typeF64:
		b.put(integers64.fromFloat)
	case typeV128:
		b.put(opVector, vectorExtractI64, 0)
	}
	b.op(opGlobalSet, global)
}
