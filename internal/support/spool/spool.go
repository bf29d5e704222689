// Package spool lets a process write its log without ever waiting for the reader.
package spool

import (
	"bytes"
	"io"
	"sync"
	"sync/atomic"
	"time"
)

// Capacity is how many bytes a Writer holds for a reader that has stopped.
const Capacity = 1 << 20

var dropped atomic.Uint64

// Dropped returns how many lines all the Writers of this process have dropped.
func Dropped() uint64 { return dropped.Load() }

// Writer passes each write on, whole and in order, from a goroutine of its own.
// It drops a write that does not fit in Capacity, or that its destination fails.
type Writer struct {
	to     io.Writer
	report func(lines uint64)

	mu sync.Mutex
	// queue is the writes that are not passed on yet, and size is their length in bytes.
	queue [][]byte
	size  int
	// unreported counts the lines dropped since the last report.
	unreported uint64
	// drained is closed when the queue next runs empty, and is nil while it is empty.
	drained chan struct{}
}

// New returns a Writer. It calls report with the number of lines dropped once
// the destination takes writes again. Report may write to the Writer.
func New(to io.Writer, report func(lines uint64)) *Writer {
	return &Writer{to: to, report: report}
}

// Write never waits, and never fails.
func (w *Writer) Write(p []byte) (int, error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.size+len(p) > Capacity {
		w.drop(p)
		return len(p), nil
	}
	w.queue = append(w.queue, bytes.Clone(p))
	w.size += len(p)
	if w.drained == nil {
		w.drained = make(chan struct{})
		go w.drain()
	}
	return len(p), nil
}

// Flush waits until all that was written is passed on, for at most the time given.
func (w *Writer) Flush(limit time.Duration) {
	w.mu.Lock()
	drained := w.drained
	w.mu.Unlock()
	if drained == nil {
		return
	}
	select {
	case <-drained:
	case <-time.After(limit):
	}
}

func (w *Writer) drop(p []byte) {
	lines := uint64(max(bytes.Count(p, []byte("\n")), 1))
	w.unreported += lines
	dropped.Add(lines)
}

func (w *Writer) drain() {
	for p, ok := w.next(); ok; p, ok = w.next() {
		_, err := w.to.Write(p)
		if lines := w.finish(p, err); lines > 0 {
			w.report(lines)
		}
	}
}

// next takes the oldest write from the queue. If there is none, the drain is over.
func (w *Writer) next() (p []byte, ok bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.queue) == 0 {
		close(w.drained)
		w.queue, w.drained = nil, nil
		return nil, false
	}
	p = w.queue[0]
	w.queue = w.queue[1:]
	return p, true
}

// finish accounts for one write, and returns how many dropped lines to report now.
// A report waits until the destination works and the queue has room for it.
func (w *Writer) finish(p []byte, failure error) (lines uint64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.size -= len(p)
	if failure != nil {
		w.drop(p)
		return 0
	}
	if w.size > Capacity/2 {
		return 0
	}
	lines, w.unreported = w.unreported, 0
	return lines
}
