package interpret

import (
	"bytes"
	"context"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// edges are halves of values at which processors tend to differ, and addresses at the end of testMemory.
var edges = func() (all []uint64) {
	for _, x := range []float64{0, 0.5, 1, 1.5, 1 << 31, 1<<31 + 1, 1 << 32, 1 << 63, 1e-40, 1e-310, math.MaxFloat32, math.Inf(1), math.NaN()} {
		narrow := uint64(math.Float32bits(float32(x)))
		all = append(all, math.Float64bits(x), math.Float64bits(-x), narrow<<32|narrow, narrow|1<<31)
	}
	for bit := range 64 {
		all = append(all, 1<<bit, 1<<bit-1, -(1 << bit))
	}
	for before := range uint64(2 * vectorSize) {
		all = append(all, testMemory-before)
	}
	return all
}()

const testMemory = 64

// operandsOf returns two random values, rich in edges.
func operandsOf(random *rand.Rand) (left, right value) {
	half := func() uint64 {
		edge := edges[random.IntN(len(edges))]
		return []uint64{edge, edge, random.Uint64()<<32 | edge&math.MaxUint32, random.Uint64(), random.Uint64N(testMemory)}[random.IntN(5)]
	}
	left, right = value{half(), half()}, value{half(), half()}
	if random.IntN(8) == 0 {
		right = left
	}
	return left, right
}

// The slots of a test's function: two operands, two results, one that is written only if no jump is taken, and a spare.
const (
	leftSlot = iota
	rightSlot
	firstResult
	secondResult
	notJumped
	spareSlot
	testSlots
)

// effect is what some instructions leave behind.
type effect struct {
	slots  [spareSlot]value
	memory string
	trap   any
}

// effectOf runs a function on two operands. Of each result, it keeps only the bytes that mean something.
func effectOf(p *Program, left, right value, resultSizes ...int) (e effect) {
	// The memory has a margin, in which a stray write shows.
	memory := bytes.Repeat([]byte("\x81 memory\xff"), testMemory/4)
	m := &machine{Program: p, ctx: context.Background(), memory: memory[:testMemory], slots: make([]value, testSlots)}
	m.slots[leftSlot], m.slots[rightSlot] = left, right
	defer func() { e.memory, e.trap = string(memory), recover() }()
	m.execute(&p.functions[0])
	for i, size := range resultSizes {
		clear(lanes[uint8](place(&m.slots[firstResult+i]))[size:])
	}
	return effect{slots: [spareSlot]value(m.slots)}
}

// testCode builds a function from instructions that are named by their handlers.
type testCode struct{ translator }

// add appends the instruction of a handler, and returns the bytes of its result.
func (c *testCode) add(opcode meter.Opcode, to, left, right slot) (resultSize int) {
	plain := opcode % ofVectors
	moved := instruction{movesVector: opcode&ofVectors != 0, to: to, left: left, right: right}
	switch plain {
	case opBr, opBrIf, opIf:
		c.emit(instruction{kind: map[meter.Opcode]kind{opBr: kindJump, opBrIf: kindJumpIf, opIf: kindJumpUnless}[plain], left: left})
	case opSelect:
		moved.kind, moved.left, moved.number = kindSelect, leftSlot, left
		c.emit(moved)
	case opLocalSet:
		moved.opcode, moved.operation = plain, move
		c.emit(moved)
	default:
		c.operands = []operand{{slot: left}, {slot: right}}
		// These serve as an alignment and an offset, as a lane, and as a shuffle.
		i := meter.Instruction{Opcode: plain, Immediates: []byte{0, 3, 31, 16, 15, 17, 2, 2, 30, 8, 24, 7, 23, 9, 20, 1}}
		if !definitionOf(i).takesTwo {
			c.operands = c.operands[:1]
		}
		c.compute(i)
		last := &c.code[len(c.code)-1]
		last.to, last.addend = to, math.MaxUint32
		if opcode&jumping != 0 {
			last.kind = kindJumpIfCompared
		}
	}
	if moved.movesVector {
		return vectorSize
	}
	return resultSizeOf(plain)
}

// finish returns the function without handlers, and with them. All its jumps lead to its end.
func (c *testCode) finish() (inGo, linked *Program) {
	c.add(0x50, notJumped, notJumped, 0)
	for at := range c.code {
		if i := &c.code[at]; i.kind.leadsToNumber() {
			i.number = uint32(len(c.code))
		}
	}
	c.emit(instruction{kind: kindReturn})
	c.slots, c.end = testSlots, len(c.code)
	build := func() *Program {
		return &Program{Program: &meter.Program{}, functions: []function{c.function}, code: slices.Clone(c.code)}
	}
	inGo, linked = build(), build()
	linked.link()
	return inGo, linked
}

// testedOpcodes names the handlers that a [testCode] can hold. Random modules reach the others.
func testedOpcodes(t *testing.T) []meter.Opcode {
	testmode.Full(t)
	if !hasHandlers {
		t.Skip("this processor has no handlers")
	}
	return slices.DeleteFunc(slices.Sorted(maps.Keys(handlers.byOpcode)), func(opcode meter.Opcode) bool {
		return opcode&reversed != 0 || slices.Contains([]meter.Opcode{opBlock, opLoop, opBrTable, opReturn, opCall, opCallIndirect, opGlobalGet, opGlobalSet, opConst}, opcode%ofVectors)
	})
}

// resultSizeOf goes by the numbers that the specification gives to opcodes.
func resultSizeOf(opcode meter.Opcode) int {
	for size, ranges := range map[int][][2]meter.Opcode{
		4: {
			{0x28, 0x28}, {0x2a, 0x2a}, {0x2c, 0x2f}, {0x45, 0x78}, {0x8b, 0x98}, {0xa7, 0xab}, {0xb2, 0xb6}, {0xbc, 0xbc}, {0xbe, 0xbe}, {0xc0, 0xc1},
			{meter.Bulk, meter.Bulk + 3}, {meter.Vector + 21, meter.Vector + 27}, {meter.Vector + 31, meter.Vector + 31},
			{meter.Vector + 83, meter.Vector + 83}, {meter.Vector + 100, meter.Vector + 100}, {meter.Vector + 164, meter.Vector + 164},
		},
		8: {{meter.Vector + 29, meter.Vector + 29}, {meter.Vector + 33, meter.Vector + 33}},
	} {
		if slices.ContainsFunc(ranges, func(r [2]meter.Opcode) bool { return r[0] <= opcode && opcode <= r[1] }) {
			return size
		}
	}
	if opcode < meter.Vector {
		return 8
	}
	return vectorSize
}

func TestEachHandlerDoesWhatGoDoes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, opcode := range testedOpcodes(t) {
		// Each of these changes nothing, and leaves an operand at hand in one form.
		for _, before := range []meter.Opcode{opLocalSet, 0xbf, opLocalSet + ofVectors} {
			for _, atHand := range []slot{leftSlot, rightSlot} {
				var c testCode
				c.add(before, atHand, atHand, 0)
				size := c.add(opcode, firstResult, leftSlot, rightSlot)
				inGo, linked := c.finish()
				if !linked.code[1].handled || linked.code[1].handlerOpcode() != opcode {
					t.Errorf("opcode %#x does not use its handler", opcode)
				}
				for range 1000 {
					left, right := operandsOf(random)
					if got, want := effectOf(linked, left, right, size), effectOf(inGo, left, right, size); got != want {
						t.Fatalf("opcode %#x of %x and %x, after %#x of slot %d, gives %x, want %x", opcode, left, right, before, atHand, got, want)
					}
				}
			}
		}
	}
}

func TestEachPairDoesWhatItsHandlersDoAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	common := slices.DeleteFunc(testedOpcodes(t), func(opcode meter.Opcode) bool { return !handlers.byOpcode[opcode].isCommon })
	for _, first := range common {
		for _, second := range common {
			for _, takes := range [][2]slot{{firstResult, rightSlot}, {rightSlot, firstResult}, {leftSlot, rightSlot}, {rightSlot, leftSlot}} {
				build := func(between ...instruction) (linked *Program, sizes []int) {
					var c testCode
					sizes = append(sizes, c.add(first, firstResult, leftSlot, rightSlot))
					c.code = append(c.code, between...)
					sizes = append(sizes, c.add(second, secondResult, takes[0], takes[1]))
					_, linked = c.finish()
					return linked, sizes
				}
				paired, sizes := build()
				apart, _ := build(instruction{kind: kindMemorySize, to: spareSlot})
				for range 16 {
					left, right := operandsOf(random)
					if got, want := effectOf(paired, left, right, sizes...), effectOf(apart, left, right, sizes...); got != want {
						t.Fatalf("opcode %#x of %x and %x, then %#x of slots %d, gives %x, want %x", first, left, right, second, takes, got, want)
					}
				}
			}
		}
	}
}

func TestNoHandlerGetsAnInstructionThatIsOutOfBounds(t *testing.T) {
	const slots, globals, add = 2, 1, 0x6a
	for _, i := range []instruction{
		{opcode: add, to: slots}, {opcode: add, left: slots}, {opcode: add, right: slots},
		{kind: kindSelect, number: slots}, {kind: kindGlobalGet, number: globals}, {kind: kindGlobalSet, number: globals},
		{kind: kindJump, number: 2}, {kind: kindJumpIf, number: 2}, {kind: kindJumpUnless, number: 2}, {kind: kindJumpTable, number: 1},
		{opcode: opConst, number: 1}, {opcode: opShuffle},
	} {
		p := Program{
			Program:   &meter.Program{Globals: make([]meter.Instruction, globals)},
			functions: []function{{slots: slots, end: 2, immediates: make([]value, 1)}, {slots: slots, first: 2, end: 4}},
			code:      []instruction{i, {opcode: add}, {opcode: add}, {opcode: add}},
		}
		p.link()
		if p.code[0].handled || p.code[1].handled {
			t.Errorf("%+v has a handler, or the last instruction has", i)
		}
	}
}
