package interpret

import "unsafe"

const vectorSize = int(unsafe.Sizeof(value{}))

func lanes[T number](p place) []T {
	return unsafe.Slice((*T)(p), unsafe.Sizeof(value{})/unsafe.Sizeof(T(0)))
}

// bitwise makes an operation on all 128 bits from one on 64.
func bitwise(f func(a, b uint64) uint64) operation {
	return func(to, a, b place) {
		x, y := as[value](a), as[value](b)
		as[value](to).low, as[value](to).high = f(x.low, y.low), f(x.high, y.high)
	}
}

var (
	andVectors = bitwise(func(a, b uint64) uint64 { return a & b })
	xorVectors = bitwise(func(a, b uint64) uint64 { return a ^ b })
)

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

// The commonest operations work on 64 bits at a time, which is several times as fast as lane by lane.

// addLanes adds all but each lane's top bit, so that nothing carries into the next, and then that bit.
func addLanes[T unsigned](to, a, b place) {
	top := spread(signBit[T]())
	half := func(x, y uint64) uint64 { return (x&^top + y&^top) ^ (x^y)&top }
	x, y := as[value](a), as[value](b)
	as[value](to).low, as[value](to).high = half(x.low, y.low), half(x.high, y.high)
}

func mulWords(to, a, b place) {
	half := func(x, y uint64) uint64 { return uint64(uint32(x*y)) | (x>>32)*(y>>32)<<32 }
	x, y := as[value](a), as[value](b)
	as[value](to).low, as[value](to).high = half(x.low, y.low), half(x.high, y.high)
}

func shiftLanesLeft[T unsigned](to, a, b place) {
	made, by := lanes[T](to), distance[T](b)
	for i, x := range lanes[T](a) {
		made[i] = x << by
	}
}

func shiftLanesRight[T integer](to, a, b place) {
	made, by := lanes[T](to), distance[T](b)
	for i, x := range lanes[T](a) {
		made[i] = x >> by
	}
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

func widening[From, To integer](half int) definition { return converting(half, convert[From, To]) }

// building makes each lane of a result from all those of two operands.
func building[From, To number](lane func(a, b []From, i int) To) definition {
	return two(func(to, a, b place) {
		var result value
		made, x, y := lanes[To](place(&result)), lanes[From](a), lanes[From](b)
		for i := range made {
			made[i] = lane(x, y, i)
		}
		*as[value](to) = result
	})
}

func narrowing[From, To integer]() definition {
	return building(func(a, b []From, i int) To {
		if i < len(a) {
			return saturate[To](int64(a[i]))
		}
		return saturate[To](int64(b[i-len(a)]))
	})
}

func wideProducts[From, To integer](half int) definition {
	return building(func(a, b []From, i int) To {
		i += half * len(a) / 2
		return To(a[i]) * To(b[i])
	})
}

func neighbourSums[From, To integer]() definition {
	return one(building(func(a, _ []From, i int) To { return To(a[2*i]) + To(a[2*i+1]) }).operation)
}

func dotProduct(a, b []int16, i int) int32 {
	return int32(a[2*i])*int32(b[2*i]) + int32(a[2*i+1])*int32(b[2*i+1])
}

func swizzle(a, indexes []uint8, i int) uint8 {
	if int(indexes[i]) >= len(a) {
		return 0
	}
	return a[indexes[i]]
}

func shuffle(immediates []byte) definition {
	indexes := [vectorSize]byte(immediates)
	return two(func(to, a, b place) {
		both := [...]value{{as[value](a).low, as[value](a).high}, {as[value](b).low, as[value](b).high}}
		from := as[[2 * vectorSize]byte](place(&both))
		var low, high uint64
		for i := vectorSize/2 - 1; i >= 0; i-- {
			low, high = low<<8|uint64(from[indexes[i]]), high<<8|uint64(from[indexes[i+vectorSize/2]])
		}
		as[value](to).low, as[value](to).high = low, high
	})
}

func splat[T unsigned](to, from, _ place) {
	half := spread(*as[T](from))
	as[value](to).low, as[value](to).high = half, half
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

func allTrue[T unsigned](to, a, _ place) {
	all := true
	for _, x := range lanes[T](a) {
		all = all && x != 0
	}
	set(to, truth(all))
}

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

func saturatedSum[T integer](a, b T) T        { return saturate[T](int64(a) + int64(b)) }
func saturatedDifference[T integer](a, b T) T { return saturate[T](int64(a) - int64(b)) }
func wrappedDifference[T unsigned](a, b T) T  { return a - b }
func wrappedProduct[T unsigned](a, b T) T     { return a * b }
func average[T unsigned](a, b T) T            { return T((uint64(a) + uint64(b) + 1) / 2) }
func negated[T integer](x T) T                { return -x }
func absolute[T integer](x T) T               { return max(x, -x) }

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
