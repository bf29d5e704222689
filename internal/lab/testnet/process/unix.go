//go:build unix

package process

import "golang.org/x/sys/unix"

// Pause freezes the process.
func (p *Process) Pause() error {
	err := p.cmd.Process.Signal(unix.SIGSTOP)
	if err == nil {
		awaitStop(p.cmd.Process.Pid)
	}
	return err
}

// Resume undoes Pause.
func (p *Process) Resume() error { return p.cmd.Process.Signal(unix.SIGCONT) }

func makePipe(path string) error { return unix.Mkfifo(path, 0o600) }
