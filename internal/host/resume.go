package host

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/puzzle"
)

// readPatience is how long a new process waits for its folder before it works without it.
const readPatience = time.Second

// resume takes up what an earlier process left on the record and on disk.
func (c *claimant) resume(v *view) {
	// Only a process's first claim that rests on the record, or one before that, can have been begun by an earlier one.
	if c.host.resumed.Load() {
		return
	}
	c.inherited = true
	c.resumeClaim(v)
	if c.host.config.Dir == nil {
		return
	}
	restoring := make(chan *outputs, 1)
	c.restoring = restoring
	go func() { restoring <- c.restore() }()
	c.awaitRestoring(c.ctx.Done())
}

// resumeClaim takes up the claim in a process's first answer from the record.
func (c *claimant) resumeClaim(v *view) {
	if !c.inherited || c.sawRecord || v.recalled {
		return
	}
	c.sawRecord = true
	c.saved = c.adopted // a save may have given way to another class's outputs
	c.host.resumed.Store(true)
	score := v.standing.GetScore()
	c.sent = max(c.sent, score)
	c.score.Store(score)
	if score > 0 {
		// Early posts that were missed are not made up, but the safe one is.
		c.postedAt = min(v.clock.now(), postPlan{epoch: v.epoch}.earlyUntil())
		c.log.Info("resumed a claim", "score", score)
	}
}

// awaitRestoring waits a short while for the saved outputs, if they are being read.
func (c *claimant) awaitRestoring(stop <-chan struct{}) {
	if c.restoring == nil {
		return
	}
	select {
	case saved := <-c.restoring:
		c.adopt(saved)
	case <-time.After(readPatience):
	case <-stop:
	}
}

// restore reads the folder, and returns the outputs that it holds for this claim.
func (c *claimant) restore() *outputs {
	c.host.readLeaving()
	saved := c.newOutputs()
	err := saved.load(c.host.config.Dir, c.savedAs(c.class))
	if err != nil {
		c.log.Error("cannot read the saved outputs", "why", err,
			"advice", "The host computes them again. Check the disk.")
		return c.newOutputs()
	}
	return saved
}

// adopt takes over saved outputs, unless work has overtaken them.
func (c *claimant) adopt(saved *outputs) {
	c.restoring = nil
	units := saved.units()
	if units > c.outputs.units() {
		c.outputs, c.saved, c.adopted = saved, units, units
		c.units.Store(units)
		c.log.Info("read the saved outputs", "units", units)
	}
}

// save writes the outputs to disk in the background, so that a restart need not compute them again.
// A file that is still being read may hold more, so it is left as it is.
func (c *claimant) save() {
	dir, job := c.host.config.Dir, c.savedAs(c.class)
	if dir == nil || c.restoring != nil || c.outputs.units() <= c.saved {
		return
	}
	c.saved, c.savedAt = c.outputs.units(), time.Now()
	body := c.outputs.body()
	// Until a keeper has answered, the key may turn out to have its claim in another class.
	var spared []puzzle.Job
	if c.inherited && !c.sawRecord {
		spared = c.savedInOtherClasses()
	}
	c.host.outputs.submit(c.ctx, func() error {
		if len(spared) > 0 && slices.Contains(spared, savedJob(dir)) {
			return nil
		}
		return saveOutputs(dir, job, body)
	})
}
