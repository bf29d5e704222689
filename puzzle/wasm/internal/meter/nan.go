package meter

import "slices"

// floatShape is a type of floating-point result, and the code that replaces its NaNs.
type floatShape struct {
	local uint32
	view  view
	// nan pushes the canonical NaN, and equal compares two values of the shape.
	nan, equal []byte
}

var (
	nan32 = []byte{0, 0, 0xc0, 0x7f}
	nan64 = []byte{0, 0, 0, 0, 0, 0, 0xf8, 0x7f}

	shapeF32   = floatShape{localF32, as32, append([]byte{opF32Const}, nan32...), []byte{opF32Eq}}
	shapeF64   = floatShape{localF64, as64, append([]byte{opF64Const}, nan64...), []byte{opF64Eq}}
	shapeF32x4 = floatShape{localVector, as32, vectorOf(nan32), []byte{opVector, vectorF32Eq}}
	shapeF64x2 = floatShape{localVector, as64, vectorOf(nan64), []byte{opVector, vectorF64Eq}}
)

func vectorOf(lane []byte) []byte {
	return append([]byte{opVector, vectorConst}, slices.Repeat(lane, vectorSize/len(lane))...)
}

// floatShapeOf returns the shape of an instruction's result if WebAssembly leaves
// the bits of its NaNs to the processor, and otherwise nil.
func floatShapeOf(i instruction) *floatShape {
	if i.op != opVector {
		switch {
		case within(i.op, 0x8d, 0x97), i.op == 0xb6: // f32.ceil to f32.max, and demote
			return &shapeF32
		case within(i.op, 0x9b, 0xa5), i.op == 0xbb: // f64.ceil to f64.max, and promote
			return &shapeF64
		}
		return nil
	}
	switch op := i.operand; {
	case op == 94, within(op, 103, 106), within(op, 227, 233): // demote, the four roundings, and sqrt to max
		return &shapeF32x4
	case op == 95, op == 116, op == 117, op == 122, op == 148, within(op, 239, 245): // promote, and the same
		return &shapeF64x2
	}
	return nil
}

// fixNaN replaces each NaN in the value on top of the operand stack with the canonical one.
func (b *body) fixNaN(shape *floatShape) {
	if shape == nil {
		return
	}
	b.local(opLocalTee, shape.local)
	b.put(shape.nan...)
	b.local(opLocalGet, shape.local)
	b.local(opLocalGet, shape.local)
	b.put(shape.equal...)
	if shape.local == localVector {
		b.selectBits()
	} else {
		b.choose(addedLocals[shape.local], nil)
	}
}
