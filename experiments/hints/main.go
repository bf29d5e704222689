// Command hints measures what a validator downloads and computes for one
// claim, by how many bits of each output its brief carries as a hint.
package main

import (
	"encoding/binary"
	"fmt"
	"log"

	"kestrelgrid.example/assay/puzzle"
)

const (
	claims = 100_000
	score  = 16384
	// headBytes is a host key, a score and a digest of the outputs.
	headBytes    = 32 + 8 + 32
	outputsBytes = puzzle.Samples * puzzle.OutputSize
)

func main() {
	p, err := puzzle.New(puzzle.KindChain, 1)
	if err != nil {
		log.Fatal(err)
	}
	fmt.Println("work done  hint bits  bytes  samples  fetches")
	for _, percent := range []uint64{100, 99, 90, 0} {
		for _, bits := range []int{0, 1, 4, 8, 16} {
			var samples, fetches float64
			for claim := range claims {
				n, fetched := check(p, fmt.Append(nil, claim), score*percent/100, bits)
				samples += float64(n) / claims
				if fetched {
					fetches += 1.0 / claims
				}
			}
			bytes := float64(headBytes+puzzle.Samples*bits/8) + fetches*outputsBytes
			fmt.Printf("%8d%%  %9d  %5.0f  %7.2f  %6.2f%%\n", percent, bits, bytes, samples, 100*fetches)
		}
	}
}

// check plays a validator against a host whose outputs are zero from unit done
// on. It fetches the outputs when no hint is wrong and yet the digest is.
func check(p puzzle.Puzzle, host []byte, done uint64, bits int) (samples int, fetched bool) {
	picks := puzzle.Pick(nil, host, score)
	job := puzzle.NewJob(nil, 1, nil, host)
	for s, unit := range picks {
		if unit < done {
			continue
		}
		right := p.Unit(job, unit)
		if binary.BigEndian.Uint16(right[:])>>(16-bits) != 0 {
			return s + 1, false
		}
		fetched = true
	}
	return puzzle.Samples, fetched
}
