package admit

import (
	"context"
	"sync"
)

// Gate is a semaphore at which addresses take turns, and so do the connections of
// one address. Its queue has no bound of its own: each waiter must hold room in a Memory.
type Gate struct {
	mu      sync.Mutex
	free    int
	waiting line
}

// NewGate returns a gate that lets in the given number of callers at one time.
func NewGate(callers int) *Gate { return &Gate{free: callers} }

// Enter waits for a turn. Unless it returns an error, the caller must Leave.
func (g *Gate) Enter(ctx context.Context, from Source) error {
	g.mu.Lock()
	if g.free > 0 {
		g.free--
		g.mu.Unlock()
		return nil
	}
	granted := make(chan struct{})
	place := g.waiting.push(from, granted)
	g.mu.Unlock()

	select {
	case <-granted:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-granted:
		return nil
	default:
		place.leave()
		return context.Cause(ctx)
	}
}

// Leave gives back what Enter granted.
func (g *Gate) Leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.waiting.empty() {
		g.free++
		return
	}
	close(g.waiting.pop().(chan struct{}))
}
