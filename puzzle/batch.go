package puzzle

import (
	"context"
	"iter"
)

// Lanes is how many chains the processor can run side by side.
const Lanes = 16

// Work is [WorkContext] for a caller that never cancels.
func Work(p Puzzle, job Job, first uint64, outputs []byte) {
	_ = WorkContext(context.Background(), p, job, first, outputs) // only an ended context is an error
}

// WorkContext fills outputs with the outputs of units first, first+1 and so on.
// It is several times as fast as [Puzzle.Unit] where chains run side by side,
// if it is given a multiple of [Lanes] units.
//
// If ctx ends, it returns ctx's error and leaves outputs unfinished. A chain of
// any cost stops within a millisecond, and any other puzzle after its unit.
func WorkContext(ctx context.Context, p Puzzle, job Job, first uint64, outputs []byte) error {
	var units [Lanes]uint64
	var batch [Lanes]Output
	for len(outputs) >= OutputSize {
		wanted := units[:min(Lanes, len(outputs)/OutputSize)]
		for i := range wanted {
			wanted[i] = first + uint64(i)
		}
		computed := computeSome(ctx, p, job, wanted, &batch)
		if err := ctx.Err(); err != nil {
			return err
		}
		for _, output := range computed {
			outputs = outputs[copy(outputs, output[:]):]
			first++
		}
	}
	return nil
}

// Recompute is [RecomputeContext] as an iterator, for a caller that never cancels.
func Recompute(p Puzzle, job Job, units []uint64) iter.Seq2[int, Output] {
	return func(yield func(int, Output) bool) {
		_ = RecomputeContext(context.Background(), p, job, units, yield) // only an ended context is an error
	}
}

// RecomputeContext gives yield the position and output of each of units in
// order, until yield returns false. It is as fast as [WorkContext], and is
// cancelled in the same way. It never yields an unfinished output.
//
// It computes little ahead, and the first unit alone, so a caller that stops at
// the first wrong output pays one unit for a claim with no work.
func RecomputeContext(ctx context.Context, p Puzzle, job Job, units []uint64, yield func(int, Output) bool) error {
	var batch [Lanes]Output
	for next, end := 0, 1; next < len(units); end = len(units) {
		computed := computeSome(ctx, p, job, units[next:end], &batch)
		if err := ctx.Err(); err != nil {
			return err
		}
		for _, output := range computed {
			if !yield(next, output) {
				return nil
			}
			next++
		}
	}
	return nil
}

// computeSome computes the first of units, and as many more as come at no
// extra cost, into batch. The outputs are void if ctx has ended.
func computeSome(ctx context.Context, p Puzzle, job Job, units []uint64, batch *[Lanes]Output) []Output {
	c, isChain := p.(chain)
	switch {
	case !isChain:
		batch[0] = p.Unit(job, units[0])
	case !haveLanes || len(units) == 1:
		batch[0] = c.alone(ctx, job, units[0])
	default:
		units = units[:min(Lanes, len(units))]
		c.sideBySide(ctx, job, units, batch)
		return batch[:len(units)]
	}
	return batch[:1]
}
