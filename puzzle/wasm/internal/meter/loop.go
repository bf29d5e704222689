package meter

import "slices"

// loop writes the start of the loop at some place, and the charge for a turn.
func (b *tunedBody) loop(at int, steps uint32) {
	if !b.mayGrow {
		b.put(b.nodes[at].bytes...)
		b.charge(steps)
		return
	}
	kept, carried := localsOf(leafLoop(b.nodes[at+1:]))
	if slices.ContainsFunc(slices.Concat(kept, carried), func(local uint32) bool { return holdsFloats(b.types.variables[local]) }) {
		b.makeRoomFor(kept)
	}
	b.put(b.nodes[at].bytes...)
	// The arm that refuels starts the turn again, with its steps given back. If it joined the other
	// arm, wazero would lay it in the middle of the loop, and mend there what the call does to the registers.
	b.op(opGlobalGet, b.fuel)
	b.constant(opI64Const, steps)
	b.spendOrElse()
	for _, local := range carried {
		b.renew(local)
	}
	b.refuel()
	b.constant(opI64Const, steps)
	b.put(opI64Add)
	b.op(opGlobalSet, b.fuel)
	b.put(opBr, 1, opEnd)
}

// leafLoop returns the inside of a loop, given all that follows its start, or nothing if it has a loop or a call.
func leafLoop(following []node) (inside []node) {
	depth := 0
	for at, n := range following {
		switch {
		case n.op == opLoop, within(n.op, opCall, opCallIndirect):
			return nil
		case n.op == opBlock, n.op == opIf:
			depth++
		case n.op == opEnd && depth == 0:
			return following[:at]
		case n.op == opEnd:
			depth--
		}
	}
	return nil
}

// The registers that wazero hands out on amd64.
const integerRegisters, vectorRegisters = 14, 16

// makeRoomFor writes code that never runs, before a loop. It needs every register, and then reads what the loop only reads.
//
// wazero begins each turn with the registers as they were before the loop, whether or not the loop uses those values,
// and stores and fetches them again in every turn if it is short. Where two arms join, it keeps the registers of the first.
//
// That pays in loops over floats and vectors. In others it wins about as often as it loses.
func (b *tunedBody) makeRoomFor(kept []uint32) {
	b.put(opI32Const, 0, opIf, typeNone)
	b.put(slices.Repeat(vectorOf([]byte{0}), vectorRegisters)...)
	b.put(slices.Repeat([]byte{opVector, vectorXor}, vectorRegisters-1)...)
	b.use(typeV128)
	for range integerRegisters {
		b.op(opGlobalGet, b.fuel)
		b.put(opI64Popcnt)
	}
	b.put(slices.Repeat([]byte{opI64Add}, integerRegisters-1)...)
	b.use(typeI64)
	// Checking a bound takes a pointer of wazero's own.
	b.put(opI32Const, 0, opI32Load8U, 0, 0, opDrop)
	for _, local := range kept {
		b.op(opLocalGet, local)
		b.use(b.types.variables[local])
	}
	b.put(opBlock, typeNone, opEnd, opEnd) // as in [body.endRun]
}

// localsOf returns the locals that the inside of a loop only reads, and those that it reads and later sets.
func localsOf(inside []node) (kept, carried []uint32) {
	var read []uint32
	met, set := map[uint32]bool{}, map[uint32]bool{}
	for _, n := range inside {
		if !within(n.op, opLocalGet, opLocalTee) {
			continue
		}
		if n.op != opLocalGet {
			set[n.operand] = true
		} else if !met[n.operand] {
			read = append(read, n.operand)
		}
		met[n.operand] = true
	}
	for _, local := range read {
		if set[local] {
			carried = append(carried, local)
		} else {
			kept = append(kept, local)
		}
	}
	return kept, carried
}

// unchanged has, for each type, instructions that leave the bits of a value as they were.
var unchanged = map[byte][]byte{
	typeI32: {opI32Const, 0, opI32Add}, typeI64: {opI64Const, 0, opI64Add},
	typeF32: {opF32Neg, opF32Neg}, typeF64: {opF64Neg, opF64Neg}, typeV128: {opVector, vectorNot, opVector, vectorNot},
}

// renew gives a local what wazero takes for a new value. If it had to keep the
// one with which the turn began over a call, it would store that in every turn.
func (b *tunedBody) renew(local uint32) {
	b.op(opLocalGet, local)
	b.put(unchanged[b.types.variables[local]]...)
	b.op(opLocalSet, local)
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
