package host

import (
	"context"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// A claim that only one keeper has taken may be on the record or not. The host plans as if it were,
// and has it put to others until they have taken or refused it, or a later claim has taken its place.

// openClaim is the one claim whose outcome is unknown. The zero value is none.
type openClaim struct {
	settled chan post
	stop    context.CancelFunc
}

func (o *openClaim) drop() {
	if o.stop != nil {
		o.stop()
	}
	*o = openClaim{}
}

// keepOpen takes a post that has succeeded, in place of any that was open.
func (c *claimant) keepOpen(p post) {
	c.unsure.drop()
	if p.open.Settle == nil {
		c.known = max(c.known, p.score)
		return
	}
	ctx, stop := context.WithCancel(c.ctx)
	settled := make(chan post, 1)
	c.unsure = openClaim{settled, stop}
	go func() {
		p.error = c.retry(ctx, "confirm the claim", func() error { return p.open.Settle(ctx) })
		if c.fundsAreBack(ctx, &p) {
			p.funds = 0 // so that it is no repeat to post the score again
		}
		settled <- p
	}()
}

// settle takes back a score that two keepers have refused, so that the host posts what it can instead.
func (c *claimant) settle(p post) {
	c.unsure.drop()
	if p.error == nil {
		c.known = max(c.known, p.score)
	}
	if pb.ReasonOf(p.error) == pb.Reason_REASON_UNSPECIFIED || p.score <= c.known {
		return
	}
	c.score.Store(c.known)
	c.last, c.acceptedPace = p, 0
	c.explainFailure(p)
}
