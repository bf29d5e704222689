package wasm

import (
	"slices"
	"sync"
	"weak"

	"github.com/tetratelabs/wazero/experimental"
)

// recycledMemory gives each instance the buffer of an earlier one. A new buffer
// for every unit would keep the garbage collector busy.
var recycledMemory = experimental.MemoryAllocatorFunc(func(_, _ uint64) experimental.LinearMemory {
	return idleMemories.take()
})

var idleMemories memoryStack

// memoryStack holds idle memories until the collector takes them. It never has more than were
// in use at once, where a sync.Pool would keep one for each thread. See journal/sample-memory.md.
type memoryStack struct {
	mu   sync.Mutex
	idle []weak.Pointer[memory]
}

func (s *memoryStack) take() *memory {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(s.idle) > 0 {
		top := len(s.idle) - 1
		m := s.idle[top].Value()
		s.idle = s.idle[:top]
		if m != nil {
			return m
		}
	}
	return new(memory)
}

func (s *memoryStack) put(m *memory) {
	pointer := weak.Make(m)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.idle = append(s.idle, pointer)
}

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
	idleMemories.put(m)
}
