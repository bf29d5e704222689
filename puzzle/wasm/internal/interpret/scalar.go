package interpret

import (
	"math"
	"math/bits"
	"unsafe"
)

// place is the address of a slot, of one of its lanes, or of bytes in memory whose bounds have been checked.
type place = unsafe.Pointer

// operation computes one instruction. Its result may go to the place of an operand.
type operation func(to, left, right place)

type (
	unsigned interface {
		uint8 | uint16 | uint32 | uint64
	}
	integer interface {
		unsigned | int8 | int16 | int32 | int64
	}
	float  interface{ float32 | float64 }
	number interface{ integer | float }
)

func as[T any](p place) *T { return (*T)(p) }

func sizeOf[T any]() int { return int(unsafe.Sizeof(*new(T))) }

func bitsOf[T number]() int { return 8 * sizeOf[T]() }

// limitsOf returns the least and the greatest value of a type.
func limitsOf[T integer]() (least, greatest T) {
	if isSigned := ^T(0) < 0; isSigned {
		least = 1 << (bitsOf[T]() - 1)
	}
	return least, ^least
}

func move(to, from, _ place) {
	as[value](to).low = as[value](from).low
	as[value](to).high = as[value](from).high
}

// set writes a scalar to a slot. It fills the first 8 bytes, as a processor is slow to read more than was last written.
func set[T integer](to place, result T) { *as[uint64](to) = uint64(result) }

func truth(holds bool) uint32 {
	if holds {
		return 1
	}
	return 0
}

// extend is a load or a conversion of an integer, to one of either width.
func extend[From integer](to, from, _ place) { set(to, *as[From](from)) }

func store[T any](to, from, _ place) { *as[T](to) = *as[T](from) }

func add[T unsigned](to, a, b place) { set(to, *as[T](a)+*as[T](b)) }
func sub[T unsigned](to, a, b place) { set(to, *as[T](a)-*as[T](b)) }
func mul[T unsigned](to, a, b place) { set(to, *as[T](a)**as[T](b)) }
func and[T unsigned](to, a, b place) { set(to, *as[T](a)&*as[T](b)) }
func or[T unsigned](to, a, b place)  { set(to, *as[T](a)|*as[T](b)) }
func xor[T unsigned](to, a, b place) { set(to, *as[T](a)^*as[T](b)) }

// distance reads by how many bits to shift or rotate.
func distance[T integer](p place) uint32 { return *as[uint32](p) & uint32(bitsOf[T]()-1) }

func shiftLeft[T unsigned](to, a, b place) { set(to, *as[T](a)<<distance[T](b)) }
func shiftRight[T integer](to, a, b place) { set(to, *as[T](a)>>distance[T](b)) }

func rotateLeft[T unsigned](to, a, b place) {
	x, by := *as[T](a), distance[T](b)
	set(to, x<<by|x>>(uint32(bitsOf[T]())-by))
}

func rotateRight[T unsigned](to, a, b place) {
	x, by := *as[T](a), distance[T](b)
	set(to, x>>by|x<<(uint32(bitsOf[T]())-by))
}

func leadingZeros[T unsigned](to, a, _ place) {
	set(to, uint32(bitsOf[T]()-bits.Len64(uint64(*as[T](a)))))
}

func trailingZeros[T unsigned](to, a, _ place) {
	set(to, uint32(min(bits.TrailingZeros64(uint64(*as[T](a))), bitsOf[T]())))
}

func ones[T unsigned](x T) T { return T(bits.OnesCount64(uint64(x))) }

func quotient[T integer](a, b T) T {
	if b == 0 {
		stop(trapZero)
	}
	if least, _ := limitsOf[T](); least < 0 && a == least && b == ^T(0) {
		stop(trapOverflow)
	}
	return a / b
}

func remainder[T integer](a, b T) T {
	if b == 0 {
		stop(trapZero)
	}
	return a % b
}

func isZero[T unsigned](to, a, _ place)   { set(to, truth(*as[T](a) == 0)) }
func equal[T number](to, a, b place)      { set(to, truth(*as[T](a) == *as[T](b))) }
func unequal[T number](to, a, b place)    { set(to, truth(*as[T](a) != *as[T](b))) }
func less[T number](to, a, b place)       { set(to, truth(*as[T](a) < *as[T](b))) }
func greater[T number](to, a, b place)    { set(to, truth(*as[T](a) > *as[T](b))) }
func notAbove[T number](to, a, b place)   { set(to, truth(*as[T](a) <= *as[T](b))) }
func notBeneath[T number](to, a, b place) { set(to, truth(*as[T](a) >= *as[T](b))) }

// canonical replaces a NaN with the one that the rules name.
func canonical[T float](x T) T {
	const nan32, nan64 = 0x7fc0_0000, 0x7ff8 << 48
	switch {
	case !math.IsNaN(float64(x)):
		return x
	case sizeOf[T]() == sizeOf[float32]():
		return T(math.Float32frombits(nan32))
	}
	return T(math.Float64frombits(nan64))
}

func sum[T float](a, b T) T        { return canonical(a + b) }
func difference[T float](a, b T) T { return canonical(a - b) }
func product[T float](a, b T) T    { return canonical(a * b) }
func ratio[T float](a, b T) T      { return canonical(a / b) }
func minimum[T float](a, b T) T    { return canonical(min(a, b)) }
func maximum[T float](a, b T) T    { return canonical(max(a, b)) }

// In these, 64 bits give the same result as 32 would.
func ceiling[T float](x T) T    { return canonical(T(math.Ceil(float64(x)))) }
func floor[T float](x T) T      { return canonical(T(math.Floor(float64(x)))) }
func truncated[T float](x T) T  { return canonical(T(math.Trunc(float64(x)))) }
func nearest[T float](x T) T    { return canonical(T(math.RoundToEven(float64(x)))) }
func squareRoot[T float](x T) T { return canonical(T(math.Sqrt(float64(x)))) }

// These work on a float's bits, and so keep those of a NaN.
func signBit[T unsigned]() T        { return 1 << (bitsOf[T]() - 1) }
func magnitude[T unsigned](x T) T   { return x &^ signBit[T]() }
func flipSign[T unsigned](x T) T    { return x ^ signBit[T]() }
func copySign[T unsigned](a, b T) T { return magnitude(a) | b&signBit[T]() }

func convert[From, To number](x From) To { return To(x) }
func resize[From, To float](x From) To   { return canonical(To(x)) }

// clamp returns a float's whole part, or else the nearest integer of the type and false.
func clamp[From float, To integer](x From) (_ To, fits bool) {
	least, greatest := limitsOf[To]()
	// This is greatest+1, which a float holds exactly.
	end := 2 * float64(greatest/2+1)
	switch whole := math.Trunc(float64(x)); {
	case math.IsNaN(whole):
		return 0, false
	case whole < float64(least):
		return least, false
	case whole >= end:
		return greatest, false
	default:
		return To(whole), true
	}
}

func wholeOrNearest[From float, To integer](x From) To {
	whole, _ := clamp[From, To](x)
	return whole
}

func wholeOrTrap[From float, To integer](x From) To {
	whole, fits := clamp[From, To](x)
	if !fits {
		stop(trapConversion)
	}
	return whole
}
