package meter

import "slices"

// Tuned returns a module that does exactly what [Module.Metered] does, in the shapes that wazero compiles well.
// Only which of two traps ends a unit may differ. journal/tuned-code.md says what each shape gains.
//
// Some shapes make a function larger, and so add work for the compiler. A function gets those only if
// the module, counted with them, is still within the limits on what a new one may take to compile.
func (m *Module) Tuned() []byte {
	total := m.effort()
	return m.rewritten(func(f *function) []byte {
		p := m.plan(f)
		code := m.tunedBody(f, p, true)
		own := m.effortOf(written(f.Type, code))
		if with := total.replacing(m.effortOf(f), own); own.fitsAFunction() && with.fitsAModule() {
			total = with
			return code
		}
		return m.tunedBody(f, p, false)
	})
}

// plan is what is known about a function before it is written.
type plan struct {
	nodes   []node
	views   []view
	members map[int]member
	// clusterLocals is how many locals the members need.
	clusterLocals uint32
}

func (m *Module) plan(f *function) *plan {
	p := &plan{nodes: m.flow(f)}
	p.views = viewsOf(p.nodes, m.followTypes(f).variables)
	p.members, p.clusterLocals = clustersOf(p.nodes)
	return p
}

// tunedBody writes the tuned code of one function.
type tunedBody struct {
	body
	*plan
	types *operandTypes
	// mayGrow allows the shapes that add work for the compiler.
	mayGrow bool
	// tested is the length that the code had after the last comparison of integers, or i32.eqz.
	tested int
}

func (m *Module) tunedBody(f *function, p *plan, mayGrow bool) []byte {
	b := tunedBody{body: m.newBody(f, p.clusterLocals), plan: p, types: m.followTypes(f), mayGrow: mayGrow}
	b.pushFrame(f.frame())
	b.charge(f.steps[0])
	loops := f.steps[1:]
	for at, n := range p.nodes {
		b.endRun(n.instruction)
		if n.op == opLoop {
			b.loop(at, loops[0])
			loops = loops[1:]
		} else {
			b.node(at, n)
		}
		b.types.pass(n.instruction)
	}
	return b.writer
}

func (b *tunedBody) node(at int, n node) {
	shape := floatShapeOf(n.instruction)
	divisor, isByConstant := b.constantDivisor(n)
	switch member, isMember := b.members[at]; {
	case isMember:
		b.clustered(at, n, member)
	case shape != nil && b.views[at]&^shape.view == 0:
		b.put(n.bytes...)
	case shape != nil && shape.local != localVector && b.mayGrow:
		b.put(n.bytes...)
		b.fixRareNaN(shape)
	case n.op == opBrIf && b.mayGrow && !b.types.carries(n.operand):
		b.branchIf(n.operand)
	case isByConstant && b.mayGrow:
		b.divide(n.op, divisor)
	case n.op == opVector && n.operand == vectorShuffle:
		b.shuffle(n)
	case n.op == opI32Eqz, opposites[n.op] != 0:
		b.compare(n)
	default:
		b.instruction(n.instruction, b.types)
	}
}

// fixRareNaN is [body.fixNaN] by a branch, so that what uses the value need not wait for the test.
func (b *tunedBody) fixRareNaN(shape *floatShape) {
	// On amd64 "x >= x" takes one jump, where "x == x" takes two.
	const equalToAtLeast = 5
	b.local(opLocalTee, shape.local)
	b.local(opLocalGet, shape.local)
	b.put(shape.equal[0] + equalToAtLeast)
	b.put(opIf, addedLocals[shape.local])
	b.local(opLocalGet, shape.local)
	b.put(opElse)
	b.put(shape.nan...)
	b.put(opEnd)
}

// shuffle writes one that takes all its lanes from its first operand as a swizzle, which costs half as much.
func (b *tunedBody) shuffle(n node) {
	lanes := n.decoded().Immediates
	if n.operands[0] != n.operands[1] && slices.Max(lanes) >= vectorSize {
		b.put(n.bytes...)
		return
	}
	b.put(opDrop, opVector, vectorConst)
	for _, lane := range lanes {
		b.put(lane % vectorSize)
	}
	b.op(opVector, vectorSwizzle)
}
