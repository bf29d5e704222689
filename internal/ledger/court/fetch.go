package court

import (
	"kestrelgrid.example/assay/internal/support/prefetch"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// A ballot's votes are on claims far apart, so in a large epoch each misses the processor's caches.
// These functions ask for what will be needed next, so that the misses overlap. journal/counting.md has the gains.

func (c *Court) fetchCast(b *Ballot) {
	if !b.plain {
		return
	}
	for _, v := range b.read {
		prefetch.Of(&c.castOn(v.claim(), b.round.Number)[0])
	}
}

// fetchBrief asks for what a claim's brief is made of.
func (c *Court) fetchBrief(claim, round uint32) {
	prefetch.Of(&c.dockets[claim])
	if round == protocol.SecondRound {
		prefetch.Of(&c.summons[claim])
	}
}

// fetchForSecondMarks is fetchForMarks for the second round.
func (c *Court) fetchForSecondMarks(b *Ballot) {
	for i, v := range b.read {
		if b.fates[i] == pb.Fate_FATE_COUNTED && c.IsOpened(v.claim()) {
			fetchWindow(c.dockets[v.claim()].outputs, uint(vote.SecondStart(v.position())), vote.SecondWindow)
		}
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

// fetchForMarks takes a ballot of the first round. It asks for each slot's window, or for the place of its early tag.
func (c *Court) fetchForMarks(b *Ballot) {
	for i, v := range b.read {
		if b.fates[i] != pb.Fate_FATE_COUNTED {
			continue
		}
		sealed := &c.dockets[v.claim()]
		if c.IsOpened(v.claim()) {
			fetchWindow(sealed.outputs, uint(v.position()), vote.Window)
		} else if early := sealed.early.Load(); early != nil {
			slot := b.place(i).Slot
			prefetch.Of(&early.tags[slot])
			prefetch.Of(&early.rows[slot])
		}
	}
}

func (c *Court) fetchSealed(b *Ballot) {
	for i := range b.fates {
		if claim := b.place(i).Claim; int(claim) < len(c.dockets) {
			c.fetchBrief(claim, b.round.Number)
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
