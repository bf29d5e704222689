package admit

import (
	"container/list"
	"context"
	"sync"
)

// Class orders the requests that wait at a gate.
type Class int

const (
	// Known is for the operator and for hosts that recently held weight.
	Known Class = iota
	// Newcomer is for all other hosts.
	Newcomer
)

// newcomerTurn gives newcomers one turn in this many, so that they never starve.
const newcomerTurn = 8

// Gate is a weighted semaphore with a fair queue. Within a class addresses
// take turns, and within an address its connections do. The queue has no bound
// of its own: each waiter must hold part of a Budget.
type Gate struct {
	mu      sync.Mutex
	free    int64
	turn    int
	waiting [Newcomer + 1]rota
}

type waiter struct {
	cost    int64
	granted chan struct{}
}

// NewGate returns a gate that lets in requests until they cost capacity. The
// last one may overshoot, so that no request is too large to pass.
func NewGate(capacity int64) *Gate { return &Gate{free: capacity} }

// Enter waits for a turn. Unless it returns an error, the caller must Leave.
func (g *Gate) Enter(ctx context.Context, class Class, from Source, cost int64) error {
	g.mu.Lock()
	if g.free > 0 {
		g.free -= cost
		g.mu.Unlock()
		return nil
	}
	w := &waiter{cost: cost, granted: make(chan struct{})}
	path := []any{from.Address, from.Connection}
	place := g.waiting[class].push(path, w)
	g.mu.Unlock()

	select {
	case <-w.granted:
		return nil
	case <-ctx.Done():
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-w.granted:
		return nil
	default:
		g.waiting[class].remove(path, place)
		return context.Cause(ctx)
	}
}

// Leave gives back what Enter granted.
func (g *Gate) Leave(cost int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for g.free += cost; g.free > 0; {
		first, second := &g.waiting[Known], &g.waiting[Newcomer]
		if (g.turn+1)%newcomerTurn == 0 {
			first, second = second, first
		}
		if first.empty() {
			first = second
		}
		if first.empty() {
			return
		}
		g.turn++
		w := first.pop()
		g.free -= w.cost
		close(w.granted)
	}
}

// rota is a tree of queues in which each node serves its children in turn.
type rota struct {
	// line holds children, or waiters in a leaf, and never an empty child.
	line     list.List
	children map[any]*list.Element
	key      any
}

func (r *rota) empty() bool { return r.line.Len() == 0 }

func (r *rota) push(path []any, w *waiter) *list.Element {
	if len(path) == 0 {
		return r.line.PushBack(w)
	}
	place := r.children[path[0]]
	if place == nil {
		if r.children == nil {
			r.children = map[any]*list.Element{}
		}
		place = r.line.PushBack(&rota{key: path[0]})
		r.children[path[0]] = place
	}
	return place.Value.(*rota).push(path[1:], w)
}

func (r *rota) pop() *waiter {
	place := r.line.Front()
	child, ok := place.Value.(*rota)
	if !ok {
		return r.line.Remove(place).(*waiter)
	}
	w := child.pop()
	r.line.MoveToBack(place)
	r.prune(child)
	return w
}

func (r *rota) remove(path []any, place *list.Element) {
	if len(path) == 0 {
		r.line.Remove(place)
		return
	}
	child := r.children[path[0]].Value.(*rota)
	child.remove(path[1:], place)
	r.prune(child)
}

func (r *rota) prune(child *rota) {
	if child.empty() {
		r.line.Remove(r.children[child.key])
		delete(r.children, child.key)
	}
}
