//go:build unix

package process

import "syscall"

// Pause freezes the process.
func (p *Process) Pause() error {
	err := p.cmd.Process.Signal(syscall.SIGSTOP)
	if err == nil {
		awaitStop(p.cmd.Process.Pid)
	}
	return err
}

// Resume undoes Pause.
func (p *Process) Resume() error { return p.cmd.Process.Signal(syscall.SIGCONT) }
