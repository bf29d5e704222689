package host

import (
	"sync"

	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// defaultTreeWidth keeps a claim's tree under 128 MiB, and under 64 MiB from 16,777,216 units on.
// An opening then computes at most one in 8,000 of the units again.
const defaultTreeWidth = 1 << 21

// outputs is what a host keeps of the work on one job.
type outputs struct {
	// canFail is set for a module. A built-in puzzle has no failed units, whatever its outputs are.
	canFail  bool
	failures failures
	// hashing is the use of tree in the background, which lets the next step of work begin at once.
	hashing sync.WaitGroup
	tree    *puzzle.Builder
}

// newOutputs returns empty outputs for the claim, in the wide layout if the epoch's claims began under older rules.
func (t *epochRun) newOutputs() *outputs {
	config := &t.host.config
	salt := puzzle.NewSalt(config.Network, t.epoch.GetNumber(), t.host.signer.Public())
	return &outputs{canFail: puzzle.IsModule(t.params().GetPuzzle()), tree: protocol.Layout(t.epoch).NewBuilder(salt, config.treeWidth)}
}

func (o *outputs) units() uint64 { return o.failures.Seen }

// add takes the outputs of the next units, which the caller must not change.
func (o *outputs) add(next []byte) {
	if o.canFail {
		o.failures.count(next)
	} else {
		o.failures.countSound(uint64(len(next) / puzzle.OutputSize))
	}
	o.hashing.Wait()
	o.hashing.Go(func() { o.tree.Append(next) })
}

// hashed returns the tree once it has all the units.
func (o *outputs) hashed() *puzzle.Builder {
	o.hashing.Wait()
	return o.tree
}
