package history

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// Writer appends one process's events to a new file. It keeps no buffer, so an
// event that Write has returned from survives SIGKILL. It is safe for
// concurrent use.
type Writer struct {
	// BytesSent and BytesReceived go into the last event.
	BytesSent, BytesReceived atomic.Uint64

	began   time.Time
	ballots atomic.Uint64

	mu     sync.Mutex
	file   *os.File
	frames []byte
	err    error
}

// Create starts a history file in dir, under a name that no other process or
// machine will choose.
func Create(dir string, start *Start) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, fmt.Errorf("make the history folder: %w", err)
	}
	began := time.Now()
	file, err := os.CreateTemp(dir, fmt.Sprintf("%s-%d-*%s", start.GetProcess(), began.UnixMilli(), suffix))
	if err != nil {
		return nil, fmt.Errorf("start a history file: %w", err)
	}
	w := &Writer{began: began, file: file}
	_, w.err = file.WriteString(magic)
	w.Write(&Event{AtUs: w.Now(), Kind: &Event_Start{start}})
	return w, nil
}

// Now returns the time for an event. It ignores steps of the machine's clock.
func (w *Writer) Now() int64 {
	return w.began.UnixMicro() + time.Since(w.began).Microseconds()
}

// NextBallot returns an unused ID for a [Sent] and its [Answer].
func (w *Writer) NextBallot() uint64 { return w.ballots.Add(1) }

// Write appends events. After a failure it writes nothing more, and Close
// returns the error.
func (w *Writer) Write(events ...*Event) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.frames = w.frames[:0]
	for _, e := range events {
		if w.err == nil {
			w.frames, w.err = appendFrame(w.frames, e)
		}
	}
	if w.err == nil {
		_, w.err = w.file.Write(w.frames)
	}
}

// Finish writes e as a call that began at e.AtUs and has just returned err.
func (w *Writer) Finish(e *Event, err error) {
	e.TookUs, e.Refusal = w.Now()-e.AtUs, refusalOf(err)
	w.Write(e)
}

// Err returns the failure after which nothing more was written, if there was one.
func (w *Writer) Err() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.err
}

// Close ends the file with the process's use of memory, CPU and the network.
func (w *Writer) Close() error {
	end := usage()
	end.BytesSent, end.BytesReceived = w.BytesSent.Load(), w.BytesReceived.Load()
	w.Write(&Event{AtUs: w.Now(), Kind: &Event_End{end}})
	w.mu.Lock()
	defer w.mu.Unlock()
	if err := errors.Join(w.err, w.file.Close()); err != nil {
		return fmt.Errorf("the history is incomplete: %w", err)
	}
	return nil
}
