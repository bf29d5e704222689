package wasm_test

import "slices"

// The labels that a random branch never takes with a value, or never takes at all.
const plainLabel, loopLabel = 0x40, 0

// randomFunction writes the code of one function of a random module.
type randomFunction struct {
	*randomPlan
	index int
	// variables has the types of the parameters and locals. Those from free on count the turns of loops.
	variables []byte
	free      int
	// labels has the result of each block around the code, the outermost first.
	labels []byte
}

func (p *randomPlan) body(index int) []byte {
	own := p.functions[index]
	f := randomFunction{randomPlan: p, index: index, variables: join(own.params, p.types, p.someTypes(pick(p.chance, 0, 3, 10, 30, 60)))}
	f.free = len(f.variables)
	var code []byte
	for local := len(own.params); local < f.free; local++ {
		if !f.oneIn(5) {
			code = join(code, pick(f.chance, f.constant, f.plainLoad, f.plainLoad)(f.variables[local]), []byte{0x21}, number(local))
		}
	}
	for range 1 + f.IntN(3) {
		code = join(code, f.statements(f.IntN(4)))
	}
	for local := range f.free {
		if !f.oneIn(4) {
			code = join(code, []byte{0x20}, number(local), mixIn(f.variables[local]))
		}
	}
	if index == 0 {
		code = join(code, f.output())
	} else {
		code = join(code, f.value(own.result, 2))
	}
	locals := number(len(f.variables) - len(own.params))
	for _, valueType := range f.variables[len(own.params):] {
		locals = append(locals, 1, valueType)
	}
	return join(locals, code, []byte{0x0b})
}

// output hashes the globals and the memory, and returns the hash.
func (f *randomFunction) output() (code []byte) {
	for i, valueType := range f.types {
		code = join(code, []byte{0x23, byte(firstGlobal + i)}, mixIn(valueType))
	}
	const wordSize = 8
	word := func(counter []byte) []byte {
		return join([]byte{0x20}, counter, i32Const(wordSize), []byte{0x6c, 0x29, 0, 0}, mixIn(tI64))
	}
	return join(code, f.loop(hashedMemory/wordSize, word), i32Const(0), []byte{0x23, hashGlobal, 0x37, 0, 0}, i32Const(0))
}

// loop repeats some code, which is given the local that counts down.
func (f *randomFunction) loop(turns int, inside func(counter []byte) []byte) []byte {
	counter := number(len(f.variables))
	f.variables = append(f.variables, tI32)
	return join(i32Const(turns), []byte{0x21}, counter, []byte{0x03, 0x40}, f.within(loopLabel, func() []byte { return inside(counter) }),
		[]byte{0x20}, counter, i32Const(1), []byte{0x6b, 0x22}, counter, []byte{0x0d, 0, 0x0b})
}

func (f *randomFunction) within(label byte, code func() []byte) []byte {
	f.labels = append(f.labels, label)
	defer func() { f.labels = f.labels[:len(f.labels)-1] }()
	return code()
}

// placesOf returns where a list has some type.
func placesOf(list []byte, valueType byte) (places []int) {
	for place, listed := range list {
		if listed == valueType {
			places = append(places, place)
		}
	}
	return places
}

func (f *randomFunction) variable(valueType byte) []byte {
	return number(pick(f.chance, placesOf(f.variables[:f.free], valueType)...))
}

func (f *randomFunction) global(valueType byte) byte {
	return byte(firstGlobal + pick(f.chance, placesOf(f.types, valueType)...))
}

// address is often the sum of a constant and something else, which may wrap, and may be in a variable that is set again before it is used.
func (f *randomFunction) address(depth int) []byte {
	const add, subtract = 0x6a, 0x6b
	plain := f.plainAddress(depth)
	if !f.oneIn(3) {
		return plain
	}
	addend := f.constant(tI32)
	rest := join(plain, addend, []byte{subtract}, pick(f.chance, nil, join([]byte{0x22}, f.variable(tI32))))
	return pick(f.chance, join(rest, addend, []byte{add}), join(addend, rest, []byte{add}))
}

func (f *randomFunction) plainAddress(depth int) []byte {
	if f.oneIn(3) {
		return i32Const(f.IntN(hashedMemory))
	}
	if f.mayTrap && f.oneIn(20) {
		return f.value(tI32, depth)
	}
	return join(f.value(tI32, depth), i32Const(pick(f.chance, 0xff, 0x3f8, 0x7fff)), []byte{0x71})
}

// access returns a load or store, with an alignment and an offset.
func (f *randomFunction) access(valueType byte, op int) []byte {
	code := []byte{byte(op)}
	if valueType == tV128 {
		code = vector(op)
	}
	return join(code, []byte{0}, number(pick(f.chance, 0, 0, 1, 4, 8, 16, 255, 256, f.IntN(hashedMemory), f.IntN(1<<14))))
}

func (f *randomFunction) plainLoad(valueType byte) []byte {
	return join(i32Const(f.IntN(hashedMemory)&^7), f.access(valueType, pick(f.chance, loads[valueType]...)))
}

// laneAccess returns one of the four loads or stores of a lane that begin at an opcode, with its operands.
func (f *randomFunction) laneAccess(first, depth int) []byte {
	width := f.IntN(4)
	return join(f.address(depth), f.value(tV128, depth), f.access(tV128, first+width), number(f.IntN(16>>width)))
}

func (f *randomFunction) values(types []byte, depth int) (code []byte) {
	for _, valueType := range types {
		code = append(code, f.value(valueType, depth)...)
	}
	return code
}

// value returns code that leaves one value on the stack.
func (f *randomFunction) value(valueType byte, depth int) []byte {
	if depth <= 0 || f.oneIn(12) {
		get := join([]byte{0x20}, f.variable(valueType))
		return pick(f.chance, get, get, get, get, []byte{0x23, f.global(valueType)}, f.constant(valueType), f.constant(valueType), f.plainLoad(valueType))
	}
	if f.oneIn(2) {
		return f.arithmetic(valueType, depth-1)
	}
	return pick(f.chance, f.load, f.load, f.choice, f.choice, f.assignment, f.branching, f.call, f.lane, f.lane, f.trapping, f.trapping)(valueType, depth-1)
}

func (f *randomFunction) arithmetic(valueType byte, depth int) []byte {
	for {
		o := pick(f.chance, operators[valueType]...)
		if !slices.ContainsFunc(o.operands, func(operand byte) bool { return !slices.Contains(f.types, operand) }) {
			return join(f.values(o.operands, depth), o.code)
		}
	}
}

func (f *randomFunction) load(valueType byte, depth int) []byte {
	return join(f.address(depth), f.access(valueType, pick(f.chance, loads[valueType]...)))
}

func (f *randomFunction) choice(valueType byte, depth int) []byte {
	return join(f.values([]byte{valueType, valueType, tI32}, depth), pick(f.chance, []byte{0x1b}, []byte{0x1c, 1, valueType}))
}

func (f *randomFunction) assignment(valueType byte, depth int) []byte {
	return join(f.value(valueType, depth), []byte{0x22}, f.variable(valueType))
}

// branching returns an if or a block with a result.
func (f *randomFunction) branching(valueType byte, depth int) []byte {
	arm := func() []byte {
		return f.within(valueType, func() []byte { return join(f.statements(depth-1), f.value(valueType, depth)) })
	}
	if f.oneIn(2) {
		return join([]byte{0x02, valueType}, arm(), []byte{0x0b})
	}
	return join(f.value(tI32, depth), []byte{0x04, valueType}, arm(), []byte{0x05}, arm(), []byte{0x0b})
}

// call calls only later functions, so that none recurses.
func (f *randomFunction) call(valueType byte, depth int) []byte {
	for callee := f.index + 1; callee < len(f.functions); callee++ {
		if s := f.functions[callee]; s.result == valueType && f.oneIn(2) {
			direct, indirect := []byte{0x10, byte(callee)}, join(i32Const(callee), []byte{0x11, byte(callee), 0})
			return join(f.values(s.params, min(depth, 1)), pick(f.chance, direct, direct, indirect))
		}
	}
	return f.arithmetic(valueType, depth)
}

// lane returns one of the vector instructions that have immediates.
func (f *randomFunction) lane(valueType byte, depth int) []byte {
	shape := pick(f.chance, laneShapes...)
	lane := number(f.IntN(shape.lanes))
	switch {
	case !slices.Contains(f.types, tV128):
		return f.arithmetic(valueType, depth)
	case valueType == shape.valueType:
		return join(f.value(tV128, depth), vector(shape.extract), lane)
	case valueType != tV128:
		return f.lane(valueType, depth)
	case f.oneIn(3):
		return f.laneAccess(84, depth)
	case f.oneIn(2):
		return join(f.values([]byte{tV128, shape.valueType}, depth), vector(shape.replace), lane)
	}
	code, run := join(f.values([]byte{tV128, tV128}, depth), vector(13)), 1<<f.IntN(4)
	for range 16 / run {
		first := f.IntN(32/run) * run
		for i := range run {
			code = append(code, byte(first+i))
		}
	}
	return code
}

// trapping returns a division, or a conversion of a float to an integer. Their operands are mostly made safe.
func (f *randomFunction) trapping(valueType byte, depth int) []byte {
	if valueType != tI32 && valueType != tI64 {
		return f.arithmetic(valueType, depth)
	}
	divide, convert, safeDivisor := byte(0x6d), byte(0xa8), []byte{0x41, 2, 0x72, 0x41, 0x7e, 0x71}
	if valueType == tI64 {
		divide, convert, safeDivisor = 0x7f, 0xae, []byte{0x42, 2, 0x84, 0x42, 0x7e, 0x83}
	}
	variant, risky := byte(f.IntN(4)), f.mayTrap && f.oneIn(6)
	if !slices.Contains(f.types, tF32) || f.oneIn(2) {
		if risky {
			safeDivisor = nil
		}
		return join(f.values([]byte{valueType, valueType}, depth), safeDivisor, []byte{divide + variant})
	}
	from, fromI32 := []byte{tF32, tF64}[variant/2], []byte{0xb3, 0xb8}[variant/2]
	if risky {
		return join(f.value(from, depth), []byte{convert + variant})
	}
	return join(f.value(tI32, depth), i32Const(2), []byte{0x76, fromI32, convert + variant})
}

// statements returns code that leaves the stack as it was.
func (f *randomFunction) statements(depth int) (code []byte) {
	kinds := []func(valueType byte, depth int) []byte{f.set, f.set, f.set, f.hash, f.hash, f.store, f.store, f.bulk, f.branch}
	if depth > 0 {
		kinds = append(kinds, f.block, f.block, f.block, f.block, f.block)
	}
	if f.shaped {
		kinds = append(kinds, f.neighbours, f.neighbours, f.neighbours, f.longSum, f.strayNaN, f.strayNaN, f.comparison, f.quotient, f.rearrangement)
	}
	for range min(f.IntN(4)+depth, 3) {
		code = append(code, pick(f.chance, kinds...)(pick(f.chance, f.types...), max(depth, 0)+1)...)
	}
	return code
}

func (f *randomFunction) set(valueType byte, depth int) []byte {
	local := join([]byte{0x21}, f.variable(valueType))
	return join(f.value(valueType, depth), pick(f.chance, local, local, local, local, []byte{0x24, f.global(valueType)}))
}

func (f *randomFunction) hash(valueType byte, depth int) []byte {
	return join(f.value(valueType, depth), mixIn(valueType))
}

func (f *randomFunction) store(valueType byte, depth int) []byte {
	if valueType == tV128 && f.oneIn(2) {
		return f.laneAccess(88, depth-1)
	}
	return join(f.address(depth-1), f.value(valueType, depth), f.access(valueType, pick(f.chance, stores[valueType]...)))
}

func (f *randomFunction) bulk(_ byte, _ int) []byte {
	length := join(f.value(tI32, 1), i32Const(pick(f.chance, 7, 63, 255, 4095)), []byte{0x71})
	switch f.IntN(8) {
	case 0, 1:
		return join(f.address(1), f.value(tI32, 1), length, []byte{0xfc, 11, 0})
	case 2, 3:
		return join(f.address(1), f.address(1), length, []byte{0xfc, 10, 0, 0})
	case 4:
		return join(f.address(1), i32Const(f.IntN(100)), i32Const(f.IntN(100)), []byte{0xfc, 8, 1, 0})
	case 5:
		if f.mayTrap {
			return pick(f.chance, []byte{0xfc, 9, 1}, join(f.address(1), i32Const(0), i32Const(f.IntN(2)), []byte{0xfc, 8, 0, 0}))
		}
	}
	return join(pick(f.chance, []byte{0x3f, 0}, join(i32Const(f.IntN(3)), []byte{0x40, 0})), mixIn(tI32))
}

// block returns a loop, a block or an if. An arm that is empty or short leaves the most registers as they were.
func (f *randomFunction) block(valueType byte, depth int) []byte {
	inside := func() []byte { return f.statements(depth - 2) }
	arm := func() []byte {
		short := func() []byte { return f.set(valueType, 1) }
		return f.within(plainLabel, pick(f.chance, inside, inside, short, func() []byte { return nil }))
	}
	switch f.IntN(4) {
	case 0:
		return f.loop(1+f.IntN(3), func([]byte) []byte { return inside() })
	case 1:
		return join([]byte{0x02, 0x40}, f.within(plainLabel, inside), []byte{0x0b})
	case 2:
		return join(f.value(tI32, 1), []byte{0x04, 0x40}, arm(), []byte{0x0b})
	}
	return join(f.value(tI32, 1), []byte{0x04, 0x40}, arm(), []byte{0x05}, arm(), []byte{0x0b})
}

// branch leaves some block, with a value if that has a result.
func (f *randomFunction) branch(valueType byte, depth int) []byte {
	targets := slices.Clone(f.labels)
	slices.Reverse(targets)
	labels, carried, drop := placesOf(targets, valueType), f.value(valueType, 1), []byte{0x1a}
	if len(labels) == 0 {
		labels, carried, drop = placesOf(targets, plainLabel), nil, nil
	}
	if len(labels) == 0 {
		return f.set(valueType, depth)
	}
	label := func() []byte { return number(pick(f.chance, labels...)) }
	switch f.IntN(6) {
	case 0:
		return join(carried, []byte{0x0c}, label())
	case 1:
		return join(carried, f.value(tI32, 1), pick(f.chance, nil, []byte{0x41, 3, 0x71}), []byte{0x0e, 3}, label(), label(), label(), label())
	}
	return join(carried, f.value(tI32, 2), []byte{0x0d}, label(), drop)
}
