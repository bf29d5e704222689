package checks

import "sync"

// reports holds what jobs and the log have to tell a planner until it is next asked. A survey holds the planner's lock for long,
// and neither a worker nor the goroutine that applies the log should wait for that.
type reports struct {
	mu      sync.Mutex
	waiting []func()
}

func (r *reports) add(report func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, report)
}

// takeIn runs them in order. The caller holds the planner's lock.
func (r *reports) takeIn() {
	r.mu.Lock()
	waiting := r.waiting
	r.waiting = nil
	r.mu.Unlock()
	for _, report := range waiting {
		report()
	}
}
