package checkers

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"sync/atomic"

	"kestrelgrid.example/assay/vote"
)

// A checker is shown the claimant's outputs, so one that repeats them would pass every claim. The keeper therefore
// makes some of them up. A sound checker confirms such a decoy in two engines, which costs about ten samples.

// samplesADecoy is how many samples have one decoy, on average, once a checker has found one.
const samplesADecoy = 512

// decoys chooses those of one checker. Until it has found one, each claim has one, so no word of a checker counts untested.
type decoys struct{ found atomic.Bool }

// openingShown is a claim's outputs as a checker sees them.
type openingShown struct {
	outputs *vote.Outputs
	madeUp  vote.Samples
}

// show draws from a generator that neither a checker nor a claimant can foresee.
func (d *decoys) show(c vote.Check) openingShown {
	count := c.Samples.Len()
	if c.Opened == nil || count == 0 || d.found.Load() && rand.IntN(samplesADecoy) >= count {
		return openingShown{outputs: c.Opened}
	}
	sample, outputs := slices.Collect(c.Samples.Each())[rand.IntN(count)], *c.Opened
	outputs.Set(sample, binary.BigEndian.AppendUint64(nil, rand.Uint64()))
	return openingShown{outputs: &outputs, madeUp: vote.Only(sample)}
}

// noteFound takes an opening that the checker has answered, and not passed.
func (d *decoys) noteFound(s openingShown) {
	if !s.madeUp.Empty() {
		d.found.Store(true)
	}
}

// isPassedBy reports whether a checker's outputs repeat the decoy.
func (s openingShown) isPassedBy(answer *vote.Outputs) bool {
	return !s.madeUp.Empty() && vote.Differ(answer, s.outputs, s.madeUp).Empty()
}
