package spool

import (
	"bytes"
	"fmt"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"time"
)

// reader is a destination that takes nothing until reading is closed, and fails while it is gone.
type reader struct {
	reading chan struct{}
	gone    bool
	got     bytes.Buffer
}

func (r *reader) Write(p []byte) (int, error) {
	<-r.reading
	if r.gone {
		return 0, syscall.EPIPE
	}
	return r.got.Write(p)
}

func newPair() (r *reader, w *Writer) {
	r = &reader{reading: make(chan struct{})}
	w = New(r, func(lines uint64) { fmt.Fprintln(w, "dropped", lines) })
	return r, w
}

func TestAStoppedReaderCostsOnlyTheLinesThatDoNotFit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, surplus = 64, 100
		r, w := newPair()
		droppedBefore := Dropped()
		var want strings.Builder
		for i := range Capacity/lineBytes + surplus {
			line := fmt.Sprintf("%0*d\n", lineBytes-1, i)
			fmt.Fprint(w, line)
			if i < Capacity/lineBytes {
				want.WriteString(line)
			}
		}
		w.Flush(time.Second)
		if got := Dropped() - droppedBefore; got != surplus {
			t.Errorf("it counted %d dropped lines, want %d", got, surplus)
		}

		close(r.reading)
		w.Flush(time.Second)
		fmt.Fprintln(&want, "dropped", surplus)
		if got := r.got.String(); got != want.String() {
			t.Errorf("the reader got %d bytes that end in %q, want %d", len(got), got[len(got)-lineBytes:], want.Len())
		}
	})
}

func TestFailedWritesAreReportedOnceAReaderIsBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, w := newPair()
		close(r.reading)
		r.gone = true
		fmt.Fprintln(w, "one")
		fmt.Fprintln(w, "two\nthree")
		w.Flush(time.Second)
		r.gone = false
		fmt.Fprintln(w, "four")
		w.Flush(time.Second)
		if got, want := r.got.String(), "four\ndropped 3\n"; got != want {
			t.Errorf("the reader got %q, want %q", got, want)
		}
	})
}
