// Package soak plays many generated fault schedules with real processes.
package soak

import (
	"cmp"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"kestrelgrid.example/assay/internal/lab/testnet/process"
	"kestrelgrid.example/assay/internal/lab/testnet/report"
	"kestrelgrid.example/assay/internal/lab/testnet/run"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
)

// Config describes a soak.
type Config struct {
	Binary    string
	FirstSeed int64
	Runs      int
	// Generate makes the schedule of a seed; scenario.Generate does if it is nil.
	Generate func(seed int64) *scenario.Scenario
	Parallel int
	// OpenFiles is how many files the schedules share. The default is this process's limit.
	OpenFiles int
	// Load is how many threads for each core are kept busy beside the runs.
	Load int
	// EqualPriority is as in [run.Config].
	EqualPriority bool
	// Dir gets a folder, with its progress log and report, for each schedule that fails.
	Dir string
}

// Result is how one schedule went.
type Result struct {
	Seed    int64  `json:"seed"`
	Faults  int    `json:"faults"`
	Failure string `json:"failure,omitempty"`
	Dir     string `json:"dir,omitempty"`
	// PromisesKept is set if every epoch settled and every promise held, even if the schedule failed in another way.
	PromisesKept bool `json:"promises_kept"`
}

// Play plays the schedules, and hands each result to done, one at a time.
func Play(ctx context.Context, config Config, done func(Result)) error {
	if err := os.MkdirAll(config.Dir, 0o700); err != nil {
		return err
	}
	if config.Generate == nil {
		config.Generate = scenario.Generate
	}
	stopLoad, err := overload(ctx, config)
	if err != nil {
		return err
	}
	defer stopLoad()
	budget := newFiles(cmp.Or(config.OpenFiles, process.OpenFileLimit()))
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(config.Parallel)
	for i := 0; i < config.Runs && ctx.Err() == nil; i++ {
		group.Go(func() error {
			result, err := playOne(ctx, config, budget, config.FirstSeed+int64(i))
			if err == nil {
				mu.Lock()
				defer mu.Unlock()
				done(result)
			}
			return err
		})
	}
	return group.Wait()
}

func playOne(ctx context.Context, config Config, budget files, seed int64) (Result, error) {
	s := config.Generate(seed)
	result := Result{Seed: seed, Faults: len(s.Faults)}
	ended, err := budget.reserve(ctx, s)
	if err != nil {
		return result, err
	}
	defer ended()
	// A new name each time, so that playing a seed again keeps its earlier failure.
	dir, err := os.MkdirTemp(config.Dir, fmt.Sprintf("seed-%d-", seed))
	if err != nil {
		return result, err
	}
	var progress strings.Builder
	figures, err := run.Play(ctx, run.Config{
		Scenario: s, Binary: config.Binary, Dir: dir, Progress: &progress, EqualPriority: config.EqualPriority,
	})
	result.Failure = Judge(s, figures, err)
	result.PromisesKept = err == nil && len(figures.Violations) == 0
	if result.Failure == "" || ctx.Err() != nil {
		os.RemoveAll(dir)
		return result, context.Cause(ctx)
	}
	result.Dir = dir
	err = os.WriteFile(filepath.Join(dir, "progress.log"), []byte(progress.String()), 0o600)
	if err == nil && figures != nil {
		err = figures.Save(filepath.Join(dir, "report.json"))
	}
	return result, err
}

// Judge returns the first thing that is wrong with a run, or nothing.
func Judge(s *scenario.Scenario, r *report.Report, err error) string {
	switch {
	case err != nil:
		return err.Error()
	case len(r.Violations) > 0:
		return fmt.Sprintf("%s: %s", r.Violations[0].Promise, r.Violations[0].Detail)
	case len(r.Accused) > 0:
		return fmt.Sprintf("sound keepers %v were deposed or named as faulty", r.Accused)
	}
	for _, e := range r.Epochs {
		lost := e.Honest.Claims - e.Honest.Passed - e.Honest.Upheld - e.HonestClaimsShutOut
		if lost > 0 || e.HonestHostsPunished > 0 {
			return fmt.Sprintf("epoch %d: %d honest claims were not accepted, and %d honest hosts were punished", e.Epoch, lost, e.HonestHostsPunished)
		}
		// A host may miss a seal through its own outage, but never through its log or the keepers.
		hitsHosts := func(f scenario.Fault) bool { return f.Epoch <= e.Epoch && f.OnHosts() && !f.Action.OnLog() }
		if e.HonestHostsWithoutClaim > 0 && !slices.ContainsFunc(s.Faults, hitsHosts) {
			return fmt.Sprintf("epoch %d: %d honest hosts have no claim in the seal", e.Epoch, e.HonestHostsWithoutClaim)
		}
	}
	if s.SteadyWork {
		return judgePay(r)
	}
	return ""
}

// Honest hosts may lose under these shares of a run's pay, and of one host's in an epoch.
const mostLost, mostLostByOne = 0.001, 0.05

func judgePay(r *report.Report) string {
	for _, e := range r.Epochs {
		if e.Attempts > 1 {
			return fmt.Sprintf("epoch %d: the work started again", e.Epoch)
		}
	}
	if r.HonestPayLost >= mostLost || r.HonestPayLostWorst > mostLostByOne {
		return fmt.Sprintf("honest hosts lost %.3f%% of their pay, and one %.1f%% of an epoch's: %s",
			100*r.HonestPayLost, 100*r.HonestPayLostWorst, r.HonestPayLostBy.Describe(r.HonestCalmPay))
	}
	return ""
}
