package wasm_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// In a large random module most mistakes are hidden, by an earlier trap or a later use. These are small, and each is of one kind.

// atTheEdge returns a module that accesses a few bytes on either side of its memory's end or start, at distances from a
// base that the job moves. Between the accesses it may take steps, grow the memory or leave.
func atTheEdge(c chance) []byte {
	away, edge := pick(c, 0, 0, 40, -40, 1<<26, 1<<31, 1<<31-8, meter.PageSize), pick(c, meter.PageSize-32, meter.PageSize-32, -8)
	code := join([]byte{0x20, 0, 0xa7}, i32Const(31), []byte{0x71}, i32Const(edge-away), []byte{0x6a, 0x21, 5})
	for range 2 + c.IntN(2) {
		valueType := pick[byte](c, tI32, tI64, tF32, tF64, tV128)
		distance := c.IntN(12) + pick(c, 0, 0, 0, 0, 0, 0, 0, -meter.PageSize/2, 1<<31)
		address, immediates := join([]byte{0x20, 5}, i32Const(away+distance), []byte{0x6a}), []byte{0, byte(c.IntN(4))}
		opcode := func(op int) []byte {
			if valueType == tV128 {
				return vector(op)
			}
			return []byte{byte(op)}
		}
		switch kind := c.IntN(4); {
		case kind == 0 && valueType == tV128:
			code = join(code, address, c.constant(tV128), vector(84+c.IntN(4)), immediates, []byte{1, 0x1a})
		case kind == 1 && valueType == tV128:
			code = join(code, address, c.constant(tV128), vector(88+c.IntN(4)), immediates, []byte{1})
		case kind == 2:
			code = join(code, address, c.constant(valueType), opcode(pick(c, stores[valueType]...)), immediates)
		default:
			code = join(code, address, opcode(pick(c, loads[valueType]...)), immediates, []byte{0x1a})
		}
		grow, call, fill := []byte{0x41, 1, 0x40, 0, 0x1a}, []byte{0x10, 1}, []byte{0x41, 0, 0x41, 1, 0x41, 16, 0xfc, 11, 0}
		leave, growInASum := []byte{0x41, 0, 0x20, 1, 0xa7, 0x0d, 0, 0x1a}, []byte{0x41, 0, 0x41, 1, 0x40, 0, 0x41, 0, 0x3f, 0, 0x6a, 0x6a, 0x36, 0, 0}
		code = join(code, pick(c, nil, nil, nil, nil, nil, nil, grow, call, fill, leave, growInASum))
	}
	return module{sections: map[byte][]byte{
		types: {2, 0x60, 6, tI64, tI64, tI64, tI64, tI64, tI32, 1, tI32, 0x60, 0, 0}, functions: {2, 0, 1}, memories: {1, 1, 1, 2},
		codes: join([]byte{2}, sized(join([]byte{0}, code, []byte{0x41, 0, 0x0b})), sized([]byte{0, 0x0b})),
	}}.binary()
}

// nanPaths writes a module that moves NaNs among two locals of each type of float, along paths that the job chooses, and stores few.
type nanPaths struct {
	chance
	types  []byte
	stores int
}

const nanLocals, nanTurns = 6, 12

func (p *nanPaths) local(valueType byte) byte {
	return nanLocals + 2*(tF32-valueType) + byte(p.IntN(2))
}

// bits takes some from the job's first word, and turns that.
func (p *nanPaths) bits(mask int) []byte {
	return join([]byte{0x20, 0, 0x42, 7, 0x89, 0x22, 0, 0xa7}, i32Const(mask), []byte{0x71})
}

func (p *nanPaths) value(valueType byte, depth int) []byte {
	if depth == 0 || p.oneIn(4) {
		return []byte{0x20, p.local(valueType)}
	}
	inner := func(of byte) []byte { return p.value(of, depth-1) }
	switch p.IntN(6) {
	case 0:
		return join(inner(valueType), inner(valueType), p.bits(1), []byte{0x1b})
	case 1, 2:
		// sqrt, and neg
		return join(inner(valueType), pick(p.chance, map[byte][][]byte{
			tF32: {{0x91}, {0x8c}}, tF64: {{0x9f}, {0x9a}}, tV128: {vector(227), vector(225), vector(239), vector(237)},
		}[valueType]...))
	case 3:
		shape := pick(p.chance, laneShapes[len(laneShapes)-2:]...)
		if valueType == tV128 {
			return join(inner(tV128), inner(shape.valueType), vector(shape.replace), []byte{1})
		}
		if valueType == shape.valueType {
			return join(inner(tV128), vector(shape.extract), []byte{1})
		}
	}
	return p.computed(valueType, depth)
}

// computed returns any instruction whose operands are all floats or vectors.
func (p *nanPaths) computed(valueType byte, depth int) (code []byte) {
	o := pick(p.chance, operators[valueType]...)
	if slices.Max(o.operands) > tF32 {
		return p.computed(valueType, depth)
	}
	for _, operand := range o.operands {
		code = join(code, p.value(operand, depth-1))
	}
	return join(code, o.code)
}

// statements are inside some blocks, which have no results and are no loops if they are near.
func (p *nanPaths) statements(depth, near int) (code []byte) {
	for range 1 + p.IntN(3) {
		valueType, label := pick(p.chance, p.types...), func() byte { return byte(p.IntN(near)) }
		inside := func() []byte { return p.statements(depth-1, near+1) }
		switch kind := p.IntN(12); {
		case kind < 2:
			code = join(code, p.store(valueType, p.value(valueType, 2)))
		case kind == 2:
			result := pick[byte](p.chance, tI32, tI32, tI64)
			code = join(code, p.store(result, p.computed(result, 2)))
		case kind == 3 && near > 0:
			code = join(code, p.bits(1), pick(p.chance, []byte{0x0d, label()}, []byte{0x0e, 1, label(), label()}))
		case kind == 4 && depth > 0:
			code = join(code, []byte{0x02, 0x40}, inside(), []byte{0x0b})
		case kind == 5 && depth > 0:
			code = join(code, p.bits(1), []byte{0x04, 0x40}, inside(), pick(p.chance, nil, join([]byte{0x05}, inside())), []byte{0x0b})
		case kind == 6 && depth > 0:
			again := []byte{0x20, nanTurns, 0x41, 1, 0x6a, 0x22, nanTurns, 0x41, 1, 0x71, 0x0d, 0, 0x0b}
			code = join(code, []byte{0x03, 0x40}, p.statements(0, 0), again)
		default:
			code = join(code, p.value(valueType, 2), []byte{0x21, p.local(valueType)})
		}
	}
	return code
}

func (p *nanPaths) store(valueType byte, value []byte) []byte {
	p.stores++
	op := []byte{byte(stores[valueType][0])}
	if valueType == tV128 {
		op = vector(stores[tV128][0])
	}
	return join(i32Const(16*p.stores), value, op, []byte{0, 0})
}

func withNaNPaths(c chance) []byte {
	p := nanPaths{chance: c, types: pick(c, []byte{tF32}, []byte{tF64}, []byte{tV128}, []byte{tF32, tF64, tV128})}
	// Each lane of either width begins as a NaN that is not the canonical one.
	odd := []byte{0x21, 0x43, 0xe5, 0xff, 0x21, 0x43, 0xfd, 0xff}
	var code []byte
	for local, constant := range [][]byte{join([]byte{0x43}, odd[:4]), join([]byte{0x44}, odd), join(vector(12), odd, odd)} {
		code = join(code, constant, []byte{0x22, byte(nanLocals + 2*local), 0x21, byte(nanLocals + 2*local + 1)})
	}
	last := pick(c, p.types...)
	code = join(code, p.statements(2, 0), p.statements(3, 0), p.store(last, p.value(last, 1)))
	return module{locals: []byte{4, 2, tF32, 2, tF64, 2, tV128, 1, tI32}, code: code}.binary()
}

func TestTunedCodeKeepsEdgesAndNaNs(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*randomCount; seed++ {
		c := chance{rand.New(rand.NewPCG(seed, 2))}
		jobs := edgeJobs(c, 6)
		for i := range jobs {
			copy(jobs[i][:], []byte{byte(c.Uint32()), byte(c.Uint32()), byte(c.Uint32()), 0x5a, 0x96, byte(c.Uint32()), byte(c.Uint32()), byte(c.Uint32())})
		}
		compareTuned(t, randomCase{name: fmt.Sprint("edge seed ", seed), binary: atTheEdge(c), jobs: jobs}, plenty)
		compareTuned(t, randomCase{name: fmt.Sprint("NaN seed ", seed), binary: withNaNPaths(c), jobs: jobs[:3]}, plenty)
	}
}
