package host

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/runner"
)

// runnerPatience is how long a runner has for one request. A request is sized to take an eighth of a second at most.
const runnerPatience = 3 * time.Second

var errRunnerLate = fmt.Errorf("it took over %v", runnerPatience)

// program is a runner that has passed its tests. *runner.Runner implements it.
type program interface {
	Work(ctx context.Context, job puzzle.Job, first uint64, outputs []byte) error
	Close()
}

type runnerStarter func(ctx context.Context, config runner.Config, right puzzle.Puzzle, cost uint32) (program, error)

func startProgram(ctx context.Context, config runner.Config, right puzzle.Puzzle, cost uint32) (program, error) {
	return runner.Start(ctx, config, right, cost)
}

// session is one run of a runner. Its context ends with the first error.
type session struct {
	program program
	copies  int
	ctx     context.Context
	end     context.CancelCauseFunc
}

// startSession starts and tests a runner. The caller closes its program.
func startSession(ctx context.Context, start runnerStarter, config runner.Config, pool *Pool, p puzzle.Puzzle, cost uint32) (*session, error) {
	config.Copies = min(cmp.Or(config.Copies, pool.Cores()), pool.Cores())
	started, err := start(ctx, config, p, cost)
	if err != nil {
		return nil, err
	}
	s := &session{program: started, copies: config.Copies}
	s.ctx, s.end = context.WithCancelCause(ctx)
	return s, nil
}

func (s *session) work(ctx context.Context, job puzzle.Job, first uint64, outputs []byte) error {
	ctx, cancel := context.WithTimeoutCause(ctx, runnerPatience, errRunnerLate)
	defer cancel()
	err := s.program.Work(ctx, job, first, outputs)
	if err != nil {
		s.end(err)
	}
	return err
}
