// Package prefetch asks the processor for memory that will be read soon, and does not wait for it.
// That is only a hint: it reads nothing, so any address will do, and any goroutine may be writing there.
package prefetch

import "unsafe"

const lineBytes = 64

// Of asks for the cache line in which a value begins.
func Of[T any](value *T) { line(uintptr(unsafe.Pointer(value))) }

// Whole asks for all of a value.
func Whole[T any](value *T) {
	first := uintptr(unsafe.Pointer(value))
	for at := first &^ (lineBytes - 1); at < first+unsafe.Sizeof(*value); at += lineBytes {
		line(at)
	}
}

// List holds places that one goroutine has found for another. It keeps nothing alive.
type List []uintptr

// Add lists the cache line in which a value begins.
func Add[T any](to *List, value *T) { *to = append(*to, uintptr(unsafe.Pointer(value))) }

// AddAll lists the items of a slice.
func AddAll[T any](to *List, items []T) {
	first := uintptr(unsafe.Pointer(unsafe.SliceData(items)))
	for at := first &^ (lineBytes - 1); at < first+uintptr(len(items))*unsafe.Sizeof(items[0]); at += lineBytes {
		*to = append(*to, at)
	}
}

// Fetch asks for all that is listed.
func (l List) Fetch() {
	for _, address := range l {
		line(address)
	}
}
