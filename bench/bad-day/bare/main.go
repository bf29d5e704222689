// Command bare runs a module's units as a claim's samples are run, with no network, until it is stopped.
// It writes one byte to standard error for every 64 units, of which one is in two engines.
//
//	bare MODULE COST
package main

import (
	"context"
	"log"
	"os"
	"strconv"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

const unitsAByte = 64

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: bare MODULE COST")
	}
	ctx := context.Background()
	module := must(wasm.Load(ctx, must(os.ReadFile(os.Args[1]))))
	work := module.Puzzle(uint32(must(strconv.ParseUint(os.Args[2], 10, 32))))
	units, outputs := make([]puzzle.Unit, unitsAByte), make([]puzzle.Output, unitsAByte)
	for {
		must(0, puzzle.Compute(ctx, puzzle.Confirmed(work), units[:1], outputs[:1]))
		must(0, puzzle.Compute(ctx, work, units[1:], outputs[1:]))
		must(os.Stderr.WriteString("."))
	}
}
