package court

import (
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/prefetch"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A ballot's votes are on claims far apart, so in a large epoch each misses the processor's caches.
// These functions ask for what will be needed next, so that the misses overlap. journal/counting.md has the gains.

// fetchBrief asks for what a claim's brief is made of.
func (c *Court) fetchBrief(claim, round uint32) {
	prefetch.Of(&c.dockets[claim])
	if round == protocol.SecondRound {
		prefetch.Of(&c.summons[claim])
	}
}

// fetchWindow asks for both ends of a slot's window.
func fetchWindow(outputs *vote.Outputs, first, samples uint) {
	// The test spares Go's own, which would read the first byte.
	if outputs != nil {
		prefetch.Of(&outputs[first%puzzle.Samples*puzzle.ShortSize])
		prefetch.Of(&outputs[(first+samples-1)%puzzle.Samples*puzzle.ShortSize])
	}
}

// fetchForMarks asks for the window of each slot of a step, or for the place of its early tag.
func (c *Court) fetchForMarks(b *Ballot, from int, places []committee.Place) {
	for n, p := range places {
		if b.fates[from+n] != pb.Fate_FATE_COUNTED {
			continue
		}
		switch sealed, position := &c.dockets[p.Claim], b.read[from+n].position(); {
		case !c.IsOpened(p.Claim):
			if early := sealed.early.Load(); early != nil && b.round.Number == protocol.FirstRound {
				prefetch.Of(&early.tags[p.Slot])
				prefetch.Of(&early.rows[p.Slot])
			}
		case b.round.Number == protocol.FirstRound:
			fetchWindow(sealed.outputs, uint(position), vote.Window)
		default:
			fetchWindow(sealed.outputs, uint(vote.SecondStart(position)), vote.SecondWindow)
		}
	}
}

func (c *Court) fetchBriefs(places []committee.Place, round uint32) {
	for _, p := range places {
		if int(p.Claim) < len(c.dockets) {
			c.fetchBrief(p.Claim, round)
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
		c.fetchBrief(claim, round)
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
