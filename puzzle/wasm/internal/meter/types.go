package meter

import "slices"

// typeUnknown is the type of an operand that code which cannot be reached takes from an empty stack.
const typeUnknown = 0

// operandTypes follows the types on the operand stack of a valid function, since a select does not name its own.
type operandTypes struct {
	module    *Module
	variables []byte
	stack     []byte
	blocks    []openBlock
}

type openBlock struct {
	depth  int
	result byte
	isLoop bool
}

func (m *Module) followTypes(f *function) *operandTypes {
	t := &operandTypes{module: m, variables: []byte(f.Params), blocks: []openBlock{{result: f.result()}}}
	for r := (reader{rest: f.declarations}); r.more(); {
		count := r.uint()
		t.variables = append(t.variables, slices.Repeat([]byte{r.byte()}, int(count))...)
	}
	return t
}

func (t Type) result() byte { return append([]byte(t.Results), typeNone)[0] }

// label returns the block that a branch names.
func (t *operandTypes) label(outward uint32) openBlock { return t.blocks[len(t.blocks)-1-int(outward)] }

// carries reports whether a branch takes a value with it.
func (t *operandTypes) carries(outward uint32) bool {
	target := t.label(outward)
	return !target.isLoop && target.result != typeNone
}

// below returns the type of an operand, counted from the top.
func (t *operandTypes) below(top int) byte {
	if at := len(t.stack) - 1 - top; at >= t.blocks[len(t.blocks)-1].depth {
		return t.stack[at]
	}
	return typeUnknown
}

// selected returns the type of the result of a select that is about to run.
func (t *operandTypes) selected() byte { return max(t.below(1), t.below(2)) }

// pass applies an instruction to the stack.
func (t *operandTypes) pass(i instruction) {
	innermost := t.blocks[len(t.blocks)-1]
	takes, result := t.effect(i)
	t.stack = t.stack[:max(len(t.stack)-takes, innermost.depth)]
	switch i.op {
	case opBlock, opLoop, opIf:
		t.blocks = append(t.blocks, openBlock{len(t.stack), i.bytes[1], i.op == opLoop})
	case opEnd:
		t.stack, t.blocks, result = t.stack[:innermost.depth], t.blocks[:len(t.blocks)-1], innermost.result
	case opElse, opUnreachable, opBr, opBrTable, opReturn:
		t.stack = t.stack[:innermost.depth]
	}
	if result != typeNone {
		t.stack = append(t.stack, result)
	}
}

// effect returns how many operands an instruction takes, and the type of its result.
func (t *operandTypes) effect(i instruction) (takes int, result byte) {
	ofCall := func(callee Type, more int) (int, byte) {
		return len(callee.Params) + more, callee.result()
	}
	switch i.op {
	case opLocalGet:
		return 0, t.variables[i.operand]
	case opLocalTee:
		return 1, t.variables[i.operand]
	case opGlobalGet:
		return t.effect(t.module.firstValues[i.operand])
	case opSelect, opSelectTyped:
		// wazero ignores the type that a select names, so in a stored module that may be wrong.
		return 3, t.selected()
	case opCall:
		return ofCall(t.module.functions[i.operand].Type, 0)
	case opCallIndirect:
		return ofCall(t.module.types[i.decoded().Numbers()[0]], 1)
	}
	opcode := i.decoded().Opcode
	at, _ := slices.BinarySearchFunc(effects, opcode, func(e effectRun, opcode Opcode) int { return int(e.last) - int(opcode) })
	return effects[at].takes, effects[at].result
}

// effectRun is the effect of the opcodes after those of the run before, up to last.
type effectRun struct {
	last   Opcode
	takes  int
	result byte
}

var effects = []effectRun{
	// control, variables and memory
	{0x03, 0, typeNone}, {0x04, 1, typeNone}, {0x0c, 0, typeNone}, {0x24, 1, typeNone},
	{0x28, 1, typeI32}, {0x29, 1, typeI64}, {0x2a, 1, typeF32}, {0x2b, 1, typeF64}, {0x2f, 1, typeI32}, {0x35, 1, typeI64},
	{0x3e, 2, typeNone}, {0x3f, 0, typeI32}, {0x40, 1, typeI32},
	// constants and comparisons
	{0x41, 0, typeI32}, {0x42, 0, typeI64}, {0x43, 0, typeF32}, {0x44, 0, typeF64},
	{0x45, 1, typeI32}, {0x4f, 2, typeI32}, {0x50, 1, typeI32}, {0x66, 2, typeI32},
	// arithmetic
	{0x69, 1, typeI32}, {0x78, 2, typeI32}, {0x7b, 1, typeI64}, {0x8a, 2, typeI64},
	{0x91, 1, typeF32}, {0x98, 2, typeF32}, {0x9f, 1, typeF64}, {0xa6, 2, typeF64},
	// conversions
	{0xab, 1, typeI32}, {0xb1, 1, typeI64}, {0xb6, 1, typeF32}, {0xbb, 1, typeF64},
	{0xbc, 1, typeI32}, {0xbd, 1, typeI64}, {0xbe, 1, typeF32}, {0xbf, 1, typeF64}, {0xc1, 1, typeI32}, {0xc4, 1, typeI64},
	{Bulk + 3, 1, typeI32}, {Bulk + 7, 1, typeI64}, {Bulk + 8, 3, typeNone}, {Bulk + 9, 0, typeNone}, {Bulk + 11, 3, typeNone},
	// vectors: memory, constants, shuffles and splats
	{Vector + 10, 1, typeV128}, {Vector + 11, 2, typeNone}, {Vector + 12, 0, typeV128}, {Vector + 14, 2, typeV128}, {Vector + 20, 1, typeV128},
	// their lanes
	{Vector + 22, 1, typeI32}, {Vector + 23, 2, typeV128}, {Vector + 25, 1, typeI32}, {Vector + 26, 2, typeV128},
	{Vector + 27, 1, typeI32}, {Vector + 28, 2, typeV128}, {Vector + 29, 1, typeI64}, {Vector + 30, 2, typeV128},
	{Vector + 31, 1, typeF32}, {Vector + 32, 2, typeV128}, {Vector + 33, 1, typeF64},
	// their comparisons, bits, and lanes in memory
	{Vector + 76, 2, typeV128}, {Vector + 77, 1, typeV128}, {Vector + 81, 2, typeV128}, {Vector + 82, 3, typeV128},
	{Vector + 83, 1, typeI32}, {Vector + 87, 2, typeV128}, {Vector + 91, 2, typeNone},
	// their arithmetic
	{Vector + 98, 1, typeV128}, {Vector + 100, 1, typeI32}, {Vector + 102, 2, typeV128}, {Vector + 106, 1, typeV128},
	{Vector + 115, 2, typeV128}, {Vector + 117, 1, typeV128}, {Vector + 121, 2, typeV128}, {Vector + 122, 1, typeV128},
	{Vector + 123, 2, typeV128}, {Vector + 129, 1, typeV128}, {Vector + 130, 2, typeV128}, {Vector + 132, 1, typeI32},
	{Vector + 134, 2, typeV128}, {Vector + 138, 1, typeV128}, {Vector + 147, 2, typeV128}, {Vector + 148, 1, typeV128},
	{Vector + 159, 2, typeV128}, {Vector + 161, 1, typeV128}, {Vector + 164, 1, typeI32}, {Vector + 170, 1, typeV128},
	{Vector + 191, 2, typeV128}, {Vector + 193, 1, typeV128}, {Vector + 196, 1, typeI32}, {Vector + 202, 1, typeV128},
	{Vector + 223, 2, typeV128}, {Vector + 227, 1, typeV128}, {Vector + 235, 2, typeV128}, {Vector + 239, 1, typeV128},
	{Vector + 247, 2, typeV128}, {Vector + 255, 1, typeV128},
}
