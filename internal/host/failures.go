package host

import (
	"math"

	"kestrelgrid.example/assay/puzzle"
)

const (
	// weightWorth is the part of a score's reward that keeping its weight adds to later pay.
	weightWorth = 0.2
	// unopenedLoss is the part of its reward that a claim costs if it cannot be opened.
	unopenedLoss = 0.1
	// No score is claimed if the module has failed on over one in this many of its units. That is the rules'
	// own limit for an opening: under a lower one, only hosts with another program would keep their weight.
	unitsPerFailure = 2
	// Work stops once the failures exceed that share by this many.
	hopelessFailures = 64
)

// failures counts the units of a host's work on which the module failed. A claim earns nothing if one of
// its samples is such a unit, so a higher score may be worth less. journal/bugs/21-broken-module.md has the sums.
// It is stored field by field in the outputs file.
type failures struct {
	// Of the first Seen units, Failed have failed.
	Seen, Failed uint64
	// Claimable is the score that earns most on average, and BestWorth is how many units' reward that is.
	Claimable uint64
	BestWorth float64
}

// count takes in the outputs of the next units. The worth only grows between two failures, so it is not worked out there.
func (f *failures) count(outputs []byte) {
	for ; len(outputs) > 0; outputs = outputs[puzzle.OutputSize:] {
		if !puzzle.Failed(outputs) {
			f.Seen++
			continue
		}
		f.noteWorth()
		f.Seen++
		f.Failed++
		f.noteWorth()
	}
	f.noteWorth()
}

// countSound takes in units that cannot have failed.
func (f *failures) countSound(units uint64) {
	f.Seen += units
	f.noteWorth()
}

func (f *failures) noteWorth() {
	if worth := f.worth(); worth > f.BestWorth {
		f.Claimable, f.BestWorth = f.Seen, worth
	}
}

// worth returns how many units' reward a claim to all the units seen earns on average.
func (f *failures) worth() float64 {
	if f.Seen == 0 || f.Failed > f.Seen/unitsPerFailure {
		return 0
	}
	units := float64(f.Seen)
	share := float64(f.Failed) / units
	paid, opens := math.Pow(1-share, puzzle.Samples), chanceToOpen(share)
	return units * (paid + opens*weightWorth - (1-opens)*unopenedLoss)
}

// chanceToOpen returns about how often few enough samples fail, if a share of the units do.
func chanceToOpen(share float64) float64 {
	const sureBelow = 0.25
	if share < sureBelow {
		return 1
	}
	mean, deviation := puzzle.Samples*share, math.Sqrt(puzzle.Samples*share*(1-share))
	return math.Erfc((mean-puzzle.Samples/unitsPerFailure-0.5)/deviation/math.Sqrt2) / 2
}

// hopeless reports whether more work is unlikely to raise the claimable score.
func (f *failures) hopeless() bool { return f.Failed > f.Seen/unitsPerFailure+hopelessFailures }

// claimable returns how many of the units done are worth claiming. It warns once if the module has failed on any.
func (c *claimant) claimable() uint64 {
	f := &c.outputs.failures
	if f.Failed > 0 && !c.warnedOfFailures {
		c.warnedOfFailures = true
		c.log.Warn("the network's module fails on some units", "failed", f.Failed, "of", f.Seen, "advice", adviceModule)
	}
	return f.Claimable
}
