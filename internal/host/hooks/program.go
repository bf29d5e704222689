package hooks

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/proctree"
)

// shownOutput is how many of a failed program's last bytes go into its error.
const shownOutput = 512

// diskPatience is how long a guard waits for a disk. The hooks run without one.
const diskPatience = time.Second

// Program returns the hook that runs a program with its arguments. If it is cut short, so is all that it has started.
func Program(command []string) Hook { return program(command, newOutput) }

func program(command []string, newOutput func() *os.File) Hook {
	return func(ctx context.Context) error {
		cmd := exec.Command(command[0], command[1:]...)
		// With a pipe, a job that the hook starts would hold the hook up, and die of the pipe's end.
		output := promptly(newOutput)
		if output != nil {
			defer func() { go output.Close() }()
			cmd.Stderr = output
		}
		tree, err := proctree.Start(cmd)
		if err != nil {
			return err
		}
		exited := make(chan error, 1)
		go func() { exited <- cmd.Wait() }()
		select {
		case err := <-exited:
			tree.Release()
			return cmp.Or(promptly(func() error { return withLastWords(err, output) }), err)
		case <-ctx.Done():
			// One that is stuck in the kernel outlives this, so it is not waited for.
			tree.Kill()
			return errors.New("it did not end in time, and was killed")
		}
	}
}

// newOutput returns a file with no name, or nil. It is not in memory, since a job that the hook starts may write to it for ever.
func newOutput() *os.File {
	file, _ := disk.Nameless("")
	return file
}

// promptly returns what a use of the disk gives, or nothing if that hangs.
func promptly[T any](use func() T) (result T) {
	done := make(chan T, 1)
	go func() { done <- use() }()
	select {
	case result = <-done:
	case <-time.After(diskPatience):
	}
	return result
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
