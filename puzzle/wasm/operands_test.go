package wasm_test

import (
	"bytes"
	"testing"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle/wasm"
)

// The meter and wazero each split code into instructions. If wazero read less of an operand, the rest would run
// unmetered, and if it read more, it would skip the meter's code. Here either gives another output, or no module.
func TestWazeroReadsEveryOperandAsTheMeterDoes(t *testing.T) {
	testmode.Full(t)
	const end, depth = 0x0b, 12
	zero, padded := []byte{0x80, 0x80, 0}, []byte{0x80 | end, 0x80, 0}
	operands := [][]byte{
		nil, {0}, {end}, padded, zero, {0, 0}, {0, end}, join(zero, padded), join(zero, zero), join(zero, []byte{0}), {1, 0x7f},
		{0, end, 0}, join(zero, padded, []byte{1}), join([]byte{0x81, 0}, padded, padded),
		bytes.Repeat([]byte{end}, 4), bytes.Repeat([]byte{end}, 8), bytes.Repeat([]byte{end}, 16),
	}
	var opcodes [][]byte
	for op := range 256 {
		opcodes = append(opcodes, []byte{byte(op)}, []byte{0xfc, byte(op)}, join([]byte{0xfd}, number(op)))
		opcodes = append(opcodes, []byte{0xfc, 0x80 | byte(op), 0}, []byte{0xfd, 0x80 | byte(op), 0})
	}
	// The instruction is never reached, so any operands on the stack will do. After it, the unit stores a 7.
	before := join(bytes.Repeat([]byte{0x02, 0x40}, depth), []byte{0x0c, depth - 1})
	after := join([]byte{0x00}, bytes.Repeat([]byte{end}, depth), []byte{0x41, 0, 0x41, 7, 0x3a, 0, 0})
	tried := 0
	for _, opcode := range opcodes {
		for _, operand := range operands {
			code := join(before, opcode, operand, after)
			binary := module{locals: []byte{1, depth, 0x7f}, code: code, sections: map[byte][]byte{tables: {1, 0x70, 0, 0}}}.binary()
			compiled, err := wasm.Load(t.Context(), binary)
			if err != nil {
				if !bytes.HasPrefix([]byte(err.Error()), []byte("the module is refused")) {
					t.Errorf("%x %x is valid, and gives %v", opcode, operand, err)
				}
				continue
			}
			tried++
			for engine := range wasm.Engines {
				if got := run(compiled.With(engine), 0, 1); got.Output[0] != 7 {
					t.Errorf("%x %x gives %+v", opcode, operand, got)
				}
			}
		}
	}
	if tried < len(opcodes) {
		t.Errorf("only %d modules were accepted", tried)
	}
}

func TestAPaddedOpcodeOfBulkMemoryOrConversionRunsAsTheShortOne(t *testing.T) {
	fill := []byte{0x41, 0, 0x43, 0, 0, 0xe0, 0x40, 0xfc, 0x80, 0, 0x41, 2, 0xfc, 0x8b, 0x80, 0x80, 0x80, 0, 0} // two bytes of 7.0
	if err := wasm.Admit(running(fill...)); err != nil {
		t.Fatal(err)
	}
	compiled, err := wasm.Load(t.Context(), running(fill...))
	if err != nil {
		t.Fatal(err)
	}
	for engine := range wasm.Engines {
		if got := run(compiled.With(engine), 0, 1); !bytes.HasPrefix(got.Output[:], []byte{7, 7, 0}) {
			t.Errorf("engine %v gives %+v", engine, got)
		}
	}
}
