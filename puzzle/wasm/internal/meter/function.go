package meter

// function is one function of a module, with what it costs to run.
type function struct {
	Type
	// declarations is the list of its locals, after their number.
	declarations []byte
	declared     uint32
	// variables counts its parameters and locals.
	variables uint32
	code      []byte
	// instructions and branches count what is in code.
	instructions, branches uint32
	// steps holds the cost of entering the function, then that of a turn of each loop in order.
	steps []uint32
}

func (m *Module) readCode(r *reader) {
	if r.uint() != uint32(len(m.functions)) {
		r.fail(errDamaged)
	}
	instructions, complexity := uint32(0), uint64(0)
	for i := range m.functions {
		f := &m.functions[i]
		body := reader{rest: r.sized()}
		f.readLocals(&body)
		f.countSteps(&body)
		if err := body.finish(); err != nil {
			r.fail(err)
		}
		r.limit(f.instructions, "instructions in one function", maxFunctionInstructions)
		instructions += f.instructions
		complexity += m.complexityOf(f)
	}
	r.limit(instructions, "instructions", maxInstructions)
	if complexity > maxComplexity {
		r.failf("it would take too long to compile, with a complexity of %d against a limit of %d: split its largest functions, or inline less",
			complexity, maxComplexity)
	}
}

// written returns a function of a rewritten module, or one that is too large if it passes a limit.
func written(t Type, code []byte) *function {
	f, r := &function{Type: t}, reader{rest: code}
	f.readLocals(&r)
	f.countSteps(&r)
	if r.finish() != nil {
		return &function{instructions: maxInstructions}
	}
	return f
}

func (f *function) readLocals(r *reader) {
	const things = "locals in one function"
	f.declared = r.count(things, maxLocals)
	f.variables = uint32(len(f.Params))
	before := r.rest
	for range f.declared {
		f.variables += r.count(things, maxLocals)
		r.valueType()
	}
	f.declarations = r.since(before)
	r.limit(f.variables, things, maxLocals)
}

// countSteps gives each instruction to the innermost loop around it, or else to the function.
// Code can run twice only by a call or a turn of a loop, so the counts bound all that is run.
func (f *function) countSteps(r *reader) {
	f.code = r.rest
	f.steps = []uint32{f.variables}
	// open holds, for each block that has not ended, the entry of f.steps that pays for it.
	open := []int{0}
	for len(open) > 0 && r.err == nil {
		i := r.instruction()
		payer := open[len(open)-1]
		f.steps[payer]++
		f.instructions++
		f.branches += i.branches()
		switch i.op {
		case opBlock, opIf:
			open = append(open, payer)
		case opLoop:
			open = append(open, len(f.steps))
			f.steps = append(f.steps, 0)
		case opEnd:
			open = open[:len(open)-1]
		}
	}
}

// frame returns the function's share of the stack. A compiler may keep the
// result of every instruction there, so this bounds the real frame in any runtime.
func (f *function) frame() uint32 { return frameBase + f.variables + f.instructions }
