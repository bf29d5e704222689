package meter

// CheckEffort refuses a module that is within the limits of [Parse], but would still take seconds to compile.
func (m *Module) CheckEffort() error {
	var r reader
	merges := uint64(0)
	for i := range m.functions {
		f := &m.functions[i]
		nesting, _ := f.shape()
		own := m.effortOf(f).merges
		r.limit(f.variables, "locals in one function", maxNewLocals)
		r.limit(nesting, "blocks within each other", maxNesting)
		r.limitMerges(own, "one function", maxFunctionMerges)
		merges += own
	}
	r.limitMerges(merges, "all functions", maxMerges)
	return r.err
}

func (r *reader) limitMerges(merges uint64, where string, limit uint64) {
	if merges > limit {
		r.failf("it would take too long to compile, with %d merges in %s against a limit of %d: split its largest functions, or inline less",
			merges, where, limit)
	}
}

func (m *Module) complexityOf(f *function) uint64 {
	return uint64(f.instructions+variableSize*(f.variables+m.globals)) * uint64(f.branches+1)
}

// effort is the work of compiling some functions, in each measure that has a limit on its sum.
type effort struct{ instructions, complexity, merges uint64 }

func (m *Module) effortOf(f *function) effort {
	_, branches := f.shape()
	return effort{uint64(f.instructions), m.complexityOf(f), uint64(f.variables+m.globals) * branches}
}

func (m *Module) effort() (total effort) {
	for i := range m.functions {
		total = total.replacing(effort{}, m.effortOf(&m.functions[i]))
	}
	return total
}

func (e effort) replacing(part, with effort) effort {
	return effort{e.instructions - part.instructions + with.instructions, e.complexity - part.complexity + with.complexity, e.merges - part.merges + with.merges}
}

func (e effort) fitsAFunction() bool {
	return e.instructions <= maxFunctionInstructions && e.merges <= maxFunctionMerges
}

func (e effort) fitsAModule() bool {
	return e.instructions <= maxInstructions && e.complexity <= maxComplexity && e.merges <= maxMerges
}

// shape returns how deeply a function's blocks nest, and its branches, each counted once more for each loop around it.
func (f *function) shape() (nesting uint32, branches uint64) {
	// loops holds, for the function and each block that has not ended, how many loops it is in.
	loops := []uint64{0}
	for r := (reader{rest: f.code}); r.more(); {
		i, around := r.instruction(), loops[len(loops)-1]
		branches += uint64(i.branches()) * (1 + around)
		nesting = max(nesting, uint32(len(loops)-1))
		switch i.op {
		case opBlock, opIf:
			loops = append(loops, around)
		case opLoop:
			loops = append(loops, around+1)
		case opEnd:
			loops = loops[:len(loops)-1]
		}
	}
	return nesting, branches
}
