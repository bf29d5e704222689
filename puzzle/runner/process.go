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
	"sync"
	"syscall"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// exitPatience is how long a stopped program's children may keep its standard error open.
const exitPatience = time.Second

// process is one copy of the program.
type process struct {
	cmd      *exec.Cmd
	requests io.Writer
	answers  *bufio.Reader
	stderr   tail
	// stop kills the program and waits for it. That also ends any read or write.
	stop func()
}

func startProcess(command []string) (*process, error) {
	p := &process{cmd: exec.Command(command[0], command[1:]...)}
	// With a process group of its own, a script can be killed along with what it has started.
	p.cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	p.cmd.Stderr, p.cmd.WaitDelay = &p.stderr, exitPatience
	requests, err := p.cmd.StdinPipe()
	if err != nil {
		return nil, err
	}
	answers, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	p.requests, p.answers = requests, bufio.NewReader(answers)
	p.stop = sync.OnceFunc(func() {
		_ = syscall.Kill(-p.cmd.Process.Pid, syscall.SIGKILL) // it may have ended already
		_ = p.cmd.Wait()                                      // ProcessState says how it ended
	})
	return p, p.cmd.Start()
}

// ask sends a request and reads its answer. If that fails, it stops the program.
func (p *process) ask(ctx context.Context, r request, outputs []byte) error {
	release := context.AfterFunc(ctx, p.stop)
	defer release()
	err := p.exchange(r, outputs)
	if err == nil {
		return nil
	}
	p.stop()
	if ctx.Err() != nil {
		err = fmt.Errorf("the runner did not answer (does it flush its output?): %w", context.Cause(ctx))
	} else if errors.Is(err, io.EOF) || errors.Is(err, syscall.EPIPE) {
		err = fmt.Errorf("the runner ended before it answered (%v)", p.cmd.ProcessState)
	}
	if said := bytes.TrimSpace(p.stderr); len(said) > 0 {
		return fmt.Errorf("%w, and last said %q", err, said)
	}
	return err
}

func (p *process) exchange(r request, outputs []byte) error {
	if _, err := fmt.Fprintln(p.requests, r); err != nil {
		return err
	}
	for i := range r.count {
		line, _, err := p.answers.ReadLine()
		if err != nil {
			return err
		}
		output, err := hex.AppendDecode(nil, line)
		if err != nil || len(output) != puzzle.OutputSize {
			return fmt.Errorf("the runner wrote %.80q in place of %d hex digits", line, 2*puzzle.OutputSize)
		}
		copy(outputs[i*puzzle.OutputSize:], output)
	}
	if p.answers.Buffered() > 0 {
		return fmt.Errorf("the runner wrote more than the %d lines that it was asked for", r.count)
	}
	return nil
}

// tail keeps the end of what is written to it.
type tail []byte

func (t *tail) Write(text []byte) (int, error) {
	const kept = 512
	all := append(*t, text...)
	*t = all[max(len(all)-kept, 0):]
	return len(text), nil
}
