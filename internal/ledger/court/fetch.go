package court

import (
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/prefetch"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A ballot's votes are on claims far apart, so in a large epoch each misses the processor's caches.
// These functions ask for what will be needed next, so that the misses overlap. journal/counting.md has the gains.

// fetchWindow asks for both ends of a slot's window.
func fetchWindow(outputs *vote.Outputs, first, samples uint) {
	// The test spares Go's own, which would read the first byte.
	if outputs != nil {
		prefetch.Of(&outputs[first%puzzle.Samples*puzzle.ShortSize])
		prefetch.Of(&outputs[(first+samples-1)%puzzle.Samples*puzzle.ShortSize])
	}
}

// fetchForVote asks for all that reading a vote on a sealed claim needs, unless that is unopened.
func (c *Court) fetchForVote(v readVote, round uint32) {
	prefetch.Of(&c.dockets[v.claim()])
	switch {
	case !c.IsOpened(v.claim()):
	case round == protocol.FirstRound:
		fetchWindow(c.outputs.of(v.claim()), uint(v.position()), vote.Window)
	default:
		fetchWindow(c.outputs.of(v.claim()), uint(vote.SecondStart(v.position())), vote.SecondWindow)
	}
}

// fetchEarlyTags asks for the places of those of some first votes.
func (c *Court) fetchEarlyTags(places []committee.Place) {
	for _, p := range places {
		if int(p.Claim) >= len(c.dockets) || c.IsOpened(p.Claim) {
			continue
		}
		if early := c.dockets[p.Claim].early.Load(); early != nil {
			prefetch.Of(&early.tags[p.Slot])
			prefetch.Of(&early.rows[p.Slot])
		}
	}
}

func (c *Court) fetchBriefs(places []committee.Place) {
	for _, p := range places {
		if int(p.Claim) < len(c.dockets) {
			prefetch.Of(&c.dockets[p.Claim])
		}
	}
}

// FetchStatuses asks for what a review of some claims reads.
func (c *Court) FetchStatuses(claims []uint32) {
	for _, claim := range claims {
		prefetch.Of(&c.statuses[claim])
		prefetch.Of(&c.claims[claim])
		prefetch.Of(&c.cast[claim])
	}
	for _, claim := range claims {
		prefetch.Whole(c.status(claim))
	}
	for _, claim := range claims {
		if second := c.status(claim).second; second != nil {
			prefetch.Whole(second)
			prefetch.Of(&c.secondCast[claim])
		}
	}
}

func (c *Court) fetchForBriefs(claims []uint32, round uint32) {
	for _, claim := range claims {
		prefetch.Of(&c.dockets[claim])
	}
	if round == protocol.FirstRound {
		c.FetchStatuses(claims)
	}
}

// ListOpening adds to a list what applying an opening reads, beside its claim's status.
func (c *Court) ListOpening(to *prefetch.List, o *Opening) {
	prefetch.Add(to, o)
	prefetch.Add(to, &c.dockets[o.claim])
}

// ListBallot adds to a list what counting a ballot reads, beside its claims' votes.
func (c *Court) ListBallot(to *prefetch.List, b *Ballot) {
	prefetch.Add(to, b)
	prefetch.Add(to, &b.fates)
	prefetch.Add(to, &b.plain)
	prefetch.AddAll(to, b.read)
	prefetch.AddAll(to, b.unmarked)
	prefetch.Add(to, c.ballots.chain(&b.hash))
	prefetch.Add(to, &c.voters[b.row])
}
