package admit

import (
	"cmp"
	"container/heap"
	"container/list"
)

// holder is an address or a connection that holds part of a Budget.
type holder[K comparable] struct {
	key   K
	total int64
	// holds are an address's idle holds, or all of a connection's, oldest first.
	holds list.List
	// connections are those of an address.
	connections ranking[uint64]
	// index is the holder's place in its ranking's heap.
	index int
}

// amount returns what the holder holds. A nil one holds nothing.
func (h *holder[K]) amount() int64 {
	if h == nil {
		return 0
	}
	return h.total
}

// ranking knows which holder holds most. The zero value is empty.
type ranking[K comparable] struct {
	byKey map[K]*holder[K]
	heap  holderHeap[K]
}

// find returns nil for a key that holds nothing.
func (r *ranking[K]) find(key K) *holder[K] { return r.byKey[key] }

// first returns the largest holder of a ranking that is not empty.
func (r *ranking[K]) first() *holder[K] { return r.heap[0] }

// add changes a holder's total, and forgets the holder if nothing is left.
func (r *ranking[K]) add(key K, change int64) *holder[K] {
	h := r.byKey[key]
	if h == nil {
		if r.byKey == nil {
			r.byKey = map[K]*holder[K]{}
		}
		h = &holder[K]{key: key}
		r.byKey[key] = h
		heap.Push(&r.heap, h)
	}
	h.total += change
	if h.total > 0 {
		heap.Fix(&r.heap, h.index)
	} else {
		heap.Remove(&r.heap, h.index)
		delete(r.byKey, key)
	}
	return h
}

// holderHeap puts the largest total first, and among equals the longest list of holds.
type holderHeap[K comparable] []*holder[K]

func (h holderHeap[K]) Len() int { return len(h) }

func (h holderHeap[K]) Less(i, j int) bool {
	return cmp.Or(cmp.Compare(h[i].total, h[j].total), cmp.Compare(h[i].holds.Len(), h[j].holds.Len())) > 0
}

func (h holderHeap[K]) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *holderHeap[K]) Push(value any) {
	added := value.(*holder[K])
	added.index = len(*h)
	*h = append(*h, added)
}

func (h *holderHeap[K]) Pop() any {
	last := len(*h) - 1
	removed := (*h)[last]
	(*h)[last] = nil
	*h = (*h)[:last]
	return removed
}
