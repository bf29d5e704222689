package recordsim

import (
	"math/bits"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// The witness sees every vote that a sound keeper sends, and takes it that the liar would sign anything. So it knows
// each certificate that could be made, whether or not anyone makes it, and finds a flaw long before that forks the record.
// It counts quorums by itself, since package voting's count is under test.

type witness struct {
	// generations are by their roots, which differ between the sides of a fork.
	generations map[voting.Point]*generation
	// blocks has every block that was offered, by its end.
	blocks map[voting.Point]*block
	// listed has the process that has signed under each list of runs.
	listed map[listing]*process
}

func newWitness() witness {
	return witness{map[voting.Point]*generation{}, map[voting.Point]*block{}, map[listing]*process{}}
}

type listing struct {
	keeper uint64
	runs   voting.Digest
}

type block struct {
	parent voting.Point
	links  []engine.Link
}

func (b *block) last() engine.Link { return b.links[len(b.links)-1] }

// generation is all that sound keepers have signed in one.
type generation struct {
	voting.Generation
	previous *generation
	// all has every vote, votes those of both rounds, and leaves those for each view.
	all    []voting.Vote
	votes  map[voting.Statement][]voting.Vote
	leaves map[uint64][]voting.Vote
	// stored and locked are the heads for which a certificate of each round could be made.
	stored, locked []voting.Head
	certified      map[voting.Statement]bool
	// wantedView is the latest that a sound keeper has complained for, and leftFor the latest that one has left for.
	wantedView, leftFor uint64
}

// seen is what the witness last saw of a process, so that it looks only at what is new.
type seen struct {
	generation   *generation
	votes        [voting.Complaint + 1]voting.Vote // by kind
	lock, commit voting.Head
	view         uint64
}

// generationOf returns the generation in which a keeper is. It is nil for an empty one.
func (w *world) generationOf(k *keeper) *generation {
	g, s := k.State().Generation, &k.seen
	if len(g.Roster) == 0 || s.generation != nil && s.generation.Root == g.Root {
		return s.generation
	}
	known := w.witness.generations[g.Root]
	if known == nil {
		known = &generation{
			Generation: g, previous: s.generation,
			votes: map[voting.Statement][]voting.Vote{}, leaves: map[uint64][]voting.Vote{}, certified: map[voting.Statement]bool{},
		}
		w.witness.generations[g.Root] = known
		w.note("generation begun", g.Number, g.Roster)
	}
	if k.face == nil {
		w.checkRoster(k, known)
	}
	*s = seen{generation: known, votes: s.votes}
	return known
}

func (t *witness) latestGeneration() (number uint64) {
	for _, g := range t.generations {
		number = max(number, g.Number)
	}
	return number
}

// observe looks at a message as it leaves its node.
func (w *world) observe(k *keeper, m engine.Message) {
	if offer, is := m.Body.(*engine.Offer); is {
		w.witness.blocks[offer.Vote.Block] = &block{offer.Parent, offer.Links}
		w.checkOffer(k, offer.Vote)
	}
	if k.face != nil {
		return
	}
	switch body := m.Body.(type) {
	case *engine.Votes:
		w.observeVotes(k, body.Generation, body.Votes)
	case *engine.Beat:
		w.past.keepSeal(body.Seal)
		w.observeVotes(k, body.Generation, body.Votes)
	}
}

func (w *world) observeVotes(k *keeper, generation uint64, votes []voting.Vote) {
	for i := range votes {
		if v := &votes[i]; v.Kind != voting.Offer && v.Signature != k.seen.votes[v.Kind].Signature {
			k.seen.votes[v.Kind] = *v
			w.observeVote(k, generation, *v)
		}
	}
}

// observeVote takes a sound keeper's new vote. The keeper may have closed its generation since it signed.
func (w *world) observeVote(k *keeper, number uint64, v voting.Vote) {
	g := k.seen.generation
	if g == nil || g.Number != number {
		g = w.generationOf(k)
	}
	for g != nil && g.Number != number {
		g = g.previous
	}
	if g == nil {
		return
	}
	w.checkWord(k, g, v)
	g.all = append(g.all, v)
	switch v.Kind {
	case voting.Complaint:
		g.wantedView = max(g.wantedView, v.View)
	case voting.Leave:
		g.leftFor, g.leaves[v.View] = max(g.leftFor, v.View), append(g.leaves[v.View], v)
		w.checkLeaves(g, v.View)
	default:
		w.countVote(g, v)
	}
}

func (w *world) countVote(g *generation, v voting.Vote) {
	if g.couldCertify(v.Statement) {
		return
	}
	g.votes[v.Statement] = append(g.votes[v.Statement], v)
	if w.quorum(g, g.votes[v.Statement]) == nil {
		return
	}
	g.certified[v.Statement] = true
	if v.Kind == voting.Stored {
		g.stored = append(g.stored, v.Head())
	} else {
		g.locked = append(g.locked, v.Head())
	}
	if !v.IsSure() {
		w.counts["certificate with unsure votes"]++
	}
	w.checkCertificate(g, v.Statement)
}

func (g *generation) couldCertify(about voting.Statement) bool { return g.certified[about] }

// quorum returns the votes with which the liar's, if there is one, would make a quorum, or nil.
func (w *world) quorum(g *generation, votes []voting.Vote) []voting.Vote {
	majority := majorityOf(len(g.Roster))
	var liar set
	if w.liar != nil && g.Has(w.liar.id) {
		liar = setOf(w.liar.id)
	}
	if len(votes)+1 < majority {
		return nil
	}
	gather := func(needed int, runs voting.Digest) (chosen []voting.Vote) {
		signers := liar
		for _, v := range votes {
			if (v.IsSure() || v.Runs == runs) && !signers.has(v.Keeper) && g.Has(v.Keeper) {
				signers, chosen = signers|setOf(v.Keeper), append(chosen, v)
			}
		}
		if bits.OnesCount16(uint16(signers)) < needed {
			return nil
		}
		return chosen
	}
	chosen := gather(majority, voting.Digest{})
	for _, v := range votes {
		if chosen == nil && !v.IsSure() {
			chosen = gather(min(majority+1, len(g.Roster)), v.Runs)
		}
	}
	return chosen
}

// leavesBelow returns those for a view whose locks rank below a head, or also at it.
func (g *generation) leavesBelow(view uint64, head voting.Head, orAt bool) []voting.Vote {
	return slices.DeleteFunc(slices.Clone(g.leaves[view]), func(v voting.Vote) bool {
		return ranksBelow(head, v.Head()) || !orAt && !ranksBelow(v.Head(), head)
	})
}

func ranksBelow(a, b voting.Head) bool {
	return a.View < b.View || a.View == b.View && a.Index < b.Index
}

// extends reports whether a block is another, or follows it. One that was never seen on offer may.
func (t *witness) extends(later, earlier voting.Point) bool {
	for later.Index > earlier.Index {
		b := t.blocks[later]
		if b == nil {
			return true
		}
		later = b.parent
	}
	return later == earlier
}

// pointAt finds an entry on the chain of a block, if the offers that were seen lead back to it.
func (t *witness) pointAt(end voting.Point, index uint64) (voting.Point, bool) {
	for end.Index > index && t.blocks[end] != nil {
		b := t.blocks[end]
		end = b.parent
		for _, link := range b.links {
			if end.Index < index {
				end = link.After(end)
			}
		}
	}
	return end, end.Index == index
}
