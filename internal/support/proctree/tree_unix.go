//go:build unix

package proctree

import (
	"os/exec"
	"syscall"
)

// Tree is a process group.
type Tree struct{ leader int }

func apart() *syscall.SysProcAttr { return &syscall.SysProcAttr{Setpgid: true} }

func start(cmd *exec.Cmd) (Tree, error) {
	if err := cmd.Start(); err != nil {
		return Tree{}, err
	}
	return Tree{cmd.Process.Pid}, nil
}

// Kill ends the processes that are left, and does not wait for them.
func (t Tree) Kill() { _ = syscall.Kill(-t.leader, syscall.SIGKILL) }

// Release lets them run on.
func (Tree) Release() {}
