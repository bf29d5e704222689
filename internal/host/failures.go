package host

import (
	"math"

	"kestrelgrid.example/assay/puzzle"
)

const (
	// unopenedLoss is the part of its reward that a claim costs if it cannot be opened.
	unopenedLoss = 0.1
	// A score stops paying when the module has failed on about one in this many of its units.
	unitsPerFailure = 54
	// Work stops once the failures exceed that share by this many.
	hopelessFailures = 64
)

// failures counts the units of a host's work on which the module failed. No claim can be opened if one of
// its samples is such a unit, so a higher score may be worth less. journal/broken-modules.md has the sums.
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
	units := float64(f.seen)
	opens := math.Pow(1-float64(f.failed)/units, puzzle.Samples)
	return units * (opens - (1-opens)*unopenedLoss)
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
