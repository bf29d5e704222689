package runner

import (
	"bufio"
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"time"

	"kestrelgrid.example/assay/internal/support/proctree"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// exitPatience is how long a killed program's children may keep its standard error open.
	exitPatience = time.Second
	shell        = "/bin/sh"
	// mostRequests is how many requests are written before any answer is read. Their answers fit in the smallest pipe.
	mostRequests = 64
)

// process is one copy of the program.
type process struct {
	cmd      *exec.Cmd
	requests io.Writer
	answers  *bufio.Reader
	// heard, if set, is called whenever the program has written some of the answer under way.
	heard  func()
	stderr tail
	// kill ends any read or write at once, and the program if it can: one that is stuck in the kernel outlives that.
	kill func()
	// gone is closed once a killed program has exited, or has been waited for long enough. exit says how it ended.
	gone chan struct{}
	exit string
}

// locate returns the command that starts a program. It does not wait past ctx for a disk that hangs.
func locate(ctx context.Context, command []string) ([]string, error) {
	var located []string
	found := make(chan error, 1)
	go func() {
		path, err := exec.LookPath(command[0])
		located = append([]string{path}, command[1:]...)
		// Go stands still, all of it, until a program that it starts has been read. The shell does the waiting in its place.
		// On Windows any user can put a program at the shell's path.
		if _, noShell := exec.LookPath(shell); noShell == nil && runtime.GOOS != "windows" {
			located = append([]string{shell, "-c", `exec "$0" "$@"`}, located...)
		}
		found <- err
	}()
	select {
	case err := <-found:
		return located, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

func startProcess(command []string) (*process, error) {
	p := &process{cmd: exec.Command(command[0], command[1:]...), gone: make(chan struct{})}
	p.cmd.Stderr, p.cmd.WaitDelay = &p.stderr, exitPatience
	requests, err := p.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.requests, p.answers = requests, bufio.NewReader(hearing{answers, p})
	tree, err := proctree.Start(p.cmd)
	if err != nil {
		return nil, err
	}
	p.kill = sync.OnceFunc(func() {
		tree.Kill()
		_, _ = requests.Close(), answers.Close()
		go p.reap()
	})
	return p, nil
}

// hearing is a program's output, which tells of each read that brings something.
type hearing struct {
	output io.Reader
	of     *process
}

func (h hearing) Read(into []byte) (int, error) {
	size, err := h.output.Read(into)
	if size > 0 && h.of.heard != nil {
		h.of.heard()
	}
	return size, err
}

func (p *process) reap() {
	defer close(p.gone)
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		_ = p.cmd.Wait() // ProcessState says how it ended
	}()
	select {
	case <-exited:
		p.exit = p.cmd.ProcessState.String()
	case <-time.After(2 * exitPatience):
		p.exit = "it could not be killed"
	}
}

// ask sends requests and reads their answers. If that fails, it stops the program.
func (p *process) ask(ctx context.Context, outputs []byte, requests ...request) error {
	release := context.AfterFunc(ctx, p.kill)
	defer release()
	err := p.exchange(requests, outputs)
	if err == nil {
		return nil
	}
	p.kill()
	<-p.gone
	if ctx.Err() != nil {
		err = fmt.Errorf("the runner did not answer (does it flush its output?): %w", context.Cause(ctx))
	} else if errors.Is(err, io.EOF) {
		err = fmt.Errorf("the runner ended before it answered (%s)", p.exit)
	}
	if said := p.stderr.text(); said != "" {
		return fmt.Errorf("%w, and last said %q", err, said)
	}
	return err
}

// exchange writes requests and reads their answers.
func (p *process) exchange(requests []request, outputs []byte) error {
	for some := range slices.Chunk(requests, mostRequests) {
		var lines []byte
		var count uint64
		for _, r := range some {
			lines = fmt.Appendln(lines, r)
			count += r.count
		}
		if _, err := p.requests.Write(lines); err != nil {
			return io.EOF // each system has its own error for a pipe that has no reader
		}
		if err := p.read(count, outputs); err != nil {
			return err
		}
		outputs = outputs[count*puzzle.OutputSize:]
	}
	return nil
}

func (p *process) read(count uint64, outputs []byte) error {
	var decoded puzzle.Output
	for i := range count {
		line, _, err := p.answers.ReadLine()
		if err != nil {
			return err
		}
		output, err := hex.AppendDecode(decoded[:0], line)
		if err != nil || len(output) != puzzle.OutputSize {
			return fmt.Errorf("the runner wrote %.80q in place of %d hex digits", line, 2*puzzle.OutputSize)
		}
		copy(outputs[i*puzzle.OutputSize:], output)
	}
	if p.answers.Buffered() > 0 {
		return fmt.Errorf("the runner wrote more than the %d lines that it was asked for", count)
	}
	return nil
}

// tail keeps the end of what is written to it.
type tail struct {
	mu   sync.Mutex
	kept []byte
}

func (t *tail) Write(text []byte) (int, error) {
	const most = 512
	t.mu.Lock()
	defer t.mu.Unlock()
	t.kept = append(t.kept, text...)
	t.kept = t.kept[max(len(t.kept)-most, 0):]
	return len(text), nil
}

func (t *tail) text() string {
	t.mu.Lock()
	defer t.mu.Unlock()
	return string(bytes.TrimSpace(t.kept))
}
