package peer

import "sync"

// messageOverhead counts against a queue, so that empty messages are bounded too.
const messageOverhead = 64

// queue holds a lane's messages until they are written.
type queue struct {
	kind  laneKind
	ready chan struct{}

	mu       sync.Mutex
	messages [][]byte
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
	q.messages = append(q.messages, message)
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
	if len(q.messages) == 0 {
		return nil, false
	}
	message, q.messages[0] = q.messages[0], nil
	q.messages = q.messages[1:]
	q.bytes -= len(message) + messageOverhead
	return message, true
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
