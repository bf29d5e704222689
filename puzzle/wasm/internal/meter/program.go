package meter

import "encoding/binary"

// Program is a module as an interpreter needs it: its own code, and what the rules charge for running that.
type Program struct {
	Functions []Function
	Types     []Type
	// Globals holds the constant instruction that gives each its first value.
	Globals []Instruction
	// Table has nil where it holds no function.
	Table            []*uint32
	Pages, MostPages uint32
	Data             []Segment
	// Start is nil if there is no start function.
	Start *uint32
	Unit  uint32
	// MostSteps is the limit on a unit's steps.
	MostSteps uint64
}

// Type has a byte for each parameter and result of a function.
type Type struct{ Params, Results string }

// Function is one of a program's functions.
type Function struct {
	Type
	// Variables counts its parameters and locals, and Frame is its share of [MaxStack].
	Variables, Frame uint32
	// VariableTypes has a byte for each of those.
	VariableTypes string
	// Steps holds the cost of entering it, then that of a turn of each loop in order.
	Steps []uint32
	Code  []Instruction
}

// Segment is bytes for the memory. An active one is put at Offset before anything runs, and is empty from then on.
type Segment struct {
	Active bool
	Offset uint32
	Bytes  []byte
}

// Opcode is an instruction's first byte, or [Bulk] or [Vector] plus the number that follows that prefix.
type Opcode uint16

// The opcodes from which those with a prefix are counted.
const (
	Bulk   Opcode = 0x100
	Vector Opcode = 0x200
)

// Instruction is an opcode and the bytes that follow it.
type Instruction struct {
	Opcode     Opcode
	Immediates []byte
}

// Numbers reads the immediates as unsigned numbers, such as indexes, or an alignment, an offset and a lane.
func (i Instruction) Numbers() (numbers []uint32) {
	for r := (reader{rest: i.Immediates}); r.more(); {
		numbers = append(numbers, r.uint())
	}
	return numbers
}

// Constant returns the value of an instruction that is a constant, as little-endian bytes.
func (i Instruction) Constant() (value [vectorSize]byte, isConstant bool) {
	switch i.Opcode {
	case opI32Const, opI64Const:
		const bitsAByte = 7
		unsigned, size := uint64(0), len(i.Immediates)
		for at, b := range i.Immediates {
			unsigned |= uint64(b&^lebMore) << (bitsAByte * at)
		}
		if i.Immediates[size-1]&lebSign != 0 {
			unsigned |= ^uint64(0) << (bitsAByte * size)
		}
		binary.LittleEndian.PutUint64(value[:], unsigned)
	case opF32Const, opF64Const, Vector + vectorConst:
		copy(value[:], i.Immediates)
	default:
		return value, false
	}
	return value, true
}

func (i instruction) decoded() Instruction {
	r := reader{rest: i.bytes[1:]}
	opcode := Opcode(i.op)
	switch i.op {
	case opBulk:
		opcode = Bulk + Opcode(r.uint())
	case opVector:
		opcode = Vector + Opcode(r.uint())
	}
	return Instruction{opcode, r.rest}
}

// Program returns the module for an interpreter. [Module.Plain] must be valid.
func (m *Module) Program() *Program {
	p := &Program{
		Types: m.types, Table: make([]*uint32, m.tableSize), Pages: m.pages, MostPages: m.mostPages, Data: m.data,
		Unit: m.exports[m.unitName()].index, MostSteps: m.MostSteps(),
	}
	if m.sections[sectionStart] != nil {
		p.Start = &m.start
	}
	for _, value := range m.firstValues {
		p.Globals = append(p.Globals, value.decoded())
	}
	for _, e := range m.elements {
		for i := range e.functions {
			p.Table[int(e.offset)+i] = &e.functions[i]
		}
	}
	for _, f := range m.functions {
		code := make([]Instruction, 0, f.instructions)
		for r := (reader{rest: f.code}); r.more(); {
			code = append(code, r.instruction().decoded())
		}
		p.Functions = append(p.Functions, Function{
			Type: f.Type, Variables: f.variables, VariableTypes: string(m.followTypes(&f).variables), Frame: f.frame(), Steps: f.steps, Code: code,
		})
	}
	return p
}
