package admit

import (
	"sync/atomic"
	"time"
)

// ClientWait tells how long a call or a connection has waited for its client.
type ClientWait struct {
	// since is when the wait began, in Unix nanoseconds, or 0.
	since atomic.Int64
}

// AwaitClient notes a wait, from now, for the client to send or to read.
func (w *ClientWait) AwaitClient() { w.since.Store(time.Now().UnixNano()) }

// Resume notes that the wait is over.
func (w *ClientWait) Resume() { w.since.Store(0) }

// Stalled reports whether the wait has lasted for over StallTime.
func (w *ClientWait) Stalled() bool {
	since := w.since.Load()
	return since != 0 && since < time.Now().Add(-StallTime).UnixNano()
}
