package vote

import (
	"cmp"
	"context"
	"slices"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/puzzle/trust"
)

// Bonded returns the samples of an epoch that can burn a bond. The others of a module may run in one engine, which could have a bug.
func Bonded(e *pb.Epoch) Samples {
	if puzzle.IsModule(e.GetParams().GetPuzzle()) && protocol.RulesOf(e) >= protocol.Version5 {
		return Spot()
	}
	return All()
}

// MeanSample returns what a sample of a module costs on average, given its cost in one engine and in two.
func MeanSample(alone, confirmed float64) float64 {
	return alone + (confirmed-alone)*spotSamples/puzzle.Samples
}

// Checker computes the right outputs of the samples of a sealed epoch's claims. It is safe for concurrent use.
type Checker struct {
	network []byte
	seal    *pb.Seal
	puzzle  puzzle.Puzzle
	bonded  Samples
	runner  *trust.Runner
}

// NewChecker returns the checker of a sealed epoch whose puzzle is built in.
func NewChecker(network []byte, e *pb.Epoch) (*Checker, error) {
	p, err := puzzle.New(e.GetParams().GetPuzzle(), e.GetParams().GetCost())
	if err != nil {
		return nil, err
	}
	return CheckerOf(p, network, e), nil
}

// CheckerOf returns the checker of a sealed epoch, given the epoch's puzzle.
func CheckerOf(p puzzle.Puzzle, network []byte, e *pb.Epoch) *Checker {
	return &Checker{network: network, seal: e.GetSeal(), puzzle: p, bonded: Bonded(e)} // guard: confirm-samples
}

// With returns the checker with a runner, which it uses whenever that is trusted with the puzzle.
func (c *Checker) With(runner *trust.Runner) *Checker {
	with := *c
	with.runner = runner
	return &with
}

// Unbonded returns a checker for which no sample needs two engines, unless it is doubted or differs from what was opened.
func (c *Checker) Unbonded() *Checker {
	unbonded := *c
	unbonded.bonded = Samples{}
	return &unbonded
}

// Width returns how many samples cost no more together than one does alone.
func (c *Checker) Width() int { return puzzle.Width(c.puzzle) }

// HasSeenBug reports whether this machine's fastest engine, or its runner, has been outvoted on the puzzle.
func (c *Checker) HasSeenBug() bool {
	m, isModule := c.puzzle.(trust.Module)
	return isModule && (m.Miss().Happened() || c.runner != nil && c.runner.Outvoted(m))
}

// Check is some samples of one claim, and where their outputs go.
type Check struct {
	Host    protocol.Key
	Score   uint64
	Samples Samples
	Into    *Outputs
	// Doubted holds samples that a keeper has found wrong. Like the bonded ones, they run in two engines.
	Doubted Samples
	// InModule holds samples for which a runner's word is not enough.
	InModule Samples
	// Opened, if it is known, has any output that differs from it confirmed too.
	Opened *Outputs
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

// compute runs the units of some checks. A module's run a check at a time, so that
// a unit with no result, or a very slow one, spoils only its own check.
func (c *Checker) compute(ctx context.Context, checks []Check, units []puzzle.Unit, outputs []puzzle.Output) error {
	if _, mayHaveNoResult := c.puzzle.(puzzle.Batcher); !mayHaveNoResult {
		return puzzle.Compute(ctx, c.puzzle, units, outputs)
	}
	for i := range checks {
		check, count := &checks[i], checks[i].Samples.Len()
		check.Err = trust.Compute(ctx, c.puzzle, c.runner, c.samplesOf(check, units), outputs)
		if err := ctx.Err(); err != nil {
			return err
		}
		units, outputs = units[count:], outputs[count:]
	}
	return nil
}

// samplesOf says how sure each output of a check must be. Its units are the first of those given.
func (c *Checker) samplesOf(check *Check, units []puzzle.Unit) (samples []trust.Sample) {
	for number := range check.Samples.Each() {
		sample := trust.Sample{Unit: units[len(samples)], Confirm: c.bonded.Union(check.Doubted).Has(number), InModule: check.InModule.Has(number)}
		if check.Opened != nil {
			sample.Opened = check.Opened.At(number)
		}
		samples = append(samples, sample)
	}
	return samples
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
