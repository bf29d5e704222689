package wasm_test

import (
	"encoding/binary"
	"os"
	"testing"

	"kestrelgrid.example/assay/puzzle"
)

// example is the folder of the benchmark that the docs use.
const example = "../../examples/matmul/"

func matmul() []byte { return must(os.ReadFile(example + "matmul.wasm")) }

func mix(x uint64) uint64 {
	x = (x ^ x>>32) * 0x9e3779b97f4a7c15
	x = (x ^ x>>29) * 0xd1342543de82ef95
	return x ^ x>>32
}

// inGo is the benchmark as matmul.c describes it.
func inGo(job puzzle.Job, index uint64, cost int) (output puzzle.Output) {
	const side = 64
	key0, key1 := mix(index+1), mix(^index)
	for word := range 4 {
		key0 = mix(key0 ^ binary.LittleEndian.Uint64(job[8*word:]))
		key1 = mix(key1 ^ binary.LittleEndian.Uint64(job[8*(3-word):]))
	}
	var left, right [side * side]uint32
	for i := range left {
		left[i], right[i] = uint32(mix(mix(key0+uint64(i))^key1)), uint32(mix(mix(key1+uint64(i))^key0))
	}
	for range cost {
		var product [side * side]uint32
		for at := range product {
			for i := range side {
				product[at] += left[at/side*side+i] * right[at%side*side+i]
			}
			product[at] ^= product[at] >> 15
		}
		left = product
	}
	var chain, sum uint64
	for _, entry := range left {
		chain = mix(chain ^ uint64(entry))
		sum += chain
	}
	binary.LittleEndian.PutUint64(output[:], chain)
	binary.LittleEndian.PutUint64(output[8:], sum)
	return output
}

func TestTheExampleMultipliesMatrices(t *testing.T) {
	m, job := load(matmul()), puzzle.NewJob([]byte("network"), 1, []byte("challenge"), []byte("host"))
	for cost, index := range map[int]uint64{1: 0, 2: puzzle.MaxScore - 1, 18: 77} {
		if got, want := m.Puzzle(uint32(cost)).Unit(job, index), inGo(job, index, cost); got != want {
			t.Errorf("unit %d at cost %d is %x, want %x", index, cost, got, want)
		}
	}
}
