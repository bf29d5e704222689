package meter

import "errors"

// Strict returns [Module.Plain] in a form on which wazero's check of types misses nothing, and refuses
// the numbers that wazero reads too leniently. It is for checking, and not for running.
func (m *Module) Strict() ([]byte, error) {
	var problems reader
	for _, first := range m.firstValues {
		problems.checkNumber(first)
	}
	strict := m.withInstructions(func(i instruction) []byte {
		problems.checkNumber(i)
		return strictly(i)
	})
	return strict, problems.err
}

// checkNumber refuses an integer constant whose last byte has spare bits that are not copies of its sign.
func (r *reader) checkNumber(i instruction) {
	const bitsAByte = 7
	var width int
	switch i.op {
	case opI32Const:
		width = 32
	case opI64Const:
		width = 64
	default:
		return
	}
	number := i.bytes[1:]
	if len(number)*bitsAByte <= width {
		return
	}
	signPlace := (width - 1) % bitsAByte
	top := number[len(number)-1] >> signPlace
	if len(number) > width/bitsAByte+1 || top != 0 && top != (lebMore-1)>>signPlace {
		r.fail(errors.New("a constant has more bits than its type"))
	}
}

// strictly turns a select that names its type, which wazero ignores, into arithmetic that takes and gives the same types.
func strictly(i instruction) []byte {
	const opI32Eqz, opI64Add, opF32Add, opF64Add, vectorAnd = opNumericFirst, 0x7c, 0x92, 0xa0, 78
	if i.op != opSelectTyped {
		return i.bytes
	}
	combine, isTyped := map[byte][]byte{
		typeI32: {opI32Add}, typeI64: {opI64Add}, typeF32: {opF32Add}, typeF64: {opF64Add}, typeV128: {opVector, vectorAnd},
	}[i.bytes[len(i.bytes)-1]]
	if !isTyped {
		return i.bytes
	}
	return append([]byte{opI32Eqz, opDrop}, combine...)
}
