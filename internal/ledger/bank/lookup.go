package bank

import "sync"

// lookup is a map that any goroutine may read while one adds to it. Nearly all
// of its keys are there from the start, and those cost what a plain map does.
type lookup[K comparable, V any] struct {
	// first is filled before anyone else reads.
	first map[K]V
	added sync.Map
}

func newLookup[K comparable, V any](size int) *lookup[K, V] {
	return &lookup[K, V]{first: make(map[K]V, size)}
}

// get returns the zero value for a key that is not there.
func (l *lookup[K, V]) get(key K) V {
	if value, ok := l.first[key]; ok {
		return value
	}
	found, _ := l.added.Load(key)
	value, _ := found.(V)
	return value
}

func (l *lookup[K, V]) add(key K, value V) { l.added.Store(key, value) }
