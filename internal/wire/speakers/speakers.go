// Package speakers tells a caller which keepers have answered its call, so that it can put their word to another.
package speakers

import (
	"context"
	"slices"
	"sync"
)

// List collects keepers' IDs. Several calls may add to one.
type List struct {
	mu      sync.Mutex
	keepers []uint64
}

type key struct{}

// With returns a context whose calls note who answers them.
func With(ctx context.Context) (context.Context, *List) {
	l := new(List)
	return context.WithValue(ctx, key{}, l), l
}

// Note records that a keeper, known by its key, has given an answer or a refusal of the request itself. 0 is no keeper.
func Note(ctx context.Context, keeper uint64) {
	l, wanted := ctx.Value(key{}).(*List)
	if !wanted || keeper == 0 {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if !slices.Contains(l.keepers, keeper) {
		l.keepers = append(l.keepers, keeper)
	}
}

// Keepers returns the IDs. It is empty if the answer was a relay's own.
func (l *List) Keepers() []uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clone(l.keepers)
}
