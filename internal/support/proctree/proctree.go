// Package proctree starts a program so that it can be killed with all that it has started.
// A signal to this process, or to its terminal, does not reach the program.
package proctree

import "os/exec"

// Start starts a command. The caller must call Kill or Release, once.
func Start(cmd *exec.Cmd) (Tree, error) {
	cmd.SysProcAttr = apart()
	return start(cmd)
}

// StartApart starts a command that will never be killed, and may outlive this process.
func StartApart(cmd *exec.Cmd) error {
	cmd.SysProcAttr = apart()
	return cmd.Start()
}
