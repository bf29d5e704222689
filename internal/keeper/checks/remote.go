package checks

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// A checker is given a job only when it has answered an earlier one, so each works at its own pace. What it holds for long is
// repeated by a worker that has nothing else to do, and the first result counts. journal/checkers.md has the reasons.

// Remote is a checker: another machine that runs samples for this keeper.
type Remote interface {
	// Run is [vote.Checker.Run] there, and returns how long one core took. It fails only if ctx ends or the checker is gone.
	// Even then it returns only once the checker is rid of the work.
	Run(ctx context.Context, sealed *pb.Epoch, checks []vote.Check) (time.Duration, error)
	// HasSeenBug reports whether one of its engines has been outvoted on a puzzle.
	HasSeenBug(puzzle string) bool
	// Dismiss makes it gone for good.
	Dismiss(why error)
}

// forCheckers returns as much of a class's sealed epoch as its samples depend on.
func forCheckers(e *pb.Epoch) *pb.Epoch {
	params, seal := e.GetParams(), e.GetSeal()
	return &pb.Epoch{
		Version: protocol.RulesOf(e), Params: &pb.Params{Puzzle: params.GetPuzzle(), Cost: params.GetCost()},
		Seal: &pb.Seal{Id: seal.GetId(), Epoch: seal.GetEpoch(), Challenge: seal.GetChallenge()},
	}
}

// errand is a job that a checker was given, with its repeats.
type errand struct {
	first *Job
	// crews have been given it, the last at givenAt.
	crews   []*Crew
	givenAt time.Duration
	over    atomic.Bool
}

// isOver reports whether one of its jobs has ended. The receiver may be nil.
func (e *errand) isOver() bool { return e != nil && e.over.Load() }

// end reports whether the caller's job is the first to end, and so must deal with the tasks. The receiver may be nil.
func (e *errand) end() bool { return e == nil || !e.over.Swap(true) }

// takeRepeat gives a crew with nothing else to do the oldest job that a checker has held for longer than a sound one would.
// That time need not be right: an early repeat costs only idle cores, and a late one only a job's time.
func (p *classPlanner) takeRepeat(now time.Duration, crew *Crew) *Job {
	e := p.epoch
	e.errands = slices.DeleteFunc(e.errands, (*errand).isOver)
	for _, errand := range e.errands {
		first, samples := errand.first, 0
		for _, t := range first.tasks {
			samples += t.samples.Len()
		}
		// A job may wait there for the one before it, and then run.
		usual := (jobsAWorker + 1) * max(time.Duration(samples)*e.usualSampleTime(), jobTime)
		comesHome := !errand.crews[len(errand.crews)-1].isRemote()
		if now-errand.givenAt > usual && !comesHome && !slices.Contains(errand.crews, crew) {
			errand.crews, errand.givenAt = append(errand.crews, crew), now
			return &Job{planner: p, epoch: e, view: first.view, tasks: first.tasks, purpose: toRule, errand: errand}
		}
	}
	return nil
}

// run is [vote.Checker.Run] on the job's machine. If a checker has done it all, it returns how long that took.
// Only the keeper's own cores can find that a sample has no result, since a claim may be given up for that.
func (j *Job) run(ctx context.Context, checks []vote.Check) (took time.Duration, err error) {
	if !j.crew.isRemote() {
		return 0, j.epoch.checker.Run(ctx, checks)
	}
	took, err = j.crew.Checker.Run(ctx, j.epoch.sealed, checks)
	if err != nil {
		j.abandon()
		return 0, ctx.Err()
	}
	for i := range checks {
		if checks[i].Err != nil {
			checks[i].Err = nil
			took, err = 0, cmp.Or(err, j.runHere(ctx, j.epoch.checker, checks[i:i+1]))
		}
	}
	return took, err
}

// runHere runs part of a checker's job on the keeper's own cores.
func (j *Job) runHere(ctx context.Context, checker checker, checks []vote.Check) error {
	if err := j.ownCrew.await(ctx, j.epoch); err != nil {
		return err
	}
	defer j.ownCrew.add(j.epoch, -1)
	return checker.Run(ctx, checks)
}

// confirmAccusation runs on the keeper's own cores the sample that a ruling would name on a checker's word, and dismisses a checker
// that has it wrong. So broken checkers accuse nobody, however many keepers have one. The checker has used two engines, so one will do here.
func (j *Job) confirmAccusation(ctx context.Context, done *vote.Check) error {
	named := lowest(vote.Differ(done.Into, done.Opened, done.Samples), 1)
	if !j.crew.isRemote() || named.Empty() {
		return nil
	}
	own := []vote.Check{{Host: done.Host, Score: done.Score, Samples: named, Opened: done.Into, Into: new(vote.Outputs)}}
	done.Err = j.runHere(ctx, j.epoch.unbonded, own)
	if done.Err == nil && !vote.Differ(done.Into, own[0].Into, named).Empty() {
		j.crew.Checker.Dismiss(fmt.Errorf("it gave a wrong output for a sample of host %x in epoch %d", done.Host[:], j.epoch.sealed.GetSeal().GetEpoch()))
		j.abandon()
	}
	return done.Err
}

func (j *Job) hasSeenBug() bool {
	return j.epoch.checker.HasSeenBug() || j.crew.isRemote() && j.crew.Checker.HasSeenBug(j.epoch.sealed.GetParams().GetPuzzle())
}
