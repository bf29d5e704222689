package hooks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
)

// shownOutput is how many of a failed program's last bytes go into its error.
const shownOutput = 512

// Program returns the hook that runs a program with its arguments. If it is cut short, so is all that the program has started.
func Program(command []string) Hook {
	return func(ctx context.Context) error {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
		// With a pipe, a job that the hook starts would hold the hook up, and die of the pipe's end.
		output, err := os.CreateTemp("", "assay-hook-")
		if err == nil {
			_ = os.Remove(output.Name()) // it stays open
			defer output.Close()
			cmd.Stderr = output
		}
		if err := cmd.Start(); err != nil {
			return err
		}
		exited := make(chan error, 1)
		go func() { exited <- cmd.Wait() }()
		select {
		case err := <-exited:
			return withLastWords(err, output)
		case <-ctx.Done():
			// One that is stuck in the kernel outlives this, so it is not waited for.
			_ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL)
			return errors.New("it did not end in time, and was killed")
		}
	}
}

func withLastWords(failure error, output *os.File) error {
	info, err := output.Stat()
	if failure == nil || err != nil || info.Size() == 0 {
		return failure
	}
	said := make([]byte, min(info.Size(), shownOutput))
	size, _ := output.ReadAt(said, info.Size()-int64(len(said)))
	return fmt.Errorf("%w, and it last said %q", failure, bytes.TrimSpace(said[:size]))
}
