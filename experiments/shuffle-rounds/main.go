// Command shuffle-rounds measures how the number of Feistel rounds in the
// committee shuffle affects an attacker who chooses where its seats lie.
// Its results are in journal/draw.md.
package main

import (
	"fmt"
	"math/rand/v2"

	"kestrelgrid.example/assay/committee"
)

const (
	claims = 4000
	slots  = committee.Slots
	seals  = 400
)

// Every layout gives the attacker half of the grid.
var layouts = []struct {
	name  string
	holds func(line, column int) bool
}{
	{"one stretch", func(line, _ int) bool { return line < slots/2 }},
	{"half of each line", func(_, column int) bool { return column < claims/2 }},
	{"every other host", func(line, column int) bool { return (line*claims+column)/slots%2 == 0 }},
}

func main() {
	fmt.Println("| rounds | layout | variance / binomial | correlation of neighbouring claims |")
	fmt.Println("| --- | --- | --- | --- |")
	for rounds := 1; rounds <= 5; rounds++ {
		for _, layout := range layouts {
			random := rand.New(rand.NewPCG(1, uint64(rounds)))
			var squares, products float64
			for range seals {
				excess := excessSlots(random, rounds, layout.holds)
				for claim, x := range excess {
					squares += x * x
					products += x * excess[(claim+1)%claims]
				}
			}
			fmt.Printf("| %d | %s | %.3f | %.3f |\n", rounds, layout.name, squares/(seals*claims)/(slots/4), products/max(squares, 1))
		}
	}
}

// excessSlots returns how many slots above half the attacker holds in each
// committee of one seal. Rounds rotate lines and columns by turns.
func excessSlots(random *rand.Rand, rounds int, holds func(line, column int) bool) []float64 {
	turns := make([][]int, rounds)
	sizes := [2]int{slots, claims}
	for round := range turns {
		for range sizes[round%2] {
			turns[round] = append(turns[round], random.IntN(sizes[1-round%2]))
		}
	}
	excess := make([]float64, claims)
	for claim := range excess {
		excess[claim] = -slots / 2
		for slot := range slots {
			line, column := slot, claim
			for round, turn := range turns {
				if round%2 == 0 {
					column = (column + turn[line]) % claims
				} else {
					line = (line + turn[column]) % slots
				}
			}
			if holds(line, column) {
				excess[claim]++
			}
		}
	}
	return excess
}
