// Package stack spares goroutines the cost of growing their stacks.
package stack

import "runtime"

// Grow gives a new goroutine a stack of 8 KiB, which a call through TLS and the codecs needs in any case.
// Go doubles a stack by adjusting each of its frames, so that costs least while there are none.
//
//go:noinline
func Grow() {
	const overHalf = 5 << 10
	var room [overHalf]byte
	runtime.KeepAlive(&room)
}
