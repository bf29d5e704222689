package host

import "kestrelgrid.example/assay/puzzle"

const (
	// A score is claimed only if the module failed on at most one in this many of its units. The claim can then
	// be opened at least one time in 8, which just outweighs the fees of the other times. journal/broken-modules.md has the sums.
	unitsPerFailure = 64
	// Work stops once the failures exceed that share by this many.
	hopelessFailures = 64
)

// failures counts the units of a host's work on which the module failed. No claim can be opened if one of its samples is such a unit.
type failures struct {
	// Of the first seen units, failed have failed.
	seen, failed uint64
	// claimable is the highest score that has few enough.
	claimable uint64
}

// count takes in those of a job's outputs that it has not seen yet.
func (f *failures) count(outputs []byte) {
	for rest := outputs[f.seen*puzzle.OutputSize:]; len(rest) > 0; rest = rest[puzzle.OutputSize:] {
		f.seen++
		if puzzle.Failed(rest) {
			f.failed++
		}
		if f.failed*unitsPerFailure <= f.seen {
			f.claimable = f.seen
		}
	}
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
