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
	"strings"
	"time"

	"kestrelgrid.example/assay/internal/support/retry"
)

const (
	// inputFile is the bank program's standard input. A pipe would end in mid-line if the run were killed, and so cut an address short.
	inputFile = "bank-input"
	// outputWait is how long a program's children may keep its output open once it has ended.
	outputWait = 5 * time.Second
	lockRetry  = 50 * time.Millisecond
)

// Bank is a market's own program, which docs/payouts.md describes.
type Bank struct {
	// Program is its path.
	Program string
	// Timeout bounds each call.
	Timeout time.Duration
	// Log takes all that it prints but its reports.
	Log io.Writer
}

// word is what the bank says of one payment.
type word struct {
	// state is pending, sent or bounced.
	state  state
	amount uint64
	// sendings is how many lines say that it was sent.
	sendings int
	// cameBack is set if any line says that it was returned.
	cameBack bool
}

var reportedStates = map[string]state{"pending": pending, "sent": sent, "returned": bounced}

// send hands payments to the bank. Only a report says what became of them.
func (b Bank) send(ctx context.Context, f folder, payments []*payment) error {
	lines := make([][]string, len(payments))
	for i, m := range payments {
		lines[i] = []string{m.ID, m.Account.String(), strconv.FormatUint(m.Amount, 10), m.Address}
	}
	return b.call(ctx, f, "send", lines, b.Log)
}

// report returns, by ID, the bank's word on each payment that it has taken. It may have others too.
func (b Bank) report(ctx context.Context, f folder, payments []*payment) (map[string]word, error) {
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

// parseReport lets an ID's last line say how it stands.
func parseReport(text io.Reader) (map[string]word, error) {
	words, lines := map[string]word{}, csv.NewReader(text)
	lines.FieldsPerRecord, lines.ReuseRecord = 3, true
	for {
		cells, err := lines.Read()
		if errors.Is(err, io.EOF) {
			return words, nil
		}
		if err != nil {
			return nil, err
		}
		id, state := strings.TrimPrefix(cells[0], "\ufeff"), reportedStates[cells[1]]
		amount, err := strconv.ParseUint(cells[2], 10, 64)
		if state == "" || err != nil {
			return nil, fmt.Errorf("%.200q lacks a state of pending, sent or returned, or a whole amount", strings.Join(cells, ","))
		}
		w := word{state, amount, words[id].sendings, words[id].cameBack || state == bounced}
		if state == sent {
			w.sendings++
		}
		words[id] = w
	}
}

func (b Bank) call(ctx context.Context, f folder, verb string, lines [][]string, output io.Writer) error {
	ctx, cancel := context.WithTimeout(ctx, b.Timeout)
	defer cancel()
	input, err := openInput(ctx, f.path(inputFile), lines)
	if err != nil {
		return err
	}
	defer input.Close()
	program := exec.CommandContext(ctx, b.Program, verb)
	program.Stdin, program.Stdout, program.Stderr, program.WaitDelay = input, output, b.Log, outputWait
	err = program.Run()
	if ctx.Err() != nil {
		return fmt.Errorf("%s %s was stopped: %w", b.Program, verb, ctx.Err())
	}
	// The program has ended by itself, so a server that it has left running is no reason to wait.
	if err := errors.Join(err, release(input)); err != nil {
		return fmt.Errorf("%s %s: %w", b.Program, verb, err)
	}
	return nil
}

// openInput writes the program's input, and locks it. The program inherits the lock, so that no call overlaps one whose run was killed.
func openInput(ctx context.Context, path string, lines [][]string) (*os.File, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, fileMode)
	if err != nil {
		return nil, err
	}
	if err := fill(ctx, file, lines); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

func fill(ctx context.Context, file *os.File, lines [][]string) error {
	for err := hold(file); err != nil; err = hold(file) {
		if retry.Wait(ctx, lockRetry, nil) != nil {
			return fmt.Errorf("the bank's program of an earlier run still has %s open: %w", file.Name(), err)
		}
	}
	if err := file.Truncate(0); err != nil {
		return err
	}
	if err := csv.NewWriter(file).WriteAll(lines); err != nil {
		return err
	}
	_, err := file.Seek(0, io.SeekStart)
	return err
}
