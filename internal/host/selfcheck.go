package host

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
)

var errWrongSample = errors.New("a sampled output is wrong")

// checkOwn re-runs the samples of the host's own opening. Opening a wrong one
// would burn the bond, and not opening costs only the epoch's fee and reward.
func (c *claimant) checkOwn(ctx context.Context, sealed *pb.Epoch, opening *pb.Opening) error {
	s, err := c.host.provenSamplesOf(sealed, opening.GetHost(), opening.GetScore())
	if err != nil {
		return err
	}
	s.puzzle = c.plan.work(s.puzzle)
	// Each core takes whole batches, since part of one costs as much.
	const batches = puzzle.Samples / puzzle.Lanes
	pool := c.host.config.Pool
	cores := min(pool.workers(puzzle.Samples, sealed.GetParams().GetCost()), batches)
	group, ctx := errgroup.WithContext(ctx)
	for i := range cores {
		from, to := i*batches/cores*puzzle.Lanes, (i+1)*batches/cores*puzzle.Lanes
		group.Go(func() error {
			core := pool.urgentLease()
			defer core.release()
			if err := core.hold(ctx); err != nil {
				return err
			}
			return c.checkOwnRange(ctx, s, opening.GetOutputs(), from, to)
		})
	}
	return group.Wait()
}

// checkOwnRange checks samples from to to-1. Where one differs, the re-run may
// be what is wrong, so a third run decides.
func (c *claimant) checkOwnRange(ctx context.Context, s *samples, outputs []byte, from, to int) error {
	for {
		sample, _, differs, err := puzzle.FirstWrongContext(ctx, s.puzzle, s.job, s.picks, outputs, from, to)
		if err != nil || !differs {
			return err
		}
		c.noteFault("its own claim")
		third, err := s.computeOne(ctx, sample)
		if err != nil {
			return err
		}
		if third != outputAt(outputs, sample) {
			return errWrongSample
		}
		from = sample + 1
	}
}
