package host

import "sync"

// tasks is a group of goroutines that anything may add to at any time, even a timer.
type tasks struct {
	mu      sync.Mutex
	stopped bool
	group   sync.WaitGroup
}

// Go runs f in a new goroutine, unless Stop has been called.
func (t *tasks) Go(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.stopped {
		t.group.Go(f)
	}
}

// Stop waits for the goroutines that have been started, and lets no more start.
func (t *tasks) Stop() {
	t.mu.Lock()
	t.stopped = true
	t.mu.Unlock()
	t.group.Wait()
}
