package wasm_test

import (
	"slices"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// These add to a random module what [meter.Module.Tuned] rewrites. Each returns statements.

// neighbours accesses memory at constant distances from one or two values, which may be negative. The distances
// are reckoned in several ways. If the module may trap, some accesses are at an end of the memory or just beyond.
func (f *randomFunction) neighbours(_ byte, _ int) (code []byte) {
	base, other := number(len(f.variables)), f.variable(tI32)
	f.variables = append(f.variables, tI32)
	shift, away := pick(f.chance, 0, 0, 2, 3, 34), pick(f.chance, 0, 0, 64, 5000, 1<<26, 1<<31, 1<<31-40, -1<<29)
	first := pick(f.chance, 0, f.IntN(hashedMemory))
	spread := []int{0, 0, 8, 16, 24, 8 * f.IntN(40)}
	if f.mayTrap && f.oneIn(3) {
		first = pick(f.chance, -8, -16, meter.PageSize-64, meter.PageSize-32, meter.PageSize-24)
		spread = pick(f.chance, []int{0, 8, 16}, []int{0, 8, 16, 24}, []int{8, 16, 1 << 26, 1 << 31})
	}
	code = join(f.value(tI32, 1), i32Const(pick(f.chance, 0, 1, 3)), []byte{0x71}, i32Const(away), []byte{0x6b, 0x21}, base)
	address := func() []byte {
		distance := first + pick(f.chance, spread...)
		get, scale := join([]byte{0x20}, base), pick(f.chance, join(i32Const(shift), []byte{0x74}), join(i32Const(1<<(shift%32)), []byte{0x6c}))
		constant := away<<(shift%32) + distance
		return pick(f.chance,
			join(get, scale, i32Const(constant), []byte{0x6a}),
			join(get, scale, i32Const(constant), []byte{0x6a}),
			join(i32Const(constant), get, scale, []byte{0x6a}),
			join(get, scale, i32Const(-constant), []byte{0x6b}),
			join(get, i32Const(away), []byte{0x6a}, scale, i32Const(distance), []byte{0x6a}),
			join(get, scale, i32Const(constant), []byte{0x6a}, get, i32Const(away), []byte{0x6a, 0x6a}),
			i32Const(distance))
	}
	for range 2 + f.IntN(5) {
		valueType := pick(f.chance, f.types...)
		near := func(op int) []byte {
			if valueType == tV128 {
				return join(vector(op), []byte{0, pick[byte](f.chance, 0, 0, 1, 7)})
			}
			return []byte{byte(op), 0, pick[byte](f.chance, 0, 0, 1, 7)}
		}
		switch kind := f.IntN(12); {
		case kind == 0:
			code = join(code, pick(f.chance, f.bulk, f.branch)(valueType, 1))
		case kind == 1:
			code = join(code, []byte{0x20}, base, i32Const(1), []byte{0x6a, 0x21}, base)
		case kind == 2:
			code = join(code, address(), []byte{0x22}, other, near(pick(f.chance, loads[valueType]...)), mixIn(valueType))
		case kind < 6 && valueType == tV128:
			code = join(code, address(), f.value(tV128, 0), near(88+f.IntN(4)), []byte{1})
		case kind < 7:
			code = join(code, address(), f.value(valueType, 0), near(pick(f.chance, stores[valueType]...)))
		default:
			code = join(code, address(), near(pick(f.chance, loads[valueType]...)), mixIn(valueType))
		}
	}
	return code
}

// longSum combines many values, all of which come before the first operation.
func (f *randomFunction) longSum(valueType byte, _ int) []byte {
	var binary []operator
	for _, o := range operators[valueType] {
		if slices.Equal(o.operands, []byte{valueType, valueType}) {
			binary = append(binary, o)
		}
	}
	terms, code := 2+f.IntN(6), []byte(nil)
	for range terms {
		code = join(code, pick(f.chance, f.arithmetic, f.arithmetic, f.load, f.value)(valueType, f.IntN(2)))
	}
	for range terms - 1 {
		code = join(code, pick(f.chance, binary...).code)
	}
	return join(code, []byte{0x21}, f.variable(valueType))
}

// strayNaN makes a float that is often a NaN, hands it on in ways that keep its bits, and leaves it in a local.
func (f *randomFunction) strayNaN(valueType byte, depth int) []byte {
	if valueType >= tI64 {
		return f.set(valueType, depth)
	}
	nan := join(pick(f.chance, f.constant(valueType), join([]byte{0x20}, f.variable(valueType))), map[byte][]byte{
		tF32: {0x8b, 0x8c, 0x91}, tF64: {0x99, 0x9a, 0x9f},
		tV128: pick(f.chance, join(vector(224), vector(225), vector(227)), join(vector(236), vector(237), vector(239))),
	}[valueType])
	for range 1 + f.IntN(3) {
		o := pick(f.chance, operators[valueType]...)
		switch way := f.IntN(8); {
		case way < 2:
			nan = join(nan, f.values([]byte{valueType, tI32}, 0), []byte{0x1b})
		case way < 4:
			nan = join(nan, []byte{0x22}, f.variable(valueType))
		case way == 4:
			nan = join([]byte{0x02, valueType}, nan, f.value(tI32, 0), []byte{0x0d, 0, 0x0b})
		case o.operands[0] == valueType:
			nan = join(nan, f.values(o.operands[1:], 0), o.code)
		}
	}
	return join(nan, []byte{0x21}, f.variable(valueType))
}

// comparison hashes a value unless two integers compare in some way. Either may be zero, or masked.
func (f *randomFunction) comparison(valueType byte, _ int) []byte {
	width, zero, and, equal := byte(tI32), []byte{0x41, 0}, byte(0x71), 0x46
	if f.oneIn(2) {
		width, zero, and, equal = tI64, []byte{0x42, 0}, 0x83, 0x51
	}
	side := func() []byte {
		return pick(f.chance, zero, f.value(width, 0), join(f.values([]byte{width, width}, 0), []byte{and}))
	}
	condition := join(side(), side(), []byte{byte(equal + f.IntN(10))}, slices.Repeat([]byte{0x45}, f.IntN(4)))
	return join([]byte{0x02, 0x40}, condition, []byte{0x0d, 0}, f.value(valueType, 0), mixIn(valueType), []byte{0x0b})
}

// quotient hashes what comes of dividing an i32 by a constant.
func (f *randomFunction) quotient(_ byte, _ int) []byte {
	divisor := pick(f.chance, 1, 2, 3, 7, -2, -7, 1<<f.IntN(32), 1<<f.IntN(31)+1, 2<<f.IntN(31)-1, 2+f.IntN(1000), 2+f.IntN(1<<31-2))
	nearMultiple := i32Const(divisor*(int(f.Int32())/divisor)*pick(f.chance, 1, -1, 2) + f.IntN(3) - 1)
	return join(pick(f.chance, f.value(tI32, 1), nearMultiple), i32Const(divisor), []byte{byte(0x6d + f.IntN(4))}, mixIn(tI32))
}

// rearrangement hashes a shuffle, which often needs only one of its operands.
func (f *randomFunction) rearrangement(valueType byte, depth int) []byte {
	if valueType != tV128 {
		return f.hash(valueType, depth)
	}
	local := f.variable(tV128)
	code := join(f.value(tV128, 1), []byte{0x22}, local, pick(f.chance, join([]byte{0x20}, local), f.value(tV128, 1)), vector(13))
	lanes := pick(f.chance, 16, 17, 32)
	for range 16 {
		code = append(code, byte(f.IntN(lanes)))
	}
	return join(code, mixIn(tV128))
}
