package interpret

import (
	"bytes"
	"context"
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

// effect is what an instruction leaves behind.
type effect struct {
	result value
	memory string
	trap   any
}

// effectOf runs a function on two operands. Of a scalar result, it keeps only the bytes that mean something.
func effectOf(f *function, left, right value, resultSize int) (e effect) {
	// The memory has a margin, in which a stray write shows.
	memory := bytes.Repeat([]byte("\x81 memory\xff"), testMemory/4)
	m := &machine{ctx: context.Background(), memory: memory[:testMemory], slots: append([]value{left, right}, make([]value, f.slots)...)}
	defer func() { e.memory, e.trap = string(memory), recover() }()
	m.execute(f, 0)
	clear(lanes[uint8](place(&m.slots[0]))[resultSize:])
	return effect{result: m.slots[0]}
}

// resultSizeOf goes by the numbers that the specification gives to opcodes.
func resultSizeOf(opcode meter.Opcode) int {
	for size, ranges := range map[int][][2]meter.Opcode{
		4: {
			{0x28, 0x28}, {0x2a, 0x2a}, {0x2c, 0x2f}, {0x45, 0x78}, {0x8b, 0x98}, {0xa7, 0xab}, {0xb2, 0xb6}, {0xbc, 0xbc}, {0xbe, 0xbe}, {0xc0, 0xc1},
			{meter.Bulk, meter.Bulk + 3}, {meter.Vector + 21, meter.Vector + 27}, {meter.Vector + 31, meter.Vector + 31},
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

func TestEachHandlerOfArithmeticOrMemoryDoesWhatGoDoes(t *testing.T) {
	testmode.Full(t)
	if !hasHandlers {
		t.Skip("this processor has no handlers")
	}
	random := rand.New(rand.NewPCG(1, 2))
	half := func() uint64 {
		edge := edges[random.IntN(len(edges))]
		return []uint64{edge, edge, random.Uint64()<<32 | edge&math.MaxUint32, random.Uint64()}[random.IntN(4)]
	}
	for opcode := meter.Opcode(0x28); int(opcode) < opcodes; opcode++ {
		if handlers[opcode] == 0 || opcode == opConst {
			continue
		}
		// These serve as an alignment and an offset, as a lane, and as a shuffle.
		immediates := []byte{0, 3, 31, 16, 15, 17, 2, 2, 30, 8, 24, 7, 23, 9, 20, 1}
		made := translator{function: function{Function: meter.Function{Variables: 2}, slots: 3}, operands: []slot{0, 1}}
		made.compute(meter.Instruction{Opcode: opcode, Immediates: immediates})
		made.code[0].to = 0
		made.emit(instruction{kind: kindReturn})
		inGo := made.function
		inGo.code = slices.Clone(inGo.code)
		made.link(0)
		if !made.code[0].handled {
			t.Errorf("opcode %#x does not use its handler", opcode)
		}
		for range 4000 {
			left, right, size := value{half(), half()}, value{half(), half()}, resultSizeOf(opcode)
			if random.IntN(8) == 0 {
				right = left
			}
			if got, want := effectOf(&made.function, left, right, size), effectOf(&inGo, left, right, size); got != want {
				t.Fatalf("opcode %#x of %x and %x gives %x, want %x", opcode, left, right, got, want)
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
		f := function{slots: slots, immediates: make([]value, 1), code: []instruction{i, {opcode: add}}}
		f.link(globals)
		if f.code[0].handled || f.code[1].handled {
			t.Errorf("%+v has a handler, or the last instruction has", i)
		}
	}
}
