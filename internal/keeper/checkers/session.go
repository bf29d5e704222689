package checkers

import (
	"context"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"kestrelgrid.example/assay/internal/keeper/engines"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
	"kestrelgrid.example/assay/vote"
)

// session is a checker's work for one connection. Only the goroutine that reads the link calls prepare, start and cancel.
type session struct {
	*checker
	link  *link
	tasks sync.WaitGroup
	// modules has the open epoch's, by name. It is never changed in place. outdate stops their trials and runner.
	modules map[string][]byte
	outdate context.CancelFunc
	// cores has a semaphore for each puzzle, so that a slow one holds up no other.
	cores  sync.Map
	memory *semaphore.Weighted
	// jobs has the function that cancels each, by its ID.
	jobs sync.Map
}

func newSession(c *checker, l *link) *session {
	return &session{checker: c, link: l, outdate: func() {}, memory: semaphore.NewWeighted(c.Memory)}
}

// prepare compiles some puzzles' modules and tries the engines on them.
func (s *session) prepare(puzzles []*pb.ClassPuzzle) {
	s.outdate()
	ctx, outdate := context.WithCancel(s.link.ctx)
	s.modules, s.outdate = map[string][]byte{}, outdate
	for _, p := range puzzles {
		params := p.GetParams()
		s.Logger.Info("serves its keeper", "class", protocol.ClassName(p.GetClass()), "puzzle", params.GetPuzzle(), "cost", params.GetCost())
		if !puzzle.IsModule(params.GetPuzzle()) {
			continue
		}
		s.modules[params.GetPuzzle()] = p.GetModule()
		own := engines.Engines{
			Runner: &s.runner, RunnerConfig: s.Runner, RunnerClass: s.RunnerClass, Missed: &s.missed, Logger: s.Logger,
			InTurn: func(ctx context.Context, unit func(context.Context) error) error {
				return s.onACore(ctx, params, func() error { return unit(ctx) })
			},
		}
		s.tasks.Go(func() {
			compiled, err := s.Modules.Module(ctx, params.GetPuzzle(), load.From(p.GetModule()))
			if err != nil {
				s.Logger.Error("cannot load a module, so the keeper runs its samples itself", "reason", err)
				return
			}
			own.Run(ctx, p.GetClass(), compiled, params.GetCost(), s.Cores)
		})
	}
}

// onACore runs work as soon as its puzzle has a core, and the memory for a unit.
func (s *session) onACore(ctx context.Context, params *pb.Params, work func() error) error {
	stored, _ := s.cores.LoadOrStore(fmt.Sprint(params.GetPuzzle(), " ", params.GetCost()), semaphore.NewWeighted(int64(s.Cores)))
	cores, bytes := stored.(*semaphore.Weighted), min(load.UnitMemory(params), s.Memory)
	if err := cores.Acquire(ctx, 1); err != nil {
		return err
	}
	defer cores.Release(1)
	if err := s.memory.Acquire(ctx, bytes); err != nil {
		return err
	}
	defer s.memory.Release(bytes)
	return work()
}

// start runs a job, and sends its result whatever becomes of it.
func (s *session) start(job *pb.SampleJob) {
	ctx, cancel := context.WithCancel(s.link.ctx)
	s.jobs.Store(job.GetId(), cancel)
	module := s.modules[job.GetEpoch().GetParams().GetPuzzle()]
	s.tasks.Go(func() {
		defer cancel()
		result := &pb.SampleResult{Id: job.GetId()}
		err := s.onACore(ctx, job.GetEpoch().GetParams(), func() error { return s.run(ctx, job, module, result) })
		if err != nil && ctx.Err() == nil {
			s.Logger.Warn("has no result for a sample, so the keeper runs that itself", "reason", err)
		}
		s.jobs.Delete(job.GetId())
		s.link.send(&pb.CheckerMessage{Result: result})
	})
}

func (s *session) cancel(job uint64) {
	if cancel, found := s.jobs.Load(job); found {
		cancel.(context.CancelFunc)()
	}
}

// run fills in a job's result.
func (s *session) run(ctx context.Context, job *pb.SampleJob, module []byte, result *pb.SampleResult) error {
	sealed := job.GetEpoch()
	if err := protocol.CheckVersion("the keeper's epoch", protocol.RulesOf(sealed)); err != nil {
		return err
	}
	work, err := s.Modules.Puzzle(ctx, sealed.GetParams(), load.From(module))
	if err != nil {
		return err
	}
	checks := make([]vote.Check, len(job.GetClaims()))
	for i, claim := range job.GetClaims() {
		checks[i] = checkOf(claim)
	}
	own := vote.CheckerOf(work, job.GetNetwork(), sealed).With(&s.runner)
	start := time.Now()
	err = s.Compute(own, ctx, checks)
	if ended := ctx.Err(); ended != nil {
		return ended
	}
	result.TookNs, result.SeenBug, result.Outputs = time.Since(start).Nanoseconds(), own.HasSeenBug(), make([][]byte, len(checks))
	for i, check := range checks {
		if check.Err == nil {
			result.Outputs[i] = packOutputs(check.Into, check.Samples)
		}
	}
	return err
}

func checkOf(claim *pb.ClaimSamples) vote.Check {
	check := vote.Check{
		Score: claim.GetScore(), Samples: vote.ParseSamples(claim.GetSamples()), Doubted: vote.ParseSamples(claim.GetDoubted()),
		InModule: vote.ParseSamples(claim.GetInModule()), Into: new(vote.Outputs), Opened: new(vote.Outputs),
	}
	copy(check.Host[:], claim.GetHost())
	if !unpackOutputs(check.Opened, check.Samples, claim.GetOpened()) {
		check.Opened = nil
	}
	return check
}
