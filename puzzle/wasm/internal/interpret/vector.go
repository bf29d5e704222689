package interpret

import (
	"encoding/binary"
	"unsafe"
)

const vectorSize = int(unsafe.Sizeof(value{}))

func lanes[T number](p place) []T {
	return unsafe.Slice((*T)(p), unsafe.Sizeof(value{})/unsafe.Sizeof(T(0)))
}

func setHalves(to place, low, high uint64) { as[value](to).low, as[value](to).high = low, high }

func notVector(to, a, _ place) { setHalves(to, ^as[value](a).low, ^as[value](a).high) }

func andVectors(to, a, b place) {
	setHalves(to, as[value](a).low&as[value](b).low, as[value](a).high&as[value](b).high)
}

func andNotVectors(to, a, b place) {
	setHalves(to, as[value](a).low&^as[value](b).low, as[value](a).high&^as[value](b).high)
}

func orVectors(to, a, b place) {
	setHalves(to, as[value](a).low|as[value](b).low, as[value](a).high|as[value](b).high)
}

func xorVectors(to, a, b place) {
	setHalves(to, as[value](a).low^as[value](b).low, as[value](a).high^as[value](b).high)
}

// eachLane applies a function to each lane of one vector.
func eachLane[T number](f func(T) T) definition { return converting(0, f) }

// eachPair applies a function to the lanes of two vectors, pair by pair.
func eachPair[T number](f func(a, b T) T) definition {
	return two(func(to, a, b place) {
		made, x, y := lanes[T](to), lanes[T](a), lanes[T](b)
		for i := range made {
			made[i] = f(x[i], y[i])
		}
	})
}

// spread returns 64 bits with the same number in each lane.
func spread[T unsigned](x T) uint64 { return ^uint64(0) / uint64(^T(0)) * uint64(x) }

func addLanes[T unsigned](to, a, b place) {
	x, y, p := as[value](a), as[value](b), packedAs[T]()
	setHalves(to, p.add(x.low, y.low), p.add(x.high, y.high))
}

func mulWords(to, a, b place) {
	half := func(x, y uint64) uint64 { return uint64(uint32(x*y)) | (x>>32)*(y>>32)<<32 }
	x, y := as[value](a), as[value](b)
	setHalves(to, half(x.low, y.low), half(x.high, y.high))
}

// masking applies a scalar comparison to each pair of lanes, and sets all of a lane's bits where it holds.
func masking[Lane unsigned](compare operation) definition {
	return two(func(to, a, b place) {
		var holds value
		for i := range lanes[Lane](a) {
			compare(place(&holds), place(&lanes[Lane](a)[i]), place(&lanes[Lane](b)[i]))
			lanes[Lane](to)[i] = -Lane(holds.low)
		}
	})
}

// Where a conversion to wider lanes begins, in halves of its operand.
const lowHalf, highHalf = 0, 1

// converting makes as many lanes as both types have, and leaves any others zero. It reads no more of its operand than those.
func converting[From, To number](half int, f func(From) To) definition {
	count := vectorSize / max(sizeOf[From](), sizeOf[To]())
	return one(func(to, from, _ place) {
		var result value
		for i, x := range unsafe.Slice(as[From](from), (half+1)*count)[half*count:] {
			lanes[To](place(&result))[i] = f(x)
		}
		*as[value](to) = result
	})
}

// widened returns the lanes of half a vector, each twice as wide.
func widened[From, To integer](from place, half int) (result value) {
	made := lanes[To](place(&result))
	for i, x := range unsafe.Slice(as[From](from), (half+1)*len(made))[half*len(made):] {
		made[i] = To(x)
	}
	return result
}

func widening[From, To integer](half int) definition {
	return one(func(to, from, _ place) { *as[value](to) = widened[From, To](from, half) })
}

func narrowing[From, To integer](to, a, b place) {
	var result value
	made, y := lanes[To](place(&result)), lanes[From](b)
	for i, x := range lanes[From](a) {
		made[i], made[len(y)+i] = saturate[To](int64(x)), saturate[To](int64(y[i]))
	}
	*as[value](to) = result
}

func wideProducts[From, To integer](half int) definition {
	return two(func(to, a, b place) {
		var result value
		made := lanes[To](place(&result))
		x, y := lanes[From](a)[half*len(made):], lanes[From](b)[half*len(made):]
		for i := range made {
			made[i] = To(x[i]) * To(y[i])
		}
		*as[value](to) = result
	})
}

// In the next three, each lane of the result covers only the lanes that it is made from.

func neighbourSums[From, To integer](to, a, _ place) {
	made, x := lanes[To](to), lanes[From](a)
	for i := range made {
		made[i] = To(x[2*i]) + To(x[2*i+1])
	}
}

func dotProduct(to, a, b place) {
	made, x, y := lanes[int32](to), lanes[int16](a), lanes[int16](b)
	for i := range made {
		made[i] = int32(x[2*i])*int32(y[2*i]) + int32(x[2*i+1])*int32(y[2*i+1])
	}
}

func mulLanes[T unsigned](to, a, b place) {
	made, x, y := lanes[T](to), lanes[T](a), lanes[T](b)
	for i := range made {
		made[i] = x[i] * y[i]
	}
}

// pick returns the bytes at some indexes, of which it uses the low five bits.
func pick(from *[2 * vectorSize]byte, indexes uint64) uint64 {
	at := func(shift int) uint64 { return uint64(from[indexes>>shift%uint64(len(from))]) << shift }
	return at(0) | at(8) | at(16) | at(24) | at(32) | at(40) | at(48) | at(56)
}

func swizzle(to, a, b place) {
	from, indexes, p := as[[2 * vectorSize]byte](place(&[2]value{{as[value](a).low, as[value](a).high}})), as[value](b), packedAs[uint8]()
	size := spread(uint8(vectorSize))
	half := func(indexes uint64) uint64 { return pick(from, indexes) & p.below(indexes, size) }
	setHalves(to, half(indexes.low), half(indexes.high))
}

func shuffle(immediates []byte) definition {
	low, high := binary.LittleEndian.Uint64(immediates), binary.LittleEndian.Uint64(immediates[vectorSize/2:])
	return two(func(to, a, b place) {
		both := [...]value{{as[value](a).low, as[value](a).high}, {as[value](b).low, as[value](b).high}}
		from := as[[2 * vectorSize]byte](place(&both))
		setHalves(to, pick(from, low), pick(from, high))
	})
}

func splat[T unsigned](to, from, _ place) {
	half := spread(*as[T](from))
	setHalves(to, half, half)
}

func zeroExtend[T unsigned](to, from, _ place) { *as[value](to) = value{low: uint64(*as[T](from))} }

func extractLane[T integer](lane byte) definition {
	return one(func(to, from, _ place) { set(to, lanes[T](from)[lane]) })
}

func withLane[T unsigned](to, vector place, lane byte, x T) {
	move(to, vector, nil)
	lanes[T](to)[lane] = x
}

func replaceLane[T unsigned](lane byte) definition {
	return two(func(to, vector, from place) { withLane(to, vector, lane, *as[T](from)) })
}

func loadLane[T unsigned](lane byte) definition {
	d := loading[T](func(to, from, vector place) { withLane(to, vector, lane, *as[T](from)) })
	d.takesTwo = true
	return d
}

func storeLane[T unsigned](lane byte) definition {
	return storing[T](func(to, vector, _ place) { *as[T](to) = lanes[T](vector)[lane] })
}

func anyTrue(to, a, _ place) { set(to, truth(*as[value](a) != value{})) }

func signBits[T integer](to, a, _ place) {
	var mask uint32
	for i, x := range lanes[T](a) {
		mask |= truth(x < 0) << i
	}
	set(to, mask)
}

// saturate returns the nearest value of a type of at most 32 bits.
func saturate[T integer](x int64) T {
	least, greatest := limitsOf[T]()
	return T(min(max(x, int64(least)), int64(greatest)))
}

// fixedProduct multiplies fractions of 15 bits, and rounds.
func fixedProduct(a, b int16) int16 {
	const fraction = 15
	return saturate[int16]((int64(a)*int64(b) + 1<<(fraction-1)) >> fraction)
}

// lesser and larger return their first operand, with all its bits, unless the second beats it.
func lesser[T number](a, b T) T {
	if b < a {
		return b
	}
	return a
}

func larger[T number](a, b T) T {
	if a < b {
		return b
	}
	return a
}
