//go:build unix

package runner_test

import (
	"bytes"
	"context"
	"errors"
	"log"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"kestrelgrid.example/assay/internal/support/testmode"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

const cost = 3

func chain(cost uint32) puzzle.Puzzle {
	p, _ := puzzle.New(puzzle.KindChain, cost)
	return p
}

// narrow forgets the high bits of a unit's number.
type narrow struct{ puzzle.Puzzle }

func (n narrow) Unit(job puzzle.Job, i uint64) puzzle.Output {
	return n.Puzzle.Unit(job, uint64(uint32(i)))
}

// hanging never finishes a unit of the job of all zeros.
type hanging struct{ puzzle.Puzzle }

func (h hanging) Unit(job puzzle.Job, i uint64) puzzle.Output {
	if job == (puzzle.Job{}) {
		time.Sleep(time.Hour)
	}
	return h.Puzzle.Unit(job, i)
}

// slow takes a second for each unit of the job of all zeros.
type slow struct{ puzzle.Puzzle }

func (s slow) Unit(job puzzle.Job, i uint64) puzzle.Output {
	if job == (puzzle.Job{}) {
		time.Sleep(time.Second)
	}
	return s.Puzzle.Unit(job, i)
}

// unkillable leaves the process group that is killed, and hangs on the job of all zeros for as long as a folder exists.
type unkillable struct {
	puzzle.Puzzle
	folder string
}

func (u unkillable) Unit(job puzzle.Job, i uint64) puzzle.Output {
	for job == (puzzle.Job{}) {
		if _, err := os.Stat(u.folder); err != nil {
			os.Exit(1)
		}
		time.Sleep(50 * time.Millisecond)
	}
	if group, err := syscall.Getpgid(os.Getppid()); err != nil || syscall.Setpgid(0, group) != nil {
		log.Fatal("it cannot leave its process group")
	}
	return u.Puzzle.Unit(job, i)
}

// TestMain lets the test's own program be a runner.
func TestMain(m *testing.M) {
	puzzles := map[string]func(uint32) puzzle.Puzzle{
		"right":      chain,
		"narrow":     func(cost uint32) puzzle.Puzzle { return narrow{chain(cost)} },
		"unkillable": func(cost uint32) puzzle.Puzzle { return unkillable{chain(cost), os.Args[1]} },
		"slow":       func(cost uint32) puzzle.Puzzle { return slow{chain(cost)} },
		"hanging":    func(cost uint32) puzzle.Puzzle { return hanging{chain(cost)} },
	}
	atCost, isRunner := puzzles[os.Args[len(os.Args)-1]]
	if !isRunner {
		m.Run()
		return
	}
	if err := runner.Serve(context.Background(), os.Stdin, os.Stdout, atCost); err != nil {
		log.Fatal(err)
	}
}

func start(ctx context.Context, command ...string) (*runner.Runner, error) {
	return runner.Start(ctx, runner.Config{Command: command, Copies: 2}, chain(cost), cost)
}

func TestARunnerGivesThePuzzlesOutputs(t *testing.T) {
	r, err := start(t.Context(), os.Args[0], "right")
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	// The largest answer is more than a pipe holds.
	for _, count := range []int{1, 0, 10_000} {
		job := puzzle.Job{0, byte(count)}
		got, want := make([]byte, count*puzzle.OutputSize), make([]byte, count*puzzle.OutputSize)
		err := errors.Join(r.Work(t.Context(), job, 77, got), puzzle.Work(t.Context(), chain(cost), job, 77, want))
		if err != nil || !bytes.Equal(got, want) {
			t.Errorf("%d units differ: %v", count, err)
		}
	}
}

func TestABadRunnerIsRefusedWithItsReason(t *testing.T) {
	for want, command := range map[string][]string{
		"start the runner":                     {"./no such program"},
		"wrong output":                         {os.Args[0], "narrow"},
		`(exit status 7), and last said "no G`: {"sh", "-c", "read request; echo no GPU >&2; exit 7"},
		`wrote "ready" in place of 32 hex`:     {"sh", "-c", "echo ready; cat"},
		`wrote "\x00\x00`:                      {"cat", "/dev/zero"},
		"more than the 8 lines":                {"yes", strings.Repeat("ab", puzzle.OutputSize)},
	} {
		_, err := start(t.Context(), command...)
		if err == nil || !strings.Contains(err.Error(), want) || errors.Is(err, runner.ErrWrong) != (want == "wrong output") {
			t.Errorf("%q: got %v, want %q", command, err, want)
		}
	}
}

func TestARunnerThatHangsEndsWithItsContext(t *testing.T) {
	// The runner is a script, whose child holds the pipes open too.
	r, err := start(t.Context(), "sh", "-c", `"$0" hanging; true`, os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	ctx, cancel := context.WithCancel(t.Context())
	time.AfterFunc(100*time.Millisecond, cancel)
	err = r.Work(ctx, puzzle.Job{}, 0, make([]byte, puzzle.OutputSize))
	if !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestTheLimitOnASampleIsForEachAndNotForAll(t *testing.T) {
	testmode.Full(t)
	t.Parallel()
	r, err := start(t.Context(), os.Args[0], "slow")
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	const count = puzzle.UnitLimit/time.Second + 1
	if _, err := r.Units(t.Context(), make([]puzzle.Unit, count), make([]puzzle.Output, count)); err != nil {
		t.Error(err)
	}
}

func TestTheCallerHearsOfEachPartOfALongAnswer(t *testing.T) {
	r, err := start(t.Context(), "sh", "-c", `"$0" right`, os.Args[0])
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	const units = 1000
	parts := 0
	err = r.WorkAloud(t.Context(), puzzle.Job{}, 0, make([]byte, units*puzzle.OutputSize), func() { parts++ })
	if err != nil || parts < 2 {
		t.Errorf("it heard %d parts (%v)", parts, err)
	}
}

func TestServeRefusesABadRequest(t *testing.T) {
	job := strings.Repeat("0a", len(puzzle.Job{}))
	for _, line := range []string{"\n", "0a 1 0 1", job + " 1 0", job + " 0 0 1", job + " 1 -1 1", job + " 1 0 9999999999", job + " 1 0 1 1"} {
		var answers bytes.Buffer
		err := runner.Serve(t.Context(), strings.NewReader(line), &answers, chain)
		if err == nil || answers.Len() > 0 {
			t.Errorf("%q got %q, %v", line, &answers, err)
		}
	}
}

func TestARunnerGivesScatteredUnitsThoughACallerHasLeft(t *testing.T) {
	r, err := start(t.Context(), os.Args[0], "right")
	if err != nil {
		t.Fatal(err)
	}
	defer r.Close()
	// These are more than a pipe holds, either way.
	const count = 5000
	units, got, want := make([]puzzle.Unit, count), make([]puzzle.Output, count), make([]puzzle.Output, count)
	for i := range units {
		units[i] = puzzle.Unit{Job: puzzle.Job{byte(i)}, Index: uint64(i * i)}
		want[i] = chain(cost).Unit(units[i].Job, units[i].Index)
	}
	for range 2 {
		brief, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		_, _ = r.Units(brief, units, got)
		cancel()
	}
	for range 2 {
		clear(got)
		if _, err := r.Units(t.Context(), units, got); err != nil || !slices.Equal(got, want) {
			t.Errorf("the outputs differ: %v", err)
		}
	}
}
