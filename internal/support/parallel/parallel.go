// Package parallel spreads a loop over all cores.
package parallel

import (
	"runtime"
	"sync/atomic"
)

// Runs calls work on runs of at most size items, which together make up 0 to
// n-1, and returns when all are done. No result may depend on their order.
//
// The caller takes runs too, and waits only for those that others have begun.
// So on a busy machine it is no slower than a plain loop.
func Runs(n, size int, work func(from, to int)) {
	runs := (n + size - 1) / size
	if runs <= 1 {
		work(0, n)
		return
	}
	var taken, finished atomic.Int64
	done := make(chan struct{})
	take := func() {
		for run := int(taken.Add(1)) - 1; run < runs; run = int(taken.Add(1)) - 1 {
			work(run*size, min(n, (run+1)*size))
			if finished.Add(1) == int64(runs) {
				close(done)
			}
		}
	}
	for range min(runs, runtime.GOMAXPROCS(0)) - 1 {
		go take()
	}
	take()
	<-done
}
