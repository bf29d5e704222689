package payout

import (
	"bytes"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strconv"
	"time"

	"kestrelgrid.example/assay/internal/storage/disk"
	"kestrelgrid.example/assay/internal/support/proctree"
)

// All the processes of a call inherit two locks, so that no call overlaps one that was cut short. One is on the file callLock.
// The other is on the folder's parent, which is still the same once the folder has been replaced.
const callLock = "bank-lock"

// Bank is a market's own program, which docs/payouts.md describes.
type Bank struct {
	// Program is its path.
	Program string
	// Timeout bounds each call.
	Timeout time.Duration
	// Log takes all that it prints but its reports.
	Log io.Writer
}

// send hands payments to the bank. Only a report says what became of them.
func (b Bank) send(ctx context.Context, f folder, payments []*payment) error {
	lines := make([][]string, len(payments))
	for i, m := range payments {
		lines[i] = []string{m.ID, m.Account.String(), strconv.FormatUint(m.Amount, 10), m.Address}
	}
	return b.call(ctx, f, "send", lines, b.Log)
}

// report returns, by plainID, the bank's word on each payment that it has taken. It may have others too.
func (b Bank) report(ctx context.Context, f folder, payments []*payment) (map[string]*word, error) {
	lines := make([][]string, len(payments))
	for i, m := range payments {
		lines[i] = []string{m.ID}
	}
	var output bytes.Buffer
	if err := b.call(ctx, f, "report", lines, &output); err != nil {
		return nil, err
	}
	words, err := parseReport(&output)
	if err != nil {
		return nil, fmt.Errorf("%s report must print only lines of ID,STATE,AMOUNT: %w", b.Program, err)
	}
	return words, nil
}

// call runs the program on files. A pipe for its input would end in mid-line if the run were killed, and so cut an address short.
// One for its output would be held open by any helper that it leaves running.
func (b Bank) call(ctx context.Context, f folder, verb string, lines [][]string, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, b.Timeout)
	defer cancel()
	var files [3]*os.File
	for i := range files {
		file, err := disk.Nameless(string(f))
		if err != nil {
			return err
		}
		defer file.Close()
		files[i] = file
	}
	stdin, stdout, stderr := files[0], files[1], files[2]
	if err := csv.NewWriter(io.NewOffsetWriter(stdin, 0)).WriteAll(lines); err != nil {
		return err
	}
	program := exec.Command(b.Program, verb)
	program.Stdin, program.Stdout, program.Stderr = stdin, stdout, stderr
	err := runAlone(ctx, f, program)
	_ = copyAll(b.Log, stderr) // a log that is full or closed must not stop the pay
	if err := errors.Join(err, copyAll(output, stdout)); err != nil {
		return fmt.Errorf("%s %s: %w", b.Program, verb, err)
	}
	return nil
}

// copyAll copies what a file has now. A helper may go on writing to it.
func copyAll(to io.Writer, file *os.File) error {
	info, err := file.Stat()
	if err == nil {
		_, err = io.Copy(to, io.NewSectionReader(file, 0, info.Size()))
	}
	return err
}

// runAlone runs a program once nothing is left of an earlier call that was cut short.
func runAlone(ctx context.Context, f folder, program *exec.Cmd) error {
	outer, err := awaitEarlierCall(ctx, "the folder that holds "+string(f), func() (*os.File, error) { return disk.LockParent(ctx, string(f)) })
	if err != nil {
		return err
	}
	defer outer.Close()
	inner, err := awaitEarlierCall(ctx, f.path(callLock), func() (*os.File, error) { return disk.LockInside(ctx, string(f), callLock) })
	if err != nil {
		return err
	}
	defer inner.Close()
	program.ExtraFiles = []*os.File{outer, inner}
	tree, err := proctree.Start(program)
	if err != nil {
		return err
	}
	exited := make(chan error, 1)
	go func() { exited <- program.Wait() }()
	select {
	case <-ctx.Done():
		tree.Kill()
		return fmt.Errorf("it was stopped: %w", ctx.Err())
	case err = <-exited:
	}
	if !program.ProcessState.Exited() {
		tree.Kill()
		return err
	}
	// The program has ended by itself, so a helper that it has left running is no reason to wait.
	tree.Release()
	return errors.Join(err, disk.Unlock(inner), disk.Unlock(outer))
}

func awaitEarlierCall(ctx context.Context, what string, take func() (*os.File, error)) (*os.File, error) {
	for {
		lock, err := take()
		if !errors.Is(err, disk.ErrLocked) {
			return lock, err
		}
		if ctx.Err() != nil {
			return nil, fmt.Errorf("the bank's program of an earlier run still has %s open, or a process that it started has", what)
		}
	}
}
