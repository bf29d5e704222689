package peer

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// messageOverhead counts against a queue, so that empty messages are bounded too.
	messageOverhead = 64
	// A message that has waited for longestWait is dropped. Its sender has given it up by then, or sends it again.
	longestWait = 15 * time.Second
)

type queued struct {
	message []byte
	since   time.Time
}

// queue holds a lane's messages until they are written.
type queue struct {
	kind  laneKind
	ready chan struct{}
	// busy is as in Transport.Busy, and limit as in flow. unwritten is what is left of the write under way.
	busy             atomic.Bool
	limit, unwritten atomic.Int64

	mu       sync.Mutex
	messages []queued
	bytes    int
	down     bool // the last attempt to connect failed
}

func newQueue(kind laneKind) *queue {
	return &queue{kind: kind, ready: make(chan struct{}, 1)}
}

// push takes any allowed message while the queue is under its limit, so that a
// snapshot larger than the limit still passes.
func (q *queue) push(message []byte) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.down || q.bytes >= q.kind.queuedBytes || len(message) > q.kind.maxMessage {
		return false
	}
	q.messages = append(q.messages, queued{message, time.Now()})
	q.bytes += len(message) + messageOverhead
	select {
	case q.ready <- struct{}{}:
	default:
	}
	return true
}

func (q *queue) pop() (message []byte, ok bool) {
	q.mu.Lock()
	defer q.mu.Unlock()
	for len(q.messages) > 0 {
		first := q.messages[0]
		q.messages[0] = queued{}
		q.messages = q.messages[1:]
		q.bytes -= len(first.message) + messageOverhead
		if time.Since(first.since) < longestWait {
			return first.message, true
		}
	}
	return nil, false
}

func (q *queue) size() (bytes int) {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.bytes
}

// setDown reports whether it changed anything. A lane that is down keeps no
// messages: they would be stale by the time it is up.
func (q *queue) setDown(down bool) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	if down {
		q.messages, q.bytes = nil, 0
	}
	changed := q.down != down
	q.down = down
	return changed
}
