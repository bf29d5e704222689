// Command bare prints the seconds that a module's unit takes a core, compiled and then in two engines, while all cores run such units.
//
//	bare MODULE COST
package main

import (
	"context"
	"fmt"
	"log"
	"os"
	"runtime"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/wasm"
)

const eachTakes = 2 * time.Second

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
	module := must(wasm.Load(context.Background(), must(os.ReadFile(os.Args[1]))))
	work := module.Puzzle(uint32(must(strconv.ParseUint(os.Args[2], 10, 32))))
	fmt.Println(secondsAUnit(work), secondsAUnit(puzzle.Confirmed(work)))
}

func secondsAUnit(work puzzle.Puzzle) float64 {
	var units, spent atomic.Uint64
	var cores sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		cores.Go(func() {
			start := time.Now()
			for time.Since(start) < eachTakes {
				must(0, puzzle.Compute(context.Background(), work, []puzzle.Unit{{Index: units.Add(1)}}, make([]puzzle.Output, 1)))
			}
			spent.Add(uint64(time.Since(start)))
		})
	}
	cores.Wait()
	return time.Duration(spent.Load() / units.Load()).Seconds()
}
