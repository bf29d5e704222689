package host

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// loadPuzzle returns the puzzle of some settings, and tries for its module until ctx ends.
func (h *Host) loadPuzzle(ctx context.Context, params *pb.Params) (puzzle.Puzzle, error) {
	for pause := newRetrier(); ctx.Err() == nil; {
		p, err := load.Puzzle(ctx, params, h.config.API.Module)
		if err == nil {
			return p, nil
		}
		pause.wait(ctx, h.log, "load the puzzle", err)
	}
	return nil, ctx.Err()
}

// fetchAhead compiles a module in the background, so that the work phase that needs it loses no time.
// It does so for one at a time. A failure is left to the next call, or else to loadPuzzle.
func (h *Host) fetchAhead(kind string) {
	if !puzzle.IsModule(kind) || !h.fetchingAhead.CompareAndSwap(false, true) {
		return
	}
	h.running.Go(func() {
		defer h.fetchingAhead.Store(false)
		_, _ = load.Module(h.life, kind, h.config.API.Module)
	})
}
