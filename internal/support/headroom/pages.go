package headroom

import (
	"runtime"
	"runtime/debug"
	"sync"
)

const (
	// mostAdvised is about the heap of a keeper of 100,000 hosts. Bursts gets huge pages for what lies beyond.
	mostAdvised = 1 << 30
	// Go clears a whole block if any of it has been in use, so the blocks are small.
	advisedBlock = 8 << 20
)

// UseHugePages has the heap grow in huge pages, also where Linux gives those only on request. A server that visits
// thousands of connections then takes a seventh less CPU (journal/waking.md). Call it as the process starts.
//
// Go has no such setting, so this allocates the heap's next addresses, names them to the kernel, and frees them untouched.
var UseHugePages = sync.OnceFunc(func() {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	blocks := make([][]byte, min(mostAdvised, DefaultLimit()/2)/advisedBlock)
	for i := range blocks {
		blocks[i] = make([]byte, advisedBlock)
		wantHugePages(blocks[i])
	}
	runtime.KeepAlive(blocks)
	debug.FreeOSMemory()
})
