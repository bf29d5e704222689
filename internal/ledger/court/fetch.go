package court

import (
	"kestrelgrid.example/assay/internal/support/prefetch"
	pb "kestrelgrid.example/assay/proto/assay/v1"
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
		prefetch.Of(&c.cast[v.claim()])
	}
}

// fetchForMarks takes a ballot of the first round. It asks for both ends of each slot's window, or for the place of its early tag.
func (c *Court) fetchForMarks(b *Ballot) {
	const size, last = uint(len(vote.Outputs{})), (vote.Window - 1) * puzzle.ShortSize
	for i, v := range b.read {
		if b.fates[i] != pb.Fate_FATE_COUNTED {
			continue
		}
		// The tests for nil spare Go's own, which would read the first byte.
		sealed := &c.dockets[v.claim()]
		if !c.IsOpened(v.claim()) {
			if early := sealed.early.Load(); early != nil {
				slot := b.place(i).Slot
				prefetch.Of(&early.tags[slot])
				prefetch.Of(&early.rows[slot])
			}
		} else if outputs := sealed.outputs; outputs != nil {
			first := uint(v.position()) * puzzle.ShortSize
			prefetch.Of(&outputs[first%size])
			prefetch.Of(&outputs[(first+last)%size])
		}
	}
}

func (c *Court) fetchSealed(b *Ballot) {
	for i := range b.fates {
		if claim := b.place(i).Claim; int(claim) < len(c.dockets) {
			prefetch.Of(&c.dockets[claim])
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
