package main

import "runtime"

// addSpareThread lets Go run one thread more than there are cores, and returns the number of cores. When
// checks fill every thread, Go looks at the network only every 10 ms, and each message waits that long.
// journal/layout.md has the figures.
func addSpareThread() (cores int) {
	cores = runtime.GOMAXPROCS(0)
	runtime.GOMAXPROCS(cores + 1)
	return cores
}
