package explorer

import (
	"kestrelgrid.example/assay/internal/inspect/explain"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// cover draws who has vouched for each of a claim's samples.
type cover struct {
	Samples [puzzle.Samples]mark
	Parts   []part
}

// newCover returns nil for a claim that has no cover to show.
func newCover(c *explain.Cover) *cover {
	if c == nil {
		return nil
	}
	drawn := new(cover)
	add := func(samples vote.Samples, m mark) {
		for sample := range samples.Each() {
			drawn.Samples[sample] = m
		}
		drawn.Parts = occurring(append(drawn.Parts, part{m, samples.Len()}))
	}
	add(c.First, mark{"passed", "✓", "covered by votes"})
	add(c.Second, mark{"rejected", "2", "covered by the second committee"})
	add(c.Keepers, mark{"upheld", "K", "run by a keeper"})
	add(c.Wrong, mark{"failed", "✕", "found wrong"})
	add(c.Open, mark{"waiting", "", "not covered"})
	return drawn
}
