package host

import (
	"context"

	"kestrelgrid.example/assay/internal/support/headroom"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/load"
)

// moduleGarbagePerCore is how much more garbage may gather between two collections once a module runs.
// Each unit leaves 15 KB, and a host's heap is so small that 32 cores would collect it 30 times a second.
// See journal/module-metering.md.
const moduleGarbagePerCore = 4 << 20

const adviceUncompiled = "The outputs are the same and the bond is safe, but the score is far lower. " +
	"Let this process map executable memory, as MemoryDenyWriteExecute does not."

// loadPuzzle returns the puzzle of some settings, and makes room for its garbage if it is a module.
func (p *Pool) loadPuzzle(ctx context.Context, params *pb.Params, source load.Source) (puzzle.Puzzle, error) {
	if puzzle.IsModule(params.GetPuzzle()) {
		headroom.Reserve(p.Cores() * moduleGarbagePerCore)
	}
	return p.Modules.Puzzle(ctx, params, source)
}

// loadPuzzle returns the puzzle of some settings, and tries for its module until ctx ends.
func (h *Host) loadPuzzle(ctx context.Context, params *pb.Params) (puzzle.Puzzle, error) {
	for pause := newRetrier(); ctx.Err() == nil; {
		p, err := h.config.Pool.loadPuzzle(ctx, params, h.module)
		if err == nil {
			h.warnIfUncompiled(ctx, params.GetPuzzle())
			return p, nil
		}
		pause.wait(ctx, h.log, "load the puzzle", err)
	}
	return nil, ctx.Err()
}

// warnIfUncompiled says why the host's score will be low, if the module that it has loaded runs in an interpreter.
func (h *Host) warnIfUncompiled(ctx context.Context, kind string) {
	if !puzzle.IsModule(kind) {
		return
	}
	if module, err := h.config.Pool.Modules.Module(ctx, kind, h.module); err == nil && module.Uncompiled() != nil {
		h.log.Warn("the module runs in an interpreter", "why", module.Uncompiled(), "advice", adviceUncompiled)
	}
}

// fetchAhead compiles a module in the background, so that the work phase that needs it loses no time.
// It does so for one at a time. A failure is left to the next call, or else to loadPuzzle.
func (h *Host) fetchAhead(kind string) {
	if !puzzle.IsModule(kind) || !h.fetchingAhead.CompareAndSwap(false, true) {
		return
	}
	h.running.Go(func() {
		defer h.fetchingAhead.Store(false)
		_, _ = h.config.Pool.Modules.Module(h.life, kind, h.module)
	})
}
