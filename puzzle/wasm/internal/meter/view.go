package meter

// view is a set of ways in which the bits of a value are looked at.
type view uint8

const (
	// as32 and as64 take a value, or its lanes, for floats of that width, and treat all NaNs alike.
	as32 view = 1 << iota
	as64
	// asBits can tell one NaN from another.
	asBits
)

// viewsOf returns the ways in which the result of each node may be looked at. The NaNs
// of a result need not be made canonical if it is seen only as floats of its own width.
func viewsOf(nodes []node, variables uint32) []view {
	// After the nodes comes an entry for each local, for the values that stretches leave in it.
	views := make([]view, len(nodes)+int(variables))
	sources := make([][]int, len(views))
	type look struct {
		value int
		view  view
	}
	var looks []look
	for at, n := range nodes {
		for _, left := range n.leaves {
			local := len(nodes) + int(left.local)
			sources[local] = append(sources[local], left.value)
		}
		if n.op == opLocalGet {
			sources[at] = []int{len(nodes) + int(n.operand)}
		}
		own, passes := n.looksAtOperands()
		if passes {
			sources[at] = n.operands
		}
		for _, operand := range n.operands {
			looks = append(looks, look{operand, own})
		}
	}
	for len(looks) > 0 {
		l := looks[len(looks)-1]
		looks = looks[:len(looks)-1]
		if l.value == unknown || l.view&^views[l.value] == 0 {
			continue
		}
		views[l.value] |= l.view
		for _, source := range sources[l.value] {
			looks = append(looks, look{source, l.view})
		}
	}
	return views
}

// looksAtOperands returns how an instruction looks at its operands, and whether
// it also passes their NaNs on to its result, so that who looks at that looks at them.
func (i instruction) looksAtOperands() (own view, passes bool) {
	switch op := i.decoded().Opcode; {
	case op == opLocalSet, op == opLocalTee, op == opDrop:
		return 0, false
	case op == opSelect, op == opSelectTyped:
		return 0, true
	// abs and neg, and for vectors splat, extract_lane and replace_lane too
	case within(op, 0x8b, 0x8c), op == Vector+19, within(op, Vector+31, Vector+32), within(op, Vector+224, Vector+225):
		return as32, true
	case within(op, 0x99, 0x9a), op == Vector+20, within(op, Vector+33, Vector+34), within(op, Vector+236, Vector+237):
		return as64, true
	// promote and demote
	case op == 0xbb, op == Vector+95:
		return as32, false
	case op == 0xb6, op == Vector+94:
		return as64, false
	// comparisons, and conversions to integers
	case within(op, 0x5b, 0x60), within(op, 0xa8, 0xa9), within(op, 0xae, 0xaf), within(op, Bulk, Bulk+1), within(op, Bulk+4, Bulk+5),
		within(op, Vector+65, Vector+70), within(op, Vector+248, Vector+249):
		return as32, false
	case within(op, 0x61, 0x66), within(op, 0xaa, 0xab), within(op, 0xb0, 0xb1), within(op, Bulk+2, Bulk+3), within(op, Bulk+6, Bulk+7),
		within(op, Vector+71, Vector+76), within(op, Vector+252, Vector+253):
		return as64, false
	}
	if shape := floatShapeOf(i); shape != nil {
		return shape.view, false
	}
	return asBits, false
}
