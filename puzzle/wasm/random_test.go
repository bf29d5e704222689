package wasm_test

import (
	"encoding/binary"
	"math"
	"math/rand/v2"
	"slices"
)

// The types of values.
const tI32, tI64, tF32, tF64, tV128 = 0x7f, 0x7e, 0x7d, 0x7c, 0x7b

// operator is an instruction of arithmetic, with the types of its operands.
type operator struct{ code, operands []byte }

func vector(op int) []byte { return join([]byte{0xfd}, number(op)) }

// operators lists the instructions that take no immediate and cannot trap, by the type of their result.
var operators = func() map[byte][]operator {
	all := map[byte][]operator{}
	// add takes the first and last opcode of each run.
	add := func(encode func(int) []byte, result byte, operands []byte, runs ...int) {
		for run := range slices.Chunk(runs, 2) {
			for op := run[0]; op <= run[1]; op++ {
				all[result] = append(all[result], operator{encode(op), operands})
			}
		}
	}
	plain, bulk := func(op int) []byte { return []byte{byte(op)} }, func(op int) []byte { return []byte{0xfc, byte(op)} }
	i, l, f, d, v := []byte{tI32}, []byte{tI64}, []byte{tF32}, []byte{tF64}, []byte{tV128}
	add(plain, tI32, i, 0x45, 0x45, 0x67, 0x69, 0xc0, 0xc1)
	add(plain, tI32, join(i, i), 0x46, 0x4f, 0x6a, 0x6c, 0x71, 0x78)
	add(plain, tI32, l, 0x50, 0x50, 0xa7, 0xa7)
	add(plain, tI32, join(l, l), 0x51, 0x5a)
	add(plain, tI32, join(f, f), 0x5b, 0x60)
	add(plain, tI32, join(d, d), 0x61, 0x66)
	add(plain, tI32, f, 0xbc, 0xbc)
	add(plain, tI64, l, 0x79, 0x7b, 0xc2, 0xc4)
	add(plain, tI64, join(l, l), 0x7c, 0x7e, 0x83, 0x8a)
	add(plain, tI64, i, 0xac, 0xad)
	add(plain, tI64, d, 0xbd, 0xbd)
	add(plain, tF32, f, 0x8b, 0x91)
	add(plain, tF32, join(f, f), 0x92, 0x98)
	add(plain, tF32, i, 0xb2, 0xb3, 0xbe, 0xbe)
	add(plain, tF32, l, 0xb4, 0xb5)
	add(plain, tF32, d, 0xb6, 0xb6)
	add(plain, tF64, d, 0x99, 0x9f)
	add(plain, tF64, join(d, d), 0xa0, 0xa6)
	add(plain, tF64, i, 0xb7, 0xb8)
	add(plain, tF64, l, 0xb9, 0xba, 0xbf, 0xbf)
	add(plain, tF64, f, 0xbb, 0xbb)
	add(bulk, tI32, f, 0, 1)
	add(bulk, tI32, d, 2, 3)
	add(bulk, tI64, f, 4, 5)
	add(bulk, tI64, d, 6, 7)
	add(vector, tV128, join(v, v), 14, 14, 35, 76, 78, 81, 101, 102, 110, 115, 118, 121, 123, 123, 130, 130, 133, 134, 142, 147, 149, 153,
		155, 159, 174, 174, 177, 177, 181, 186, 188, 191, 206, 206, 209, 209, 213, 223, 228, 235, 240, 247)
	add(vector, tV128, v, 77, 77, 94, 98, 103, 106, 116, 117, 122, 122, 124, 129, 135, 138, 148, 148, 160, 161, 167, 170, 192, 193,
		199, 202, 224, 225, 227, 227, 236, 237, 239, 239, 248, 255)
	add(vector, tV128, join(v, v, v), 82, 82)
	add(vector, tV128, join(v, i), 107, 109, 139, 141, 171, 173, 203, 205)
	add(vector, tI32, v, 83, 83, 99, 100, 131, 132, 163, 164, 195, 196)
	add(vector, tV128, i, 15, 17)
	add(vector, tV128, l, 18, 18)
	add(vector, tV128, f, 19, 19)
	add(vector, tV128, d, 20, 20)
	return all
}()

// The opcodes of loads and stores, by the type of their value.
var (
	loads = map[byte][]int{
		tI32: {0x28, 0x2c, 0x2d, 0x2e, 0x2f}, tI64: {0x29, 0x30, 0x31, 0x32, 0x33, 0x34, 0x35}, tF32: {0x2a}, tF64: {0x2b},
		tV128: {0, 0, 0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 92, 93},
	}
	stores = map[byte][]int{tI32: {0x36, 0x3a, 0x3b}, tI64: {0x37, 0x3c, 0x3d, 0x3e}, tF32: {0x38}, tF64: {0x39}, tV128: {11}}
)

// laneShape is the opcodes that extract and replace a lane of one shape of vector.
type laneShape struct {
	valueType        byte
	extract, replace int
	lanes            int
}

var laneShapes = []laneShape{
	{tI32, 21, 23, 16}, {tI32, 22, 23, 16}, {tI32, 24, 26, 8}, {tI32, 25, 26, 8}, {tI32, 27, 28, 4}, {tI64, 29, 30, 2}, {tF32, 31, 32, 4}, {tF64, 33, 34, 2},
}

// chance makes the random choices of a module.
type chance struct{ *rand.Rand }

func pick[T any](c chance, from ...T) T { return from[c.IntN(len(from))] }

func (c chance) oneIn(n int) bool { return c.IntN(n) == 0 }

// edgeLane returns the bytes of a value at which processors tend to differ, or of a random one.
func (c chance) edgeLane(size int, isFloat bool) []byte {
	sign := uint64(1) << (8*size - 1)
	float := pick(c, 0, 0.5, 1, 1.5, 2.5, 0x1p31, 0x1p31-1, 0x1p32, 0x1p63, 0x1p64, 1e-45, 5e-324, math.MaxFloat32, math.Inf(1), math.NaN())
	bits := pick(c, 0, 1, sign, sign-1, math.MaxUint64, math.MaxUint64-sign>>9, uint64(8*size), c.Uint64N(300), 1<<c.IntN(8*size))
	switch {
	case c.oneIn(4):
		bits = c.Uint64()
	case isFloat && size == 4:
		bits = uint64(math.Float32bits(float32(float))) | sign&c.Uint64()
	case isFloat && size == 8:
		bits = math.Float64bits(float) | sign&c.Uint64()
	}
	return binary.LittleEndian.AppendUint64(nil, bits)[:size]
}

// edgeLanes returns some bytes of such values, all of one kind.
func (c chance) edgeLanes(length int) (lanes []byte) {
	size, isFloat := 1<<c.IntN(4), c.oneIn(2)
	for len(lanes) < length {
		lanes = append(lanes, c.edgeLane(size, isFloat)...)
	}
	return lanes
}

func signed(n int64) []byte {
	if -64 <= n && n < 64 {
		return []byte{byte(n) & 0x7f}
	}
	return join([]byte{byte(n) | 0x80}, signed(n>>7))
}

func i32Const(n int) []byte { return join([]byte{0x41}, signed(int64(int32(n)))) }

func (c chance) constant(valueType byte) []byte {
	switch valueType {
	case tI32:
		return i32Const(int(binary.LittleEndian.Uint32(c.edgeLane(4, false))))
	case tI64:
		return join([]byte{0x42}, signed(int64(binary.LittleEndian.Uint64(c.edgeLane(8, false)))))
	case tF32:
		return join([]byte{0x43}, c.edgeLane(4, true))
	case tF64:
		return join([]byte{0x44}, c.edgeLane(8, true))
	}
	return join(vector(12), c.edgeLanes(16))
}

// The globals of a random module: a hash of all that it has computed, room for a vector, and then one of each of its types.
const hashGlobal, spareGlobal, firstGlobal = 0, 1, 2

// hashedMemory is the bytes of memory that go into a random module's output.
const hashedMemory = 1024

// mixIn returns code that takes a value from the stack into the hash.
func mixIn(valueType byte) []byte {
	half := func(lane byte) []byte { return join([]byte{0x23, spareGlobal}, vector(29), []byte{lane}) }
	asI64 := map[byte][]byte{
		tI32: {0xad}, tF32: {0xbc, 0xad}, tF64: {0xbd},
		tV128: join([]byte{0x24, spareGlobal}, half(0), half(1), []byte{0x42, 61, 0x7e, 0x42, 17, 0x89, 0x7c}),
	}[valueType]
	return join(asI64, []byte{0x23, hashGlobal, 0x85, 0x42}, signed(0x2545f4914f6cdd1d), []byte{0x7e, 0x42, 29, 0x89, 0x24, hashGlobal})
}

type signature struct {
	params []byte
	result byte
}

// randomPlan is what all the functions of a random module share.
type randomPlan struct {
	chance
	types     []byte
	functions []signature
	// mayTrap allows any address, divisor or float to be converted.
	mayTrap bool
	// shaped adds the shapes of code that are tuned.
	shaped bool
}

// randomModule returns a valid module that ends soon. Its functions keep many values alive
// over branches, loops and calls, since a compiler goes wrong when it is short of registers.
func randomModule(seed uint64, shaped bool) []byte {
	c := chance{rand.New(rand.NewPCG(seed, 0))}
	all := []byte{tI32, tI64, tF32, tF64, tV128}
	p := randomPlan{chance: c, types: pick(c, all[:2], all[:4], all, join(all, []byte{tV128, tV128, tV128})), mayTrap: c.oneIn(8), shaped: shaped}
	p.mayTrap = p.mayTrap || shaped && c.oneIn(4)
	p.functions = []signature{{[]byte{tI64, tI64, tI64, tI64, tI64, tI32}, tI32}}
	for range c.IntN(4) {
		p.functions = append(p.functions, signature{p.someTypes(pick(c, 0, 2, 5, 12, 24)), pick(c, p.types...)})
	}
	count := number(len(p.functions))
	typeList, indexes, bodies := count, count, count
	for index, f := range p.functions {
		typeList = join(typeList, []byte{0x60}, sized(f.params), []byte{1, f.result})
		indexes = join(indexes, number(index))
		bodies = join(bodies, sized(p.body(index)))
	}
	globalList := number(firstGlobal + len(p.types))
	for _, valueType := range join([]byte{tI64, tV128}, p.types) {
		globalList = join(globalList, []byte{valueType, 1}, c.constant(valueType), []byte{0x0b})
	}
	var content []byte
	for len(content) < hashedMemory {
		content = append(content, c.edgeLanes(16)...)
	}
	const atZero = "\x00\x41\x00\x0b"
	return module{sections: map[byte][]byte{
		types: typeList, functions: indexes, tables: {1, 0x70, 0, 8}, memories: {1, 1, 1, 6}, globals: globalList,
		elements: join([]byte("\x01"+atZero), indexes), dataCount: {2}, codes: bodies,
		data: join([]byte("\x02"+atZero), sized(content), []byte{1}, sized(content[:200])),
	}}.binary()
}

func (p *randomPlan) someTypes(count int) (types []byte) {
	for range count {
		types = append(types, pick(p.chance, p.types...))
	}
	return types
}
