package host

import (
	"math"

	"kestrelgrid.example/assay/puzzle"
)

const (
	// weightWorth is the part of a score's reward that keeping its weight adds to later pay.
	weightWorth = 0.2
	// No score is claimed if the module has failed on over one in this many of its units.
	// At that share, one claim in a billion has too many failed samples to be opened.
	unitsPerFailure = 4
	// Work stops once the failures exceed that share by this many.
	hopelessFailures = 64
)

// failures counts the units of a host's work on which the module failed. A claim earns nothing if one of
// its samples is such a unit, so a higher score may be worth less. journal/bug-21-broken-module.md has the sums.
type failures struct {
	// Of the first seen units, failed have failed.
	seen, failed uint64
	// claimable is the score that earns most on average, and bestWorth is how many units' reward that is.
	claimable uint64
	bestWorth float64
}

// count takes in those of a job's outputs that it has not seen yet.
func (f *failures) count(outputs []byte) {
	for rest := outputs[f.seen*puzzle.OutputSize:]; len(rest) > 0; rest = rest[puzzle.OutputSize:] {
		f.seen++
		if puzzle.Failed(rest) {
			f.failed++
		}
		if worth := f.worth(); worth > f.bestWorth {
			f.claimable, f.bestWorth = f.seen, worth
		}
	}
}

// worth returns how many units' reward a claim to all the units seen earns on average.
func (f *failures) worth() float64 {
	if f.failed > f.seen/unitsPerFailure {
		return 0
	}
	units := float64(f.seen)
	paid := math.Pow(1-float64(f.failed)/units, puzzle.Samples)
	return units * (paid + weightWorth)
}

// hopeless reports whether more work is unlikely to raise the claimable score.
func (f *failures) hopeless() bool { return f.failed > f.seen/unitsPerFailure+hopelessFailures }

// claimable returns how many of the units done are worth claiming. It warns once if the module has failed on any.
func (c *claimant) claimable() uint64 {
	if !puzzle.IsModule(c.params().GetPuzzle()) {
		return c.work.units()
	}
	before := c.failures.failed
	c.failures.count(c.work.outputs)
	if before == 0 && c.failures.failed > 0 {
		c.log.Warn("the network's module fails on some units", "failed", c.failures.failed, "of", c.failures.seen, "advice", adviceModule)
	}
	return c.failures.claimable
}
