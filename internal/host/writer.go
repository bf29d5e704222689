package host

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
)

const (
	// A write that takes longer than slowWrite is reported. A failing one is reported at most this often.
	slowWrite = 30 * time.Second
	// Bounds on the pause before a failed write is tried again.
	firstWritePause, longestWritePause = time.Second, 10 * time.Second
)

// writer does one kind of disk write in the background, so that a disk that
// fails or hangs holds up nothing else. Only the newest write matters: it
// replaces any that has not begun.
type writer struct {
	pool *Pool
	log  *slog.Logger
	// warning and advice are logged when a write fails or hangs.
	warning, advice string

	mu   sync.Mutex
	next *write
	// done is closed when no write is left. It is nil if there is none now.
	done chan struct{}
	// warnedAt is used only by the goroutine that writes.
	warnedAt time.Time
}

// write is tried once in any case, and again after a failure for as long as ctx lasts.
type write struct {
	ctx context.Context
	try func() error
}

// submit returns at once.
func (w *writer) submit(ctx context.Context, try func() error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.next = &write{ctx: ctx, try: try}
	if w.done == nil {
		w.done = make(chan struct{})
		go w.run()
	}
}

func (w *writer) run() {
	pauses := retry.Doubling(firstWritePause, longestWritePause)
	for current := w.take(nil); current != nil; current = w.take(current) {
		err := w.attempt(current)
		if err == nil {
			current = nil
			pauses.Reset()
			continue
		}
		ended := retry.Wait(current.ctx, pauses.NextBackOff(), nil)
		if ended != nil {
			current = nil
		}
	}
}

// take returns the newest write, or else the one that failed. With neither, the writer is done.
func (w *writer) take(failed *write) *write {
	w.mu.Lock()
	defer w.mu.Unlock()
	next := w.next
	w.next = nil
	if next == nil {
		next = failed
	}
	if next == nil {
		close(w.done)
		w.done = nil
	}
	return next
}

func (w *writer) attempt(current *write) error {
	hung := time.AfterFunc(slowWrite, func() { w.warn("the disk has not answered for " + slowWrite.String()) })
	defer hung.Stop()
	err := w.pool.write(current.try)
	if err != nil && time.Since(w.warnedAt) > slowWrite {
		w.warnedAt = time.Now()
		w.warn(err.Error())
	}
	return err
}

func (w *writer) warn(why string) { w.log.Warn(w.warning, "why", why, "advice", w.advice) }

// flush returns once no write is left, or ctx ends.
func (w *writer) flush(ctx context.Context) {
	w.mu.Lock()
	done := w.done
	w.mu.Unlock()
	if done == nil {
		return
	}
	select {
	case <-done:
	case <-ctx.Done():
		w.warn("the host is stopping, and the disk has not answered")
	}
}
