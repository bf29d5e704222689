package puzzle

import (
	"cmp"
	"context"
)

// Lanes is the largest [Width] on any processor, and a multiple of every other.
const Lanes = 16

// Unit names one unit of one job.
type Unit struct {
	Job   Job
	Index uint64
}

// Batcher is a puzzle whose units can be cancelled part-way, or can meet a
// fault of the machine. [Compute] and [Work] use it in place of Unit.
type Batcher interface {
	Puzzle
	// Compute sets outputs[i] to the output of units[i]. An error says nothing about any output.
	Compute(ctx context.Context, units []Unit, outputs []Output) error
	// Effort is what the function [Effort] returns.
	Effort() uint64
}

// Confirmer is a puzzle whose units run in an engine that may have bugs, and that has other engines to ask.
type Confirmer interface {
	Batcher
	// Confirmed returns the puzzle with each output given by two engines. Where no two agree, it gives an error.
	Confirmed() Batcher
	// Compiled reports whether units run as machine code here. If not, their time says little about the puzzle.
	Compiled() bool
}

// Confirmed returns the puzzle by which to compute an output that a bond rests on. A built-in puzzle is its own.
func Confirmed(p Puzzle) Puzzle {
	if c, isConfirmer := p.(Confirmer); isConfirmer {
		return c.Confirmed()
	}
	return p
}

// Effort returns about how many SHA-256 hashes take as long as one unit of p.
// It is at least 1, and is only for choosing the sizes of batches.
func Effort(p Puzzle) uint64 {
	switch p := p.(type) {
	case chain:
		return uint64(p.steps)
	case argon:
		return uint64(p.memoryKiB)
	case Batcher:
		return max(p.Effort(), 1)
	default:
		return 1
	}
}

// Width returns how many units of p this processor computes side by side.
// [Compute] and [Work] are fastest when given a multiple of it.
func Width(p Puzzle) int {
	if _, isChain := p.(chain); isChain {
		return chainWidth()
	}
	return 1
}

// Compute sets outputs[i] to the output of units[i]. The units may be of
// different jobs. It panics if outputs is shorter than units.
//
// If ctx ends, it returns ctx's error and the outputs are void. A chain of any
// cost stops within a millisecond, a [Batcher] as it says, and any other puzzle after its unit.
func Compute(ctx context.Context, p Puzzle, units []Unit, outputs []Output) error {
	outputs = outputs[:len(units):len(outputs)]
	if b, isBatcher := p.(Batcher); isBatcher {
		err := b.Compute(ctx, units, outputs)
		return cmp.Or(ctx.Err(), err)
	}
	c, isChain := p.(chain)
	for done := 0; done < len(units); {
		end := done + 1
		if isChain {
			end = min(done+Lanes, len(units))
			c.compute(ctx, units[done:end], outputs[done:end])
		} else {
			outputs[done] = p.Unit(units[done].Job, units[done].Index)
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		done = end
	}
	return nil
}

// Work fills outputs with the outputs of units first, first+1 and so on of one
// job. It is cancelled as [Compute] is, and never writes an unfinished output.
func Work(ctx context.Context, p Puzzle, job Job, first uint64, outputs []byte) error {
	var units [Lanes]Unit
	var batch [Lanes]Output
	for i := range units {
		units[i].Job = job
	}
	for len(outputs) >= OutputSize {
		count := min(Lanes, len(outputs)/OutputSize)
		for i := range count {
			units[i].Index = first + uint64(i)
		}
		if err := Compute(ctx, p, units[:count], batch[:]); err != nil {
			return err
		}
		for i := range count {
			*(*Output)(outputs[i*OutputSize:]) = batch[i]
		}
		first += uint64(count)
		outputs = outputs[count*OutputSize:]
	}
	return nil
}
