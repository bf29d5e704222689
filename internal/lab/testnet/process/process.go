// Package process runs the child processes of a test network. On Linux none
// outlives its parent, however the parent ends.
package process

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Spec says how to start a process.
type Spec struct {
	Binary string
	Args   []string
	Env    []string // what it gets on top of its parent's environment
	Log    string   // the file that its standard error is appended to
	Pipe   *LogPipe // if set, its standard error gets there through this
	Nice   int      // how far below its parent it is scheduled
}

// Usage is what a process consumed.
type Usage struct {
	PeakRSSBytes uint64
	CPU          time.Duration
	// CPUWait is how long its threads were ready to run and had no core.
	CPUWait time.Duration
}

// Plus returns the higher peak and the sums of the times.
func (u Usage) Plus(other Usage) Usage {
	return Usage{max(u.PeakRSSBytes, other.PeakRSSBytes), u.CPU + other.CPU, u.CPUWait + other.CPUWait}
}

// Process is one start of a program.
type Process struct {
	cmd     *exec.Cmd
	log     string
	stdin   io.Closer
	ready   firstWrite
	done    chan struct{}
	err     error
	peakRSS atomic.Uint64
	cpuWait atomic.Int64
}

// Start starts a process in a group of its own, so that a terminal's Ctrl-C
// reaches only the parent, which then ends it.
func Start(spec Spec) (*Process, error) {
	log, err := openLog(spec.Log)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	p := &Process{cmd: exec.Command(spec.Binary, spec.Args...), log: spec.Log, done: make(chan struct{})}
	p.cmd.Env = append(os.Environ(), spec.Env...)
	p.ready.seen = make(chan struct{})
	p.cmd.Stdout, p.cmd.Stderr = &p.ready, log
	if spec.Pipe != nil {
		p.cmd.Stderr = spec.Pipe.writer
	}
	if p.stdin, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	started := make(chan error)
	go func() {
		// Linux ties the child's life and first priority to the thread that starts it.
		// The thread is never unlocked, so it ends after the child and runs nothing else.
		runtime.LockOSThread()
		err := start(p.cmd, spec.Nice)
		started <- err
		if err == nil {
			p.err = p.cmd.Wait()
			close(p.done)
		}
	}()
	if err := <-started; err != nil {
		return nil, err
	}
	return p, nil
}

func openLog(path string) (*os.File, error) {
	return os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
}

// firstWrite discards what is written to it, and notes that something was.
type firstWrite struct {
	once sync.Once
	seen chan struct{}
}

func (w *firstWrite) Write(b []byte) (int, error) {
	w.once.Do(func() { close(w.seen) })
	return len(b), nil
}

// Ready waits until the process writes to its standard output.
func (p *Process) Ready(ctx context.Context) error {
	select {
	case <-p.ready.seen:
		return nil
	case <-p.done:
		return errors.Join(errors.New("it ended before it was ready"), p.failure())
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Wait waits for the process to end. A failure quotes the end of its log.
func (p *Process) Wait(ctx context.Context) error {
	select {
	case <-p.done:
		return p.failure()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func (p *Process) failure() error {
	if p.err == nil {
		return nil
	}
	return fmt.Errorf("%w; the end of %s:\n%s", p.err, p.log, tail(p.log))
}

// tail returns a log's last lines, or nothing if it cannot be read.
func tail(path string) []byte {
	const size = 1500
	text, _ := os.ReadFile(path)
	if len(text) > size {
		_, text, _ = bytes.Cut(text[len(text)-size:], []byte("\n"))
	}
	return bytes.TrimSpace(text)
}

// CloseInput ends the process's standard input.
func (p *Process) CloseInput() { p.stdin.Close() }

// Kill ends the process as a crash would, and waits until it is gone.
func (p *Process) Kill() {
	p.noteUsage()
	// The only failure is that it has already ended.
	_ = p.cmd.Process.Kill()
	<-p.done
}

// Stop asks the process to end, and kills it if it has not when ctx ends.
func (p *Process) Stop(ctx context.Context) {
	p.noteUsage()
	if p.cmd.Process.Signal(syscall.SIGTERM) == nil && p.Resume() == nil {
		_ = p.Wait(ctx) // whatever the result, Kill makes sure
	}
	p.Kill()
}

// noteUsage reads the figures that are gone once the process is.
func (p *Process) noteUsage() {
	select {
	case <-p.done:
	default:
		p.peakRSS.Store(max(p.peakRSS.Load(), peakRSS(p.cmd.Process.Pid)))
		p.cpuWait.Store(max(p.cpuWait.Load(), int64(cpuWait(p.cmd.Process.Pid))))
	}
}

// Usage returns what the process consumed. It must have been killed or stopped.
func (p *Process) Usage() Usage {
	<-p.done
	state := p.cmd.ProcessState
	return Usage{
		PeakRSSBytes: p.peakRSS.Load(),
		CPU:          state.UserTime() + state.SystemTime(),
		CPUWait:      time.Duration(p.cpuWait.Load()),
	}
}
