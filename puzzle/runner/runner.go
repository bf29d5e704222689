// Package runner computes units with an external program, such as native code
// or a GPU's, that gives the same outputs as a network's puzzle in less time.
//
// The program reads requests from its standard input, one a line:
//
//	JOB COST FIRST COUNT
//
// JOB is 64 hex digits, and the rest are decimal. It answers with COUNT lines of
// 32 hex digits: the outputs of units FIRST, FIRST+1 and so on. It then flushes
// its output and waits for the next request, and it exits when its input ends.
//
// No bond ever rests on a runner's word. Package trust says when it may run other samples.
package runner

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/puzzle"
)

const (
	// MaxCount is the most units in one request.
	MaxCount = 1 << 20
	// StartLimit is how long a program has to start and answer its tests.
	StartLimit = time.Minute
)

// ErrWrong means that a runner's output is not the puzzle's.
var ErrWrong = errors.New("the runner gave a wrong output")

// Config says how to start a runner.
type Config struct {
	// Command is the program and its arguments.
	Command []string
	// Copies is how many processes to start. Each has one request at a time.
	Copies int
}

// Runner is the running copies of a program. It is safe for concurrent use.
type Runner struct {
	cost   uint32
	copies []*process
	idle   chan *process
}

// Start starts a program's copies, and tests each against a puzzle of the given cost.
// The caller closes the runner.
func Start(ctx context.Context, config Config, right puzzle.Puzzle, cost uint32) (*Runner, error) {
	if len(config.Command) == 0 || config.Copies < 1 {
		return nil, errors.New("a runner needs a program and at least one copy of it")
	}
	tests, err := newTests(ctx, right, cost, config.Copies)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, StartLimit, fmt.Errorf("it took over %v", StartLimit))
	defer cancel()
	command, err := locate(ctx, config.Command)
	if err != nil {
		return nil, fmt.Errorf("start the runner: %w", err)
	}
	r := &Runner{cost: cost, idle: make(chan *process, config.Copies)}
	for range config.Copies {
		p, err := startProcess(command)
		if err != nil {
			r.Close()
			return nil, fmt.Errorf("start the runner: %w", err)
		}
		r.copies = append(r.copies, p)
		r.idle <- p
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, p := range r.copies {
		group.Go(func() error { return p.pass(ctx, tests) })
	}
	if err := group.Wait(); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Work fills outputs as [puzzle.Work] does, with at most [MaxCount] units. Only ctx
// bounds the wait. After an error the outputs are void, and the runner is of no more use.
func (r *Runner) Work(ctx context.Context, job puzzle.Job, first uint64, outputs []byte) error {
	return r.WorkAloud(ctx, job, first, outputs, nil)
}

// WorkAloud is [Runner.Work] that calls heard, on the caller's goroutine, whenever a part of the answer comes.
func (r *Runner) WorkAloud(ctx context.Context, job puzzle.Job, first uint64, outputs []byte, heard func()) error {
	if len(outputs) < puzzle.OutputSize {
		return nil
	}
	select {
	case p := <-r.idle:
		p.heard = heard
		defer func() {
			p.heard = nil
			r.idle <- p
		}()
		return p.ask(ctx, outputs, request{job, r.cost, first, uint64(len(outputs) / puzzle.OutputSize)})
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Close ends the program's copies, and whatever they have started. It leaves behind any that cannot be killed.
func (r *Runner) Close() {
	for _, p := range r.copies {
		p.kill()
	}
	for _, p := range r.copies {
		<-p.gone
	}
}

// test is a request and its right answer.
type test struct {
	request
	want []byte
}

// newTests makes tests of new jobs, at the first units and at units whose numbers need over 32 bits. It uses so many cores.
func newTests(ctx context.Context, right puzzle.Puzzle, cost uint32, cores int) ([]test, error) {
	const count = 8
	var tests []test
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(cores)
	for _, first := range []uint64{0, puzzle.MaxScore - count} {
		t := test{request{cost: cost, first: first, count: count}, make([]byte, count*puzzle.OutputSize)}
		rand.Read(t.job[:])
		for i := range t.count {
			group.Go(func() error {
				return puzzle.Work(ctx, right, t.job, first+i, t.want[i*puzzle.OutputSize:][:puzzle.OutputSize])
			})
		}
		tests = append(tests, t)
	}
	return tests, group.Wait()
}

func (p *process) pass(ctx context.Context, tests []test) error {
	for _, t := range tests {
		got := make([]byte, len(t.want))
		if err := p.ask(ctx, got, t.request); err != nil {
			return err
		}
		for i := range t.count {
			at := i * puzzle.OutputSize
			if got, want := puzzle.Output(got[at:]), puzzle.Output(t.want[at:]); got != want {
				return fmt.Errorf("%w: asked %q, it gave %x for unit %d, and the puzzle gives %x", ErrWrong, t.request, got, t.first+i, want)
			}
		}
	}
	return nil
}
