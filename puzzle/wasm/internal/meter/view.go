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

// viewsOf returns the ways in which the result of each node may be looked at, given the types of the locals.
// The NaNs of a result need not be made canonical if it is seen only as floats of its own width.
func viewsOf(nodes []node, variables []byte) []view {
	v := viewer{nodes: nodes, variables: variables, results: make([]view, len(nodes)), entries: map[entry]view{}}
	for _, n := range nodes {
		own, _ := n.looksAtOperands()
		for _, operand := range n.operands {
			v.pending = append(v.pending, look{value: operand, view: own})
		}
		for len(v.pending) > 0 {
			next := v.pending[len(v.pending)-1]
			v.pending = v.pending[:len(v.pending)-1]
			v.follow(next)
		}
	}
	return v.results
}

// entry is the value that a local has when a stretch begins.
type entry struct {
	stretch *stretch
	local   uint32
}

// look is a view of an entry or, if that has no stretch, of the result of the node at some place.
type look struct {
	entry
	value int
	view  view
}

// viewer follows views back to where the values are made.
type viewer struct {
	nodes     []node
	variables []byte
	results   []view
	entries   map[entry]view
	pending   []look
}

func (v *viewer) follow(l look) {
	switch {
	case l.stretch != nil && l.view&^v.entries[l.entry] != 0:
		v.entries[l.entry] |= l.view
		for _, before := range l.stretch.after {
			if value, isKnown := before.locals[l.local]; isKnown {
				v.pending = append(v.pending, look{value: value, view: l.view})
			} else {
				v.pending = append(v.pending, look{entry: entry{before, l.local}, view: l.view})
			}
		}
	case l.stretch == nil && l.value != unknown && l.view&^v.results[l.value] != 0:
		v.results[l.value] |= l.view
		n := v.nodes[l.value]
		if n.op == opLocalGet && holdsFloats(v.variables[n.operand]) {
			v.pending = append(v.pending, look{entry: entry{n.in, n.operand}, view: l.view})
		}
		if _, passes := n.looksAtOperands(); passes {
			for _, operand := range n.operands {
				v.pending = append(v.pending, look{value: operand, view: l.view})
			}
		}
	}
}

func holdsFloats(valueType byte) bool { return valueType != typeI32 && valueType != typeI64 }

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
