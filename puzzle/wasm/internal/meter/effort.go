package meter

// CheckEffort refuses a module that is within the limits of [Parse], but would still take seconds to compile.
func (m *Module) CheckEffort() error {
	var r reader
	merges := uint64(0)
	for i := range m.functions {
		f := &m.functions[i]
		nesting, branches := f.shape()
		own := uint64(f.variables+m.globals) * branches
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
