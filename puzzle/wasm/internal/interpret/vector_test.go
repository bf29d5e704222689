package interpret

import (
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"testing"

	"kestrelgrid.example/assay/puzzle/wasm/internal/meter"
)

// Wider lanes run the same code with another mask.
func TestPackedBytesAgreeWithSingleOnes(t *testing.T) {
	mask := func(holds bool) int { return -int(truth(holds)) }
	signed := func(x int) int { return int(int8(x)) }
	for opcode, want := range map[meter.Opcode]func(x, y int) int{
		35:  func(x, y int) int { return mask(x == y) },
		37:  func(x, y int) int { return mask(signed(x) < signed(y)) },
		38:  func(x, y int) int { return mask(x < y) },
		96:  func(x, _ int) int { return max(signed(x), -signed(x)) },
		98:  func(x, _ int) int { return bits.OnesCount8(uint8(x)) },
		110: func(x, y int) int { return x + y },
		111: func(x, y int) int { return min(max(signed(x)+signed(y), -128), 127) },
		112: func(x, y int) int { return min(x+y, 255) },
		113: func(x, y int) int { return x - y },
		114: func(x, y int) int { return min(max(signed(x)-signed(y), -128), 127) },
		115: func(x, y int) int { return max(x-y, 0) },
		118: func(x, y int) int { return min(signed(x), signed(y)) },
		121: func(x, y int) int { return max(x, y) },
		123: func(x, y int) int { return (x + y + 1) / 2 },
	} {
		for pair := range 1 << 16 {
			var to, a, b value
			got, x, y := lanes[uint8](place(&to)), lanes[uint8](place(&a)), lanes[uint8](place(&b))
			for i := range got {
				// Each lane meets every pair, beside changing neighbours.
				own := pair * (2*i*i*i + 1)
				x[i], y[i] = uint8(own), uint8(own>>8)
			}
			vectorOpcodes[opcode].operation(place(&to), place(&a), place(&b))
			for i := range got {
				if got[i] != uint8(want(int(x[i]), int(y[i]))) {
					t.Fatalf("opcode %d makes %x of %x and %x", opcode, got, x, y)
				}
			}
		}
	}
}

// BenchmarkVectorOperations times each operation on vectors, by opcode.
func BenchmarkVectorOperations(b *testing.B) {
	for _, opcode := range slices.Sorted(maps.Keys(vectorOpcodes)) {
		b.Run(strconv.Itoa(int(opcode)), func(b *testing.B) {
			run, x, y := vectorOpcodes[opcode].operation, &value{0x0123456789abcdef, 7}, &value{0x0f03fe0481090a0b, 5}
			for b.Loop() {
				run(place(x), place(x), place(y))
			}
		})
	}
}
