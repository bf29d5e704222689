package engine

import (
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/voting"
)

// ErrForked is why a keeper halts that has met two committed histories. It takes more faults than the roster bears.
var ErrForked = errors.New("the keepers have committed two histories")

// convictIfContradicts names a keeper that has backed two chains, and shows the others the proof.
func (n *Node) convictIfContradicts(a, b voting.Checked) {
	if !a.Contradicts(b) { // guard: two-votes-convict
		return
	}
	culprit := n.link(a.Vote().Keeper)
	if culprit.signedTwoHistories {
		return
	}
	culprit.signedTwoHistories = true
	proof, g := &Proof{a.Vote(), b.Vote()}, n.state.Generation
	n.broadcast(proof)
	text := fmt.Sprintf("in view %d of generation %d, keeper %d signed two chains at entry %d; the generation is %x and the votes are %x",
		proof.First.View, g.Number, culprit.id, proof.First.Block.Index, encode(&g), encode(proof))
	n.cfg.Logger.Error("a keeper has signed two histories; replace it", "keeper", culprit.id, "proof", text)
	if n.cfg.OnFork != nil {
		n.cfg.OnFork(culprit.id, text)
	}
}

func (n *Node) takeProof(p *Proof) {
	g := n.state.Generation
	if !g.Has(p.First.Keeper) || n.link(p.First.Keeper).signedTwoHistories {
		return
	}
	first, ok := g.Check(p.First, n.cfg.Keys.Verify)
	other, otherOK := g.Check(p.Second, n.cfg.Keys.Verify)
	if ok && otherOK {
		n.convictIfContradicts(first, other)
	}
}

// compareOffers looks at the offer that another keeper took last, since a two-faced leader shows each keeper only one face.
func (n *Node) compareOffers(votes []voting.Vote) {
	v, found := voteOf(votes, voting.Offer)
	overlaps := func(o *offer) bool {
		return o.Vote.Block != v.Block && o.Vote.After < v.Block.Index && v.After < o.Vote.Block.Index
	}
	if !found || v.View != n.state.View || n.link(n.viewLeader()).signedTwoHistories {
		return
	}
	if !slices.ContainsFunc(n.view.taken, overlaps) && !slices.ContainsFunc(n.view.waiting, overlaps) {
		return
	}
	if checked, ok := n.state.Generation.Check(v, n.cfg.Keys.Verify); ok {
		n.compareOffer(checked)
	}
}

func (n *Node) compareOffer(c voting.Checked) {
	for _, offers := range [][]*offer{n.view.taken, n.view.waiting} {
		for _, o := range offers {
			n.convictIfContradicts(c, o.checked)
		}
	}
}

// isForeign reports whether another entry than this one is committed at its index.
func (n *Node) isForeign(p voting.Point) bool {
	return p.Index != 0 && n.chain.base() <= p.Index && p.Index <= n.committed && !n.chain.holds(p)
}

// disputes reports whether a keeper says that it has committed another history.
func (n *Node) disputes(l *link) bool { return n.isForeign(l.beat.Shared) }

// isStray reports whether a keeper takes itself for one of one or two voters, though there are more here. Beside a dispute, that is a
// whole machine that was put back, floor and all, and has gone on under its old roster. It is the one to stop, and is no witness even in a pair.
func (n *Node) isStray(l *link) bool {
	voters := len(l.beat.Runs)
	return voters <= 2 && voters < len(n.latestGeneration().Roster) && slices.Contains(l.beat.Runs, l.run) // guard: stray-is-no-witness
}

// compareHistories halts the node if a sound keeper has committed another history, or any keeper proves one.
func (n *Node) compareHistories(from *link) {
	if !n.disputes(from) || n.wantsSecondWord(from) {
		return
	}
	proof := from.beat.CommitProof
	for _, e := range n.eras {
		if e.Number < n.floor.Number { // guard: old-roster-halts-nobody
			continue
		}
		head := e.HeadOf(proof)
		passesClosing := len(e.closedBy) > 0 && head.Index > e.HeadOf(e.closedBy).Index
		if len(proof) == 0 || !n.isForeign(head.Point) && !passesClosing {
			continue
		}
		if certified, ok := e.Certify(proof, n.cfg.Keys.Verify); ok && certified.Commits() { // guard: halt-on-other-commit
			n.haltOnFork(e.Generation, proof)
		}
	}
	g := n.latestGeneration()
	witnesses := slices.DeleteFunc(slices.Clone(g.Roster), func(id uint64) bool { return !n.disputes(n.link(id)) || n.isStray(n.link(id)) })
	// A newcomer may only be passing through a pair's generation.
	mayBeOutgrown := n.self.standing < Vouched && len(n.cfg.Members) > 2 && len(witnesses) < 2 // guard: old-pair-is-no-witness
	if len(witnesses) >= g.Witnesses() && !mayBeOutgrown {                                     // guard: halt-on-two-words
		n.halt(fmt.Errorf("%w: keepers %v have others than this one's entries up to %d", ErrForked, witnesses, n.committed))
	}
}

// haltOnFork takes a commit of a generation that this keeper's committed chain contradicts.
func (n *Node) haltOnFork(g voting.Generation, other voting.Certificate) {
	signers := func(c voting.Certificate) (ids []uint64) {
		for _, v := range c {
			ids = append(ids, v.Keeper)
		}
		slices.Sort(ids)
		return ids
	}
	err := fmt.Errorf("%w: keepers %v have committed entry %d of generation %d on another chain than this keeper's, which is committed up to %d",
		ErrForked, signers(other), g.HeadOf(other).Index, g.Number, n.committed)
	own := n.commitOf(g.Number)
	if g.Number == n.state.Generation.Number {
		own = n.heldBy
	}
	both := slices.DeleteFunc(signers(own), func(id uint64) bool { return !slices.Contains(signers(other), id) })
	if len(both) > 0 {
		err = fmt.Errorf("%w; keepers %v signed for both, so one of them is faulty or had an old disk", err, both)
	}
	n.halt(err)
	if len(both) > 0 && errors.Is(n.err, ErrForked) {
		n.err = err
	}
}
