package vote

import (
	"cmp"
	"context"
	"slices"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// Checker computes the right outputs of the samples of a sealed epoch's claims. It is safe for concurrent use.
type Checker struct {
	network []byte
	seal    *pb.Seal
	// puzzle is work with each output confirmed.
	work, puzzle puzzle.Puzzle
}

// NewChecker returns the checker of a sealed epoch whose puzzle is built in.
func NewChecker(network []byte, e *pb.Epoch) (*Checker, error) {
	p, err := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
	if err != nil {
		return nil, err
	}
	return CheckerOf(p, network, e), nil
}

// CheckerOf returns the checker of a sealed epoch, given the epoch's puzzle. A valid vote on a wrong
// sample burns a bond, and so does a ruling, so it has every output of a module [puzzle.Confirmed].
func CheckerOf(p puzzle.Puzzle, network []byte, e *pb.Epoch) *Checker {
	return &Checker{network: network, seal: e.GetSeal(), work: p, puzzle: puzzle.Confirmed(p)} // guard: confirm-samples
}

// Width returns how many samples cost no more together than one does alone.
func (c *Checker) Width() int { return puzzle.Width(c.puzzle) }

// Check is some samples of one claim, and where their outputs go.
type Check struct {
	Host    protocol.Key
	Score   uint64
	Samples Samples
	Into    *Outputs
	// Err is set by Run if this machine has no result for one of the samples. Into is then left as it was.
	Err error
}

// scratch is the memory of one Run. For a cheap puzzle, allocating it would cost as much as the samples.
type scratch struct {
	units   []puzzle.Unit
	outputs []puzzle.Output
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

// Run computes the samples of several claims side by side, so that the
// processor's lanes stay full. If ctx ends, it returns that error and sets no output.
// Any other error is that of the first check whose Err it has set, and the other checks are done.
func (c *Checker) Run(ctx context.Context, checks []Check) error {
	s := scratches.Get().(*scratch)
	defer scratches.Put(s)
	units := s.units[:0]
	var samples [puzzle.Samples]int
	var picks [puzzle.Samples]uint64
	for i := range checks {
		check, count := &checks[i], 0
		for sample := range check.Samples.Each() {
			samples[count] = sample
			count++
		}
		puzzle.PickSome(c.seal.GetId(), check.Host[:], check.Score, samples[:count], picks[:count])
		job := puzzle.NewJob(c.network, c.seal.GetEpoch(), c.seal.GetChallenge(), check.Host[:])
		for _, pick := range picks[:count] {
			units = append(units, puzzle.Unit{Job: job, Index: pick})
		}
	}
	s.units, s.outputs = units, slices.Grow(s.outputs[:0], len(units))
	outputs := s.outputs[:len(units)]
	if err := c.compute(ctx, checks, units, outputs); err != nil {
		return err
	}
	var firstErr error
	for i := range checks {
		firstErr = cmp.Or(firstErr, checks[i].Err)
		for sample := range checks[i].Samples.Each() {
			if checks[i].Err == nil {
				checks[i].Into.Set(sample, outputs[0][:])
			}
			outputs = outputs[1:]
		}
	}
	return firstErr
}

// compute runs the units of some checks. A module's run one at a time, so that
// one with no result, or a very slow one, spoils only its own check.
func (c *Checker) compute(ctx context.Context, checks []Check, units []puzzle.Unit, outputs []puzzle.Output) error {
	if _, mayHaveNoResult := c.puzzle.(puzzle.Batcher); !mayHaveNoResult {
		return puzzle.Compute(ctx, c.puzzle, units, outputs)
	}
	for i := range checks {
		check, count := &checks[i], checks[i].Samples.Len()
		check.Err = nil
		for n := 0; n < count && check.Err == nil; n++ {
			check.Err = puzzle.ConfirmWithinLimit(ctx, c.work, units[n], func(ctx context.Context) error {
				return puzzle.Compute(ctx, c.puzzle, units[n:n+1], outputs[n:])
			})
		}
		if err := ctx.Err(); err != nil {
			return err
		}
		units, outputs = units[count:], outputs[count:]
	}
	return nil
}

// Differ returns those of some samples whose outputs are not the same in a and b.
func Differ(a, b *Outputs, samples Samples) (different Samples) {
	for sample := range samples.Each() {
		if string(a.At(sample)) != string(b.At(sample)) {
			different = different.Union(Only(sample))
		}
	}
	return different
}

// Rule fills in a keeper's ruling on some samples, given their right outputs and the opened ones.
func Rule(r *pb.Ruling, samples Samples, right, opened *Outputs) *pb.Ruling {
	wrong := Differ(right, opened, samples) // guard: find-wrong-samples
	r.Clean = samples.Without(wrong).Append(nil)
	for sample := range wrong.Each() {
		r.Wrong, r.Sample = true, uint32(sample)
		break
	}
	return r
}
