package bank

import (
	"slices"
	"sync/atomic"
)

// growing is a list that any goroutine may read while one adds to it.
type growing[T any] struct{ items atomic.Pointer[[]T] }

func (g *growing[T]) add(items ...T) { g.items.Store(new(append(loaded(g.items.Load()), items...))) }

func (g *growing[T]) all() []T { return slices.Clip(loaded(g.items.Load())) }

func loaded[T any](list *[]T) []T {
	if list == nil {
		return nil
	}
	return *list
}
