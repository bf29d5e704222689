package meter

import "math"

// access is a load or a store.
type access struct {
	// opcode, alignment and lane are the instruction's bytes before and after its offset. Most have no lane.
	opcode, alignment, lane []byte
	offset, size            uint32
}

// accessSizes has the bytes that each load and store touches, from opAccessFirst on.
var accessSizes = []uint32{4, 8, 4, 8, 1, 1, 2, 2, 1, 1, 2, 2, 4, 4, 4, 8, 4, 8, 1, 2, 1, 2, 4}

// vectorAccessSizes has the same for vectors from 0 on, and laneAccessSizes from vectorAccessLaneFirst on.
var (
	vectorAccessSizes = []uint32{16, 8, 8, 8, 8, 8, 8, 1, 2, 4, 8, 16}
	laneAccessSizes   = []uint32{1, 2, 4, 8, 1, 2, 4, 8, 4, 8}
)

func (i instruction) access() (a access, isAccess bool) {
	switch {
	case within(i.op, opAccessFirst, opAccessLast):
		a = access{opcode: i.bytes[:1], size: accessSizes[i.op-opAccessFirst]}
	case i.op == opVector && i.operand <= vectorStore:
		a = access{opcode: i.bytes[:2], size: vectorAccessSizes[i.operand]}
	case i.op == opVector && within(i.operand, vectorAccessLaneFirst, vectorLoad64Zero):
		a = access{opcode: i.bytes[:2], size: laneAccessSizes[i.operand-vectorAccessLaneFirst]}
	default:
		return a, false
	}
	immediates := i.bytes[len(a.opcode):]
	r := reader{rest: immediates}
	r.uint()
	a.alignment = r.since(immediates)
	a.offset = r.uint()
	a.lane = r.rest
	return a, true
}

// sum is an i32 as a constant plus a term. Equal terms have equal values.
type sum struct {
	term     int
	constant int32
}

// noTerm is the term of a constant. Any other is the place of the first node that has it.
const noTerm = -1

// sumsOf returns the result of each node as a sum. That means nothing for a result that is no i32.
func sumsOf(nodes []node) []sum {
	type recipe struct {
		op          byte
		left, right int
	}
	sums, terms := make([]sum, len(nodes)), map[recipe]int{}
	for at, n := range nodes {
		sums[at] = sum{term: at}
		if value, isConstant := n.constant(); isConstant {
			sums[at] = sum{noTerm, value}
		}
		if !within(n.op, opI32Add, opI32Mul) && n.op != opI32Shl || !n.isTyped {
			continue
		}
		termOf := func(r recipe) int {
			if _, known := terms[r]; !known {
				terms[r] = at
			}
			return terms[r]
		}
		left, right := sums[n.operands[0]], sums[n.operands[1]]
		switch {
		case n.op == opI32Add && min(left.term, right.term) == noTerm:
			sums[at] = sum{max(left.term, right.term), left.constant + right.constant}
		case n.op == opI32Add:
			sums[at] = sum{termOf(recipe{n.op, min(left.term, right.term), max(left.term, right.term)}), left.constant + right.constant}
		case right.term != noTerm:
		case n.op == opI32Sub:
			sums[at] = sum{left.term, left.constant - right.constant}
		default:
			factor := right.constant
			if n.op == opI32Shl {
				factor = 1 << (factor & 31)
			}
			sums[at] = sum{termOf(recipe{opI32Mul, left.term, int(factor)}), left.constant * factor}
		}
	}
	return sums
}

// cluster is two or more accesses whose addresses differ by constants, with nothing between them that branches, takes
// steps or grows the memory. They are written as offsets from the lowest address, so that wazero checks one bound for all.
//
// That is exact. An offset does not wrap round as an address does, but that could matter only if the lowest address were
// beyond all memory, and then its own access traps. A trap may come earlier, but after the same steps and with the same memory.
type cluster struct {
	// local is the one that holds the lowest address, counted from after the added ones.
	local uint32
	// first is the place of the first access.
	first int
	// lowest is the least constant, and reach is how far beyond that address the accesses end.
	lowest int32
	reach  uint32
}

// member is an access of a cluster, whose address is some bytes above the lowest.
type member struct {
	*cluster
	above uint32
}

// clustersOf returns the members of all clusters by their places, and how many locals the clusters need.
func clustersOf(nodes []node) (members map[int]member, locals uint32) {
	members = map[int]member{}
	sums := sumsOf(nodes)
	// open has the places of the accesses of each term, and order has the terms as they came.
	open, order := map[int][]int{}, []int(nil)
	for at, n := range nodes {
		if _, isAccess := n.access(); isAccess && n.isTyped {
			term := sums[n.operands[0]].term
			if open[term] == nil {
				order = append(order, term)
			}
			open[term] = append(open[term], at)
		}
		if !n.endsStretch() && !within(n.op, opCall, opCallIndirect) && n.op != opMemoryGrow && !n.writesInBulk() {
			continue
		}
		used := uint32(0)
		for _, term := range order {
			if join(nodes, sums, open[term], used, members) {
				used++
			}
			delete(open, term)
		}
		locals, order = max(locals, used), order[:0]
	}
	return members, locals
}

// join makes a cluster of the accesses at some places, if they are several and could all be in memory.
func join(nodes []node, sums []sum, places []int, local uint32, members map[int]member) (joined bool) {
	constantAt := func(at int) int32 { return sums[nodes[at].operands[0]].constant }
	lowest, end := int64(math.MaxInt32), int64(math.MinInt32)
	for _, at := range places {
		a, _ := nodes[at].access()
		constant := int64(constantAt(at))
		lowest, end = min(lowest, constant), max(end, constant+int64(a.offset)+int64(a.size))
	}
	if len(places) < 2 || end-lowest > MaxPages*PageSize {
		return false
	}
	c := &cluster{local: local, first: places[0], lowest: int32(lowest), reach: uint32(end - lowest)}
	for _, at := range places {
		members[at] = member{c, uint32(constantAt(at) - c.lowest)}
	}
	return true
}

// spareLocals has an added local for each type.
var spareLocals = map[byte]uint32{typeI32: localI32, typeI64: localI64, typeF32: localF32, typeF64: localF64, typeV128: localVector}

// clustered writes an access of a cluster.
func (b *tunedBody) clustered(at int, n node, m member) {
	a, _ := n.access()
	valueType := b.types.below(0)
	takesValue, lowest := len(n.operands) > 1, uint32(len(addedLocals))+m.local
	if takesValue {
		b.local(opLocalSet, spareLocals[valueType])
	}
	if at == m.first {
		b.lower(at, m.above)
		// wazero leaves this load out, but checks its bound, and then no lower one from the same address.
		b.local(opLocalTee, lowest)
		b.put(opI32Load8U, 0)
		b.uint(m.reach - 1)
	}
	b.put(opDrop)
	b.local(opLocalGet, lowest)
	if takesValue {
		b.local(opLocalGet, spareLocals[valueType])
	}
	b.put(a.opcode...)
	b.put(a.alignment...)
	b.uint(a.offset + m.above)
	b.put(a.lane...)
}

// lower takes a constant from the address of the access at some place. If that was just made by adding one, it adds less instead.
func (b *tunedBody) lower(at int, by uint32) {
	if by == 0 {
		return
	}
	change := -int32(by)
	if len(b.nodes[at].operands) == 1 && b.nodes[at-1].op == opI32Add && b.nodes[at-2].op == opI32Const {
		added, _ := b.nodes[at-2].constant()
		b.writer = b.writer[:len(b.writer)-len(b.nodes[at-1].bytes)-len(b.nodes[at-2].bytes)]
		change += added
	}
	if change != 0 {
		b.signed(opI32Const, int64(change))
		b.put(opI32Add)
	}
}
