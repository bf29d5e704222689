package interpret

import "kestrelgrid.example/assay/puzzle/wasm/internal/meter"

// definition is what an instruction of arithmetic, a load or a store does.
type definition struct {
	kind      kind
	size      uint8
	takesTwo  bool
	operation operation
}

func one(o operation) definition { return definition{operation: o} }
func two(o operation) definition { return definition{operation: o, takesTwo: true} }

func ofOne[From, To number](f func(From) To) definition {
	return one(func(to, a, _ place) { *as[To](to) = f(*as[From](a)) })
}

func ofTwo[T number](f func(a, b T) T) definition {
	return two(func(to, a, b place) { *as[T](to) = f(*as[T](a), *as[T](b)) })
}

// loading and storing define an access to as many bytes of memory as the type has. The operation must touch no more.
func loading[T any](o operation) definition {
	return definition{kind: kindLoad, size: uint8(sizeOf[T]()), operation: o}
}

func storing[T any](o operation) definition {
	return definition{kind: kindStore, size: uint8(sizeOf[T]()), operation: o, takesTwo: true}
}

func definitionOf(i meter.Instruction) definition {
	switch {
	case i.Opcode == opShuffle:
		return shuffle(i.Immediates)
	case i.Opcode < meter.Bulk:
		return scalarOpcodes[i.Opcode]
	case i.Opcode < meter.Vector:
		return bulkOpcodes[i.Opcode-meter.Bulk]
	}
	if onLane, takesLane := laneOpcodes[i.Opcode-meter.Vector]; takesLane {
		return onLane(i.Immediates[len(i.Immediates)-1])
	}
	return vectorOpcodes[i.Opcode-meter.Vector]
}

var scalarOpcodes = map[meter.Opcode]definition{
	// loads
	0x28: loading[uint32](extend[uint32]), 0x29: loading[uint64](extend[uint64]), 0x2a: loading[uint32](extend[uint32]),
	0x2b: loading[uint64](extend[uint64]), 0x2c: loading[int8](extend[int8]), 0x2d: loading[uint8](extend[uint8]),
	0x2e: loading[int16](extend[int16]), 0x2f: loading[uint16](extend[uint16]), 0x30: loading[int8](extend[int8]),
	0x31: loading[uint8](extend[uint8]), 0x32: loading[int16](extend[int16]), 0x33: loading[uint16](extend[uint16]),
	0x34: loading[int32](extend[int32]), 0x35: loading[uint32](extend[uint32]),
	// stores
	0x36: storing[uint32](store[uint32]), 0x37: storing[uint64](store[uint64]), 0x38: storing[uint32](store[uint32]),
	0x39: storing[uint64](store[uint64]), 0x3a: storing[uint8](store[uint8]), 0x3b: storing[uint16](store[uint16]),
	0x3c: storing[uint8](store[uint8]), 0x3d: storing[uint16](store[uint16]), 0x3e: storing[uint32](store[uint32]),
	// comparisons of i32
	0x45: one(isZero[uint32]), 0x46: two(equal[uint32]), 0x47: two(unequal[uint32]), 0x48: two(less[int32]),
	0x49: two(less[uint32]), 0x4a: two(greater[int32]), 0x4b: two(greater[uint32]), 0x4c: two(notAbove[int32]),
	0x4d: two(notAbove[uint32]), 0x4e: two(notBeneath[int32]), 0x4f: two(notBeneath[uint32]),
	// comparisons of i64
	0x50: one(isZero[uint64]), 0x51: two(equal[uint64]), 0x52: two(unequal[uint64]), 0x53: two(less[int64]),
	0x54: two(less[uint64]), 0x55: two(greater[int64]), 0x56: two(greater[uint64]), 0x57: two(notAbove[int64]),
	0x58: two(notAbove[uint64]), 0x59: two(notBeneath[int64]), 0x5a: two(notBeneath[uint64]),
	// comparisons of f32 and f64
	0x5b: two(equal[float32]), 0x5c: two(unequal[float32]), 0x5d: two(less[float32]), 0x5e: two(greater[float32]),
	0x5f: two(notAbove[float32]), 0x60: two(notBeneath[float32]), 0x61: two(equal[float64]), 0x62: two(unequal[float64]),
	0x63: two(less[float64]), 0x64: two(greater[float64]), 0x65: two(notAbove[float64]), 0x66: two(notBeneath[float64]),
	// i32
	0x67: one(leadingZeros[uint32]), 0x68: one(trailingZeros[uint32]), 0x69: ofOne(ones[uint32]), 0x6a: two(add[uint32]),
	0x6b: two(sub[uint32]), 0x6c: two(mul[uint32]), 0x6d: ofTwo(quotient[int32]), 0x6e: ofTwo(quotient[uint32]),
	0x6f: ofTwo(remainder[int32]), 0x70: ofTwo(remainder[uint32]), 0x71: two(and[uint32]), 0x72: two(or[uint32]),
	0x73: two(xor[uint32]), 0x74: two(shiftLeft[uint32]), 0x75: two(shiftRight[int32]), 0x76: two(shiftRight[uint32]),
	0x77: two(rotateLeft[uint32]), 0x78: two(rotateRight[uint32]),
	// i64
	0x79: one(leadingZeros[uint64]), 0x7a: one(trailingZeros[uint64]), 0x7b: ofOne(ones[uint64]), 0x7c: two(add[uint64]),
	0x7d: two(sub[uint64]), 0x7e: two(mul[uint64]), 0x7f: ofTwo(quotient[int64]), 0x80: ofTwo(quotient[uint64]),
	0x81: ofTwo(remainder[int64]), 0x82: ofTwo(remainder[uint64]), 0x83: two(and[uint64]), 0x84: two(or[uint64]),
	0x85: two(xor[uint64]), 0x86: two(shiftLeft[uint64]), 0x87: two(shiftRight[int64]), 0x88: two(shiftRight[uint64]),
	0x89: two(rotateLeft[uint64]), 0x8a: two(rotateRight[uint64]),
	// f32
	0x8b: ofOne(magnitude[uint32]), 0x8c: ofOne(flipSign[uint32]), 0x8d: ofOne(ceiling[float32]), 0x8e: ofOne(floor[float32]),
	0x8f: ofOne(truncated[float32]), 0x90: ofOne(nearest[float32]), 0x91: ofOne(squareRoot[float32]), 0x92: ofTwo(sum[float32]),
	0x93: ofTwo(difference[float32]), 0x94: ofTwo(product[float32]), 0x95: ofTwo(ratio[float32]), 0x96: ofTwo(minimum[float32]),
	0x97: ofTwo(maximum[float32]), 0x98: ofTwo(copySign[uint32]),
	// f64
	0x99: ofOne(magnitude[uint64]), 0x9a: ofOne(flipSign[uint64]), 0x9b: ofOne(ceiling[float64]), 0x9c: ofOne(floor[float64]),
	0x9d: ofOne(truncated[float64]), 0x9e: ofOne(nearest[float64]), 0x9f: ofOne(squareRoot[float64]), 0xa0: ofTwo(sum[float64]),
	0xa1: ofTwo(difference[float64]), 0xa2: ofTwo(product[float64]), 0xa3: ofTwo(ratio[float64]), 0xa4: ofTwo(minimum[float64]),
	0xa5: ofTwo(maximum[float64]), 0xa6: ofTwo(copySign[uint64]),
	// conversions
	0xa7: one(extend[uint32]), 0xa8: ofOne(wholeOrTrap[float32, int32]), 0xa9: ofOne(wholeOrTrap[float32, uint32]),
	0xaa: ofOne(wholeOrTrap[float64, int32]), 0xab: ofOne(wholeOrTrap[float64, uint32]), 0xac: one(extend[int32]),
	0xad: one(extend[uint32]), 0xae: ofOne(wholeOrTrap[float32, int64]), 0xaf: ofOne(wholeOrTrap[float32, uint64]),
	0xb0: ofOne(wholeOrTrap[float64, int64]), 0xb1: ofOne(wholeOrTrap[float64, uint64]), 0xb2: ofOne(convert[int32, float32]),
	0xb3: ofOne(convert[uint32, float32]), 0xb4: ofOne(convert[int64, float32]), 0xb5: ofOne(convert[uint64, float32]),
	0xb6: ofOne(resize[float64, float32]), 0xb7: ofOne(convert[int32, float64]), 0xb8: ofOne(convert[uint32, float64]),
	0xb9: ofOne(convert[int64, float64]), 0xba: ofOne(convert[uint64, float64]), 0xbb: ofOne(resize[float32, float64]),
	// reinterpretations, and extensions of a sign
	0xbc: one(extend[uint32]), 0xbd: one(extend[uint64]), 0xbe: one(extend[uint32]), 0xbf: one(extend[uint64]),
	0xc0: one(extend[int8]), 0xc1: one(extend[int16]), 0xc2: one(extend[int8]), 0xc3: one(extend[int16]),
	0xc4: one(extend[int32]),
}

var bulkOpcodes = map[meter.Opcode]definition{
	// conversions that saturate
	0: ofOne(wholeOrNearest[float32, int32]), 1: ofOne(wholeOrNearest[float32, uint32]), 2: ofOne(wholeOrNearest[float64, int32]),
	3: ofOne(wholeOrNearest[float64, uint32]), 4: ofOne(wholeOrNearest[float32, int64]),
	5: ofOne(wholeOrNearest[float32, uint64]), 6: ofOne(wholeOrNearest[float64, int64]),
	7: ofOne(wholeOrNearest[float64, uint64]),
}

var vectorOpcodes = map[meter.Opcode]definition{
	// loads and stores
	0: loading[value](move), 1: loading[uint64](widening[int8, int16](lowHalf).operation),
	2: loading[uint64](widening[uint8, uint16](lowHalf).operation), 3: loading[uint64](widening[int16, int32](lowHalf).operation),
	4: loading[uint64](widening[uint16, uint32](lowHalf).operation),
	5: loading[uint64](widening[int32, int64](lowHalf).operation),
	6: loading[uint64](widening[uint32, uint64](lowHalf).operation), 7: loading[uint8](splat[uint8]),
	8: loading[uint16](splat[uint16]), 9: loading[uint32](splat[uint32]), 10: loading[uint64](splat[uint64]),
	11: storing[value](move), 92: loading[uint32](zeroExtend[uint32]), 93: loading[uint64](zeroExtend[uint64]),
	// swizzle and splats
	14: two(swizzle), 15: one(splat[uint8]), 16: one(splat[uint16]), 17: one(splat[uint32]), 18: one(splat[uint64]),
	19: one(splat[uint32]), 20: one(splat[uint64]),
	// comparisons
	35: inHalves[uint8](packed.equal), 36: inHalves[uint8](packed.unequal), 37: inHalves[uint8](packed.less),
	38: inHalves[uint8](packed.below), 39: inHalves[uint8](packed.greater), 40: inHalves[uint8](packed.above),
	41: inHalves[uint8](packed.notGreater), 42: inHalves[uint8](packed.notAbove), 43: inHalves[uint8](packed.notLess),
	44: inHalves[uint8](packed.notBelow), 45: inHalves[uint16](packed.equal), 46: inHalves[uint16](packed.unequal),
	47: inHalves[uint16](packed.less), 48: inHalves[uint16](packed.below), 49: inHalves[uint16](packed.greater),
	50: inHalves[uint16](packed.above), 51: inHalves[uint16](packed.notGreater), 52: inHalves[uint16](packed.notAbove),
	53: inHalves[uint16](packed.notLess), 54: inHalves[uint16](packed.notBelow), 55: inHalves[uint32](packed.equal),
	56: inHalves[uint32](packed.unequal), 57: inHalves[uint32](packed.less), 58: inHalves[uint32](packed.below),
	59: inHalves[uint32](packed.greater), 60: inHalves[uint32](packed.above), 61: inHalves[uint32](packed.notGreater),
	62: inHalves[uint32](packed.notAbove), 63: inHalves[uint32](packed.notLess), 64: inHalves[uint32](packed.notBelow),
	65: masking[uint32](equal[float32]), 66: masking[uint32](unequal[float32]), 67: masking[uint32](less[float32]),
	68: masking[uint32](greater[float32]), 69: masking[uint32](notAbove[float32]), 70: masking[uint32](notBeneath[float32]),
	71: masking[uint64](equal[float64]), 72: masking[uint64](unequal[float64]), 73: masking[uint64](less[float64]),
	74: masking[uint64](greater[float64]), 75: masking[uint64](notAbove[float64]), 76: masking[uint64](notBeneath[float64]),
	214: inHalves[uint64](packed.equal), 215: inHalves[uint64](packed.unequal), 216: inHalves[uint64](packed.less),
	217: inHalves[uint64](packed.greater), 218: inHalves[uint64](packed.notGreater), 219: inHalves[uint64](packed.notLess),
	// all 128 bits
	77: one(notVector), 78: two(andVectors), 79: two(andNotVectors), 80: two(orVectors), 81: two(xorVectors), 83: one(anyTrue),
	// i8x16
	96: inHalvesOfOne[uint8](packed.absolute), 97: inHalvesOfOne[uint8](packed.negate), 98: inHalvesOfOne[uint8](onesOfBytes),
	99:  one(allTrue[uint8]),
	100: one(signBitsOfBytes), 101: two(narrowing[int16, int8]), 102: two(narrowing[int16, uint8]), 107: two(shiftLanesLeft[uint8]),
	108: two(shiftSignedLanesRight[uint8]), 109: two(shiftLanesRight[uint8]), 110: two(addLanes[uint8]),
	111: inHalves[uint8](packed.addSaturatedSigned), 112: inHalves[uint8](packed.addSaturatedUnsigned), 113: inHalves[uint8](packed.sub),
	114: inHalves[uint8](packed.subSaturatedSigned), 115: inHalves[uint8](packed.subSaturatedUnsigned),
	118: inHalves[uint8](packed.minSigned),
	119: inHalves[uint8](packed.minUnsigned), 120: inHalves[uint8](packed.maxSigned), 121: inHalves[uint8](packed.maxUnsigned),
	123: inHalves[uint8](packed.average),
	// i16x8
	124: one(neighbourSums[int8, int16]), 125: one(neighbourSums[uint8, uint16]), 128: inHalvesOfOne[uint16](packed.absolute),
	129: inHalvesOfOne[uint16](packed.negate), 130: eachPair(fixedProduct), 131: one(allTrue[uint16]), 132: one(signBits[int16]),
	133: two(narrowing[int32, int16]), 134: two(narrowing[int32, uint16]), 135: widening[int8, int16](lowHalf),
	136: widening[int8, int16](highHalf), 137: widening[uint8, uint16](lowHalf), 138: widening[uint8, uint16](highHalf),
	139: two(shiftLanesLeft[uint16]), 140: two(shiftSignedLanesRight[uint16]), 141: two(shiftLanesRight[uint16]),
	142: two(addLanes[uint16]), 143: inHalves[uint16](packed.addSaturatedSigned), 144: inHalves[uint16](packed.addSaturatedUnsigned),
	145: inHalves[uint16](packed.sub), 146: inHalves[uint16](packed.subSaturatedSigned),
	147: inHalves[uint16](packed.subSaturatedUnsigned), 149: two(mulLanes[uint16]), 150: inHalves[uint16](packed.minSigned),
	151: inHalves[uint16](packed.minUnsigned), 152: inHalves[uint16](packed.maxSigned), 153: inHalves[uint16](packed.maxUnsigned),
	155: inHalves[uint16](packed.average),
	156: wideProducts[int8, int16](lowHalf), 157: wideProducts[int8, int16](highHalf), 158: wideProducts[uint8, uint16](lowHalf),
	159: wideProducts[uint8, uint16](highHalf),
	// i32x4
	126: one(neighbourSums[int16, int32]), 127: one(neighbourSums[uint16, uint32]), 160: inHalvesOfOne[uint32](packed.absolute),
	161: inHalvesOfOne[uint32](packed.negate), 163: one(allTrue[uint32]), 164: one(signBits[int32]), 167: widening[int16, int32](lowHalf),
	168: widening[int16, int32](highHalf), 169: widening[uint16, uint32](lowHalf), 170: widening[uint16, uint32](highHalf),
	171: two(shiftLanesLeft[uint32]), 172: two(shiftSignedLanesRight[uint32]), 173: two(shiftLanesRight[uint32]),
	174: two(addLanes[uint32]), 177: inHalves[uint32](packed.sub), 181: two(mulWords),
	182: inHalves[uint32](packed.minSigned), 183: inHalves[uint32](packed.minUnsigned), 184: inHalves[uint32](packed.maxSigned),
	185: inHalves[uint32](packed.maxUnsigned),
	186: two(dotProduct), 188: wideProducts[int16, int32](lowHalf), 189: wideProducts[int16, int32](highHalf),
	190: wideProducts[uint16, uint32](lowHalf), 191: wideProducts[uint16, uint32](highHalf),
	// i64x2
	192: inHalvesOfOne[uint64](packed.absolute), 193: inHalvesOfOne[uint64](packed.negate), 195: one(allTrue[uint64]),
	196: one(signBits[int64]),
	199: widening[int32, int64](lowHalf), 200: widening[int32, int64](highHalf), 201: widening[uint32, uint64](lowHalf),
	202: widening[uint32, uint64](highHalf), 203: two(shiftLanesLeft[uint64]), 204: two(shiftSignedLanesRight[uint64]),
	205: two(shiftLanesRight[uint64]), 206: two(addLanes[uint64]), 209: inHalves[uint64](packed.sub),
	213: two(mulLanes[uint64]), 220: wideProducts[int32, int64](lowHalf), 221: wideProducts[int32, int64](highHalf),
	222: wideProducts[uint32, uint64](lowHalf), 223: wideProducts[uint32, uint64](highHalf),
	// f32x4
	103: eachLane(ceiling[float32]), 104: eachLane(floor[float32]), 105: eachLane(truncated[float32]),
	106: eachLane(nearest[float32]), 224: eachLane(magnitude[uint32]), 225: eachLane(flipSign[uint32]),
	227: eachLane(squareRoot[float32]), 228: eachPair(sum[float32]), 229: eachPair(difference[float32]),
	230: eachPair(product[float32]), 231: eachPair(ratio[float32]), 232: eachPair(minimum[float32]),
	233: eachPair(maximum[float32]), 234: eachPair(lesser[float32]), 235: eachPair(larger[float32]),
	// f64x2
	116: eachLane(ceiling[float64]), 117: eachLane(floor[float64]), 122: eachLane(truncated[float64]),
	148: eachLane(nearest[float64]), 236: eachLane(magnitude[uint64]), 237: eachLane(flipSign[uint64]),
	239: eachLane(squareRoot[float64]), 240: eachPair(sum[float64]), 241: eachPair(difference[float64]),
	242: eachPair(product[float64]), 243: eachPair(ratio[float64]), 244: eachPair(minimum[float64]),
	245: eachPair(maximum[float64]), 246: eachPair(lesser[float64]), 247: eachPair(larger[float64]),
	// conversions
	94: converting(lowHalf, resize[float64, float32]), 95: converting(lowHalf, resize[float32, float64]),
	248: converting(lowHalf, wholeOrNearest[float32, int32]), 249: converting(lowHalf, wholeOrNearest[float32, uint32]),
	250: converting(lowHalf, convert[int32, float32]), 251: converting(lowHalf, convert[uint32, float32]),
	252: converting(lowHalf, wholeOrNearest[float64, int32]), 253: converting(lowHalf, wholeOrNearest[float64, uint32]),
	254: converting(lowHalf, convert[int32, float64]), 255: converting(lowHalf, convert[uint32, float64]),
}

// laneOpcodes has the vector instructions whose last immediate is a lane.
var laneOpcodes = map[meter.Opcode]func(lane byte) definition{
	// extract and replace
	21: extractLane[int8], 22: extractLane[uint8], 23: replaceLane[uint8], 24: extractLane[int16], 25: extractLane[uint16],
	26: replaceLane[uint16], 27: extractLane[uint32], 28: replaceLane[uint32], 29: extractLane[uint64], 30: replaceLane[uint64],
	31: extractLane[uint32], 32: replaceLane[uint32], 33: extractLane[uint64], 34: replaceLane[uint64],
	// load and store
	84: loadLane[uint8], 85: loadLane[uint16], 86: loadLane[uint32], 87: loadLane[uint64], 88: storeLane[uint8],
	89: storeLane[uint16], 90: storeLane[uint32], 91: storeLane[uint64],
}
