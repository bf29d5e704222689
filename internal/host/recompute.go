package host

import (
	"context"
	"errors"
	"sync"

	"kestrelgrid.example/assay/puzzle"
)

var errOtherOutputs = errors.New("units that were computed again gave other outputs than at first")

// recomputation computes the blocks that a tree has dropped and now needs.
type recomputation struct {
	*claimant
	tree    *puzzle.Tree
	blocks  chan puzzle.Block
	results chan error
}

// blockMethod fills outputs with those of a block.
type blockMethod func(ctx context.Context, block puzzle.Block, outputs []byte) error

// recompute restores what a tree needs for its root and any picks. The cores and the runner's
// copies all take blocks from one queue, so a runner that is slow to start or to answer delays little.
func (c *claimant) recompute(ctx context.Context, tree *puzzle.Tree, picks ...uint64) error {
	missing := tree.Missing(picks...)
	if len(missing) == 0 {
		return nil
	}
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	r := recomputation{
		claimant: c, tree: tree, blocks: make(chan puzzle.Block, len(missing)), results: make(chan error, len(missing)),
	}
	for _, block := range missing {
		r.blocks <- block
	}
	close(r.blocks)
	cores := min(c.host.config.Pool.Cores(), len(missing))
	for range cores {
		workers.Go(func() { r.takeBlocks(ctx, r.byPuzzle, r.byRunner) })
	}
	if cores < len(missing) {
		workers.Go(func() { r.addRunner(ctx, &workers) })
	}
	for range missing {
		if err := <-r.results; err != nil {
			return err
		}
	}
	return nil
}

func (r recomputation) addRunner(ctx context.Context, workers *sync.WaitGroup) {
	s := r.supervisor.await(ctx)
	if s == nil {
		return
	}
	for range s.copies {
		workers.Go(func() { r.takeBlocks(ctx, r.byRunner, r.byPuzzle) })
	}
}

// takeBlocks restores blocks until none is left. One on which the first method fails or errs gets the second.
func (r recomputation) takeBlocks(ctx context.Context, first, second blockMethod) {
	for block := range r.blocks {
		err := r.restoreBlock(ctx, block, first)
		if err != nil {
			err = r.restoreBlock(ctx, block, second)
		}
		r.results <- err
	}
}

func (r recomputation) restoreBlock(ctx context.Context, block puzzle.Block, compute blockMethod) error {
	outputs := make([]byte, block.Units*puzzle.OutputSize)
	if err := compute(ctx, block, outputs); err != nil {
		return err
	}
	if !r.tree.Restore(block, outputs) {
		return errOtherOutputs
	}
	return nil
}

func (r recomputation) byPuzzle(ctx context.Context, block puzzle.Block, outputs []byte) error {
	core := r.host.config.Pool.urgentLease()
	defer core.release()
	if err := core.hold(ctx); err != nil {
		return err
	}
	return puzzle.Work(ctx, r.work.puzzle, r.work.job, block.First, outputs)
}

func (r recomputation) byRunner(ctx context.Context, block puzzle.Block, outputs []byte) error {
	s := r.supervisor.await(ctx)
	if s == nil {
		return r.byPuzzle(ctx, block, outputs)
	}
	if err := s.takeCopy(ctx); err != nil {
		return err
	}
	defer func() { <-s.busy }()
	return s.work(ctx, r.work.puzzle, r.work.job, block.First, outputs)
}
