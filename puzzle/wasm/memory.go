package wasm

import (
	"slices"
	"sync"

	"github.com/tetratelabs/wazero/experimental"
)

// recycledMemory gives each instance the buffer of an earlier one. A new buffer
// for every unit would keep the garbage collector busy.
var recycledMemory = experimental.MemoryAllocatorFunc(func(_, _ uint64) experimental.LinearMemory {
	return idleMemories.Get().(*memory)
})

var idleMemories = sync.Pool{New: func() any { return new(memory) }}

// memory is an instance's linear memory. Only the bytes up to its length are the instance's.
type memory struct{ bytes []byte }

// Reallocate grows the memory with zeros.
func (m *memory) Reallocate(size uint64) []byte {
	old := len(m.bytes)
	m.bytes = slices.Grow(m.bytes, int(size)-old)[:size]
	clear(m.bytes[old:])
	return m.bytes
}

// Free keeps the buffer for another instance.
func (m *memory) Free() {
	m.bytes = m.bytes[:0]
	idleMemories.Put(m)
}
