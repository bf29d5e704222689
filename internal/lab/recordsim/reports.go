package recordsim

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// No signature backs what a keeper says of its health, its clock and its pool. Most such lies harm
// only if they are kept up for seconds, so the liar sticks to one story until its habits change.

// story is what the liar says of itself.
type story struct {
	health, clock []func(*engine.Beat)
	// holds gives the large items that it claims, from those that a twin has and those that others have named.
	holds func(own, heard []voting.Digest) []voting.Digest
}

func (l *liar) newStory() story {
	const far = 1 << 30
	size := pick[int64](l.world, 1, 100, far, far*far, -far*far)
	offMs := pick[int64](l.world, 400, 900, 4500, 29*second, far) * pick[int64](l.world, 1, 1, -1)
	return story{
		health: someOf(l.world,
			func(b *engine.Beat) { b.Pace.Receives = false },
			func(b *engine.Beat) { b.Pace.Lagging = !b.Pace.Lagging },
			func(b *engine.Beat) { b.Pace.CutOff = !b.Pace.CutOff },
			func(b *engine.Beat) { b.Pace.NoProofs = true },
			func(b *engine.Beat) { b.Pace.Applied += uint64(size) },
			func(b *engine.Beat) { b.Pace.WriteTicks = size },
			func(b *engine.Beat) { b.Pace.LostMs = size },
			func(b *engine.Beat) { b.Resigns = true },
			func(b *engine.Beat) { b.HearsQuorum = !b.HearsQuorum },
		),
		clock: someOf(l.world,
			func(b *engine.Beat) { b.Time.WallMs, b.Time.RecordMs = b.Time.WallMs+offMs, b.Time.RecordMs+offMs },
			func(b *engine.Beat) { b.Time.CeilingMs += offMs },
			func(b *engine.Beat) {
				b.Time.Count.Ms, b.Time.Count.Ahead, b.Time.CeilingMs = l.trueMs()+offMs, true, l.trueMs()+offMs
				b.Time.Count.Term = max(b.Time.Count.Term, 1)
			},
			func(b *engine.Beat) { b.Time.Count.Term += uint64(size) },
			func(b *engine.Beat) { b.Time.EchoMs -= offMs },
			func(b *engine.Beat) { b.Time.SentMs += offMs },
			func(b *engine.Beat) { b.Time.Clockless = true },
		),
		holds: pick(l.world,
			func(_, _ []voting.Digest) []voting.Digest { return nil },
			func(own, heard []voting.Digest) []voting.Digest { return slices.Concat(own, heard) },
			func(own, heard []voting.Digest) []voting.Digest { return someOf(l.world, slices.Concat(own, heard)...) },
		),
	}
}

// someOf draws up to three.
func someOf[T any](w *world, options ...T) []T {
	return shuffled(w, options)[:min(1+w.rand.IntN(3), len(options))]
}

func (l *liar) tellStory(to uint64, b *engine.Beat) {
	var lies []func(*engine.Beat)
	if l.does(feignsHealth, to) {
		lies = append(lies, l.story.health...)
	}
	if l.does(feignsClock, to) {
		lies = append(lies, l.story.clock...)
	}
	for _, lie := range lies {
		lie(b)
	}
}

// claimHoldings answers a keeper's word on what it holds, since a twin with nothing in its pool says nothing.
func (l *liar) claimHoldings(from uint64, heard *engine.Holds) {
	if l.does(feignsHoldings, from) {
		l.tell(from, &engine.Holds{Items: l.story.holds(nil, heard.Items)})
	}
}

// scatter gives a large item of junk to a few keepers, and may tell any that it holds it.
func (l *liar) scatter() {
	item := engine.NewItem(engine.Batch, []byte(enlarged("junk "+l.newLie())))
	given := l.fewOf(l.habits[scatters])
	for _, k := range l.keepers {
		if given.has(k.id) {
			l.tell(k.id, &engine.Submit{Item: item})
		}
		if l.does(feignsHoldings, k.id) {
			l.tell(k.id, &engine.Holds{Items: []voting.Digest{item.Link(0, false).Item}})
		}
	}
}
