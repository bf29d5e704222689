package host

import (
	"cmp"
	"slices"
	"time"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// One keeper's false or old answer can end a term. So the host holds the work, and a later term on the same job goes on with it.

// workName is all that a claim's outputs and tree depend on.
type workName struct {
	job    puzzle.Job
	puzzle string
	cost   uint32
	wide   bool
}

// heldWork is what one claimant hands on.
type heldWork struct {
	name  workName
	epoch *pb.Epoch
	// took is how long it was the newest before heldAt. Both change under the host's lock.
	took   time.Duration
	heldAt time.Time
	// ended is closed once the rest is set. outputs is nil if no term can need them.
	ended   chan struct{}
	outputs *outputs
	adopted uint64
	posts   posts
}

// holdWork has the claimant go on from an earlier one on the same work, if there was one. The caller must hand it on at the end.
func (c *claimant) holdWork() (handOn func()) {
	name := workName{c.savedAs(c.class), c.params().GetPuzzle(), c.params().GetCost(), c.epoch.GetWideOpenings()}
	own := &heldWork{name: name, epoch: c.epoch, heldAt: time.Now(), ended: make(chan struct{})}
	if earlier := c.replaceHeld(own); earlier != nil {
		<-earlier.ended // its term is over
		c.goOnFrom(earlier)
	}
	return func() {
		if !c.opened.Load() && !c.givenUp.Load() {
			own.outputs, own.adopted, own.posts = c.outputs, c.adopted, c.posts
		}
		close(own.ended)
	}
}

func (c *claimant) goOnFrom(earlier *heldWork) {
	if earlier.outputs == nil {
		return
	}
	c.outputs, c.adopted, c.sent, c.times = earlier.outputs, earlier.adopted, earlier.posts.sent, earlier.posts.times
	// The end of the term may have cut a post off, so the last ones are made again.
	c.postedAt = min(earlier.posts.postedAt, postPlan{epoch: c.epoch}.earlyUntil())
	c.units.Store(c.outputs.units())
}

// replaceHeld returns the work of the same name, or nil. Of the others it keeps the one that
// took longest, since the new one may rest on a lie, but none that a later challenge has outdated.
func (t *term) replaceHeld(own *heldWork) (same *heldWork) {
	h := t.host
	h.mu.Lock()
	defer h.mu.Unlock()
	if t.ctx.Err() != nil || len(t.epoch.GetChallenge()) == 0 {
		return nil
	}
	if len(h.held) > 0 {
		h.held[0].took += time.Since(h.held[0].heldAt)
	}
	var others []*heldWork
	for _, held := range h.held {
		switch {
		case held.name == own.name:
			same, own.took = held, held.took
		case !outdates(own.epoch, held.epoch):
			others = append(others, held)
		}
	}
	h.held = []*heldWork{own}
	if len(others) > 0 {
		h.held = append(h.held, slices.MaxFunc(others, func(a, b *heldWork) int { return cmp.Compare(a.took, b.took) }))
	}
	return same
}

// outdates reports whether a challenge shows that an earlier attempt is over. One that names older rules may not have been verified.
func outdates(e, earlier *pb.Epoch) bool {
	order := cmp.Or(cmp.Compare(e.GetNumber(), earlier.GetNumber()), cmp.Compare(e.GetAttempt(), earlier.GetAttempt()))
	return order > 0 && protocol.RulesOf(e) >= protocol.RulesOf(earlier)
}
