package host

import (
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// readPatience is how long a new process waits for its folder before it works without it.
const readPatience = time.Second

// resume takes up what an earlier process left on the record and on disk.
func (c *claimant) resume(v *view) {
	score := v.standing.GetScore()
	c.sent = score
	c.score.Store(score)
	if score > 0 {
		// Early posts that were missed are not made up, but the safe one is.
		c.postedAt = min(v.clock.now(), postPlan{epoch: v.epoch}.earlyUntil())
		c.log.Info("resumed a claim", "score", score)
	}
	// Only a process's first claim can have been begun by another.
	if c.host.resumed.Swap(true) {
		return
	}
	c.inherited = true
	if c.host.config.Dir == nil {
		return
	}
	restoring := make(chan []byte, 1)
	c.restoring = restoring
	go func() { restoring <- c.restore() }()
	c.awaitRestoring(c.ctx.Done())
}

// awaitRestoring waits a short while for the saved outputs, if they are being read.
func (c *claimant) awaitRestoring(stop <-chan struct{}) {
	if c.restoring == nil {
		return
	}
	select {
	case outputs := <-c.restoring:
		c.adopt(outputs)
	case <-time.After(readPatience):
	case <-stop:
	}
}

// restore reads the folder, and returns the outputs that it holds for this claim.
func (c *claimant) restore() []byte {
	c.host.readLeaving()
	outputs, err := loadOutputs(c.host.config.Dir, c.work.job)
	if err != nil {
		c.log.Error("cannot read the saved outputs", "why", err,
			"advice", "The host computes them again. Check the disk.")
	}
	return outputs
}

// adopt takes over saved outputs, unless work has overtaken them.
func (c *claimant) adopt(outputs []byte) {
	c.restoring = nil
	units := uint64(len(outputs)) / puzzle.OutputSize
	c.inheritedUnits = units
	if units > c.work.units() {
		c.work.outputs, c.saved = outputs, units
		c.units.Store(units)
		c.log.Info("read the saved outputs", "units", units)
	}
}

// save writes the outputs to disk in the background, so that a restart need not compute them again.
// A file that is still being read may hold more, so it is left as it is.
func (c *claimant) save() {
	dir, job, outputs := c.host.config.Dir, c.work.job, c.work.outputs
	if dir == nil || c.restoring != nil || c.work.units() <= c.saved {
		return
	}
	c.saved, c.savedAt = c.work.units(), time.Now()
	c.host.outputs.submit(c.ctx, func() error { return saveOutputs(dir, job, outputs) })
}
