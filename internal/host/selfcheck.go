package host

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
	"kestrelgrid.example/assay/vote"
)

// wrongSample names the first unit of a batch that is not as opened. A module's batch is that one unit.
type wrongSample struct{ index uint64 }

func (wrongSample) Error() string { return "a sampled output is wrong" }

// ownSamples is the samples of the host's own opening, and what it takes to compute them.
type ownSamples struct {
	puzzle puzzle.Puzzle
	job    puzzle.Job
	picks  *puzzle.Picks
	opened []byte
	bonded vote.Samples
	// batch is how many are computed at a time.
	batch int
}

// checkOwn re-runs the samples of the host's own opening. Opening a wrong one could
// burn the bond, and not opening costs only the epoch's fee and reward. The puzzle and the
// job come from the sealed epoch, in case the copies that the work used were damaged.
// It never asks the runner, which would only repeat itself.
func (c *claimant) checkOwn(ctx context.Context, sealed *pb.Epoch, picks *puzzle.Picks, opened []byte) error {
	p, job, err := c.puzzleOf(ctx, sealed)
	if err != nil {
		return err
	}
	// Each core takes whole batches, since part of one costs as much.
	s := ownSamples{puzzle: p, job: job, picks: picks, opened: opened, bonded: vote.Bonded(sealed), batch: puzzle.Lanes} // guard: confirm-own-samples
	if puzzle.IsModule(sealed.GetParams().GetPuzzle()) {
		s.batch = 1
	}
	batches := puzzle.Samples / s.batch
	cores := min(c.host.config.Pool.workers(uint64(batches*puzzle.Lanes), puzzle.Effort(p)), batches)
	share := func(i int) error {
		return c.checkOwnRange(ctx, s, i*batches/cores*s.batch, (i+1)*batches/cores*s.batch)
	}
	var group errgroup.Group
	for i := 1; i < cores; i++ {
		group.Go(func() error { return share(i) })
	}
	err = share(0)
	err = cmp.Or(group.Wait(), err)
	if wrong, isWrong := errors.AsType[wrongSample](err); isWrong {
		c.blameRunner(wrong.index)
	}
	return err
}

// checkOwnRange checks samples from to to-1, which are whole batches. Where one
// differs, the re-run may be what is wrong, so a third run decides.
func (c *claimant) checkOwnRange(ctx context.Context, s ownSamples, from, to int) error {
	core := c.host.config.Pool.urgentLease()
	defer core.release()
	if err := core.hold(ctx); err != nil {
		return err
	}
	for first := from; first < to; first += s.batch {
		right, err := s.batchIsRight(ctx, first)
		if err == nil && !right {
			c.counters.Faults.Add(1)
			c.log.Error("this machine has computed wrongly", "in", "its own claim", "advice", adviceFault)
			right, err = s.batchIsRight(ctx, first)
		}
		if err != nil {
			return err
		}
		if !right {
			return wrongSample{s.picks[first]}
		}
	}
	return nil
}

// batchIsRight computes a batch of samples from first on, and reports whether all are as opened.
func (s ownSamples) batchIsRight(ctx context.Context, first int) (bool, error) {
	outputs, err := s.compute(ctx, first)
	if err != nil {
		return false, err
	}
	for i := range outputs {
		if !bytes.HasPrefix(outputs[i][:], s.openedAt(first+i)) {
			return false, nil
		}
	}
	return true, nil
}

func (s ownSamples) compute(ctx context.Context, first int) ([]puzzle.Output, error) {
	units, outputs := make([]puzzle.Unit, s.batch), make([]puzzle.Output, s.batch)
	for i := range units {
		units[i] = puzzle.Unit{Job: s.job, Index: s.picks[first+i]}
	}
	if _, hasEngines := s.puzzle.(puzzle.Confirmer); !hasEngines {
		return outputs, puzzle.Compute(ctx, s.puzzle, units, outputs)
	}
	sample := trust.Sample{Unit: units[0], Confirm: s.bonded.Has(first), Own: true, Opened: s.openedAt(first)}
	return outputs, trust.Compute(ctx, s.puzzle, nil, []trust.Sample{sample}, outputs)
}

func (s ownSamples) openedAt(sample int) []byte {
	size := len(s.opened) / puzzle.Samples
	return s.opened[sample*size:][:size]
}
