package process

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func eventually(t *testing.T, what string, met func() bool) {
	t.Helper()
	for giveUp := time.Now().Add(time.Minute); !met(); time.Sleep(time.Millisecond) {
		if time.Now().After(giveUp) {
			t.Fatal("gave up waiting until", what)
		}
	}
}

func newPipe(t *testing.T) (pipe *LogPipe, log string) {
	log = filepath.Join(t.TempDir(), "log")
	pipe, err := NewLogPipe(log)
	check(t, err)
	t.Cleanup(func() { check(t, pipe.Close()) })
	return pipe, log
}

func TestABlockedLogIsFullAndLosesNothing(t *testing.T) {
	pipe, log := newPipe(t)
	check(t, errors.Join(pipe.Block(), pipe.Block(), pipe.Unblock()))
	eventually(t, "the pipe is full", func() bool {
		writable, err := unix.Poll([]unix.PollFd{{Fd: int32(pipe.writer.Fd()), Events: unix.POLLOUT}}, 0)
		return writable == 0 && err == nil
	})
	go func() { _, _ = pipe.writer.WriteString("held") }() // the log shows whether it got through
	check(t, pipe.Unblock())
	eventually(t, "the log has the line and no filler", func() bool {
		text, _ := os.ReadFile(log)
		return string(text) == "held"
	})
}

func TestALogWithoutAReaderIsBrokenUntilItReturns(t *testing.T) {
	pipe, log := newPipe(t)
	check(t, errors.Join(pipe.Block(), pipe.Detach(), pipe.Detach(), pipe.Reattach(), pipe.Unblock()))
	// A child that another test is starting may hold the reader open for a moment.
	eventually(t, "a write fails", func() bool {
		_, err := pipe.writer.WriteString(filler)
		return errors.Is(err, syscall.EPIPE)
	})
	check(t, pipe.Reattach())
	spec := child(t, "fail")
	spec.Pipe = pipe
	p, err := Start(spec)
	check(t, err)
	defer p.Kill()
	eventually(t, "the log has the child's line", func() bool { return string(tail(log)) == "out of cheese" })
}
