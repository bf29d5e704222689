package engine

import (
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// A signature never expires, so a roster that was once true can sign another future, and a small one needs few signers.
// So a keeper notes each new roster outside its data folder, as its floor. A disk that is below the floor signs nothing,
// and takes only the chain whose hashes lead to the floor's root. See journal/floor.md.

const formatFloor = 10

// floor is the generation in which a keeper first knew its latest roster. It has no roster until the keeper has known one.
type floor struct {
	voting.Generation
	// OpenedBy is the commit of its root, if the keeper had that. No other keeper may have it.
	OpenedBy voting.Certificate
	// Newest is the highest ID in any floor so far.
	Newest uint64
}

func (f *floor) isSet() bool { return len(f.Roster) > 0 }

// hasRetired reports whether a keeper has left. IDs rise, and are never used again.
func (f *floor) hasRetired(id uint64) bool { return id <= f.Newest && !f.Has(id) }

func readFloor(file consensus.File) (f floor, err error) {
	data, err := file.Read()
	if data != nil {
		err = decodeAs(formatFloor, data, &f)
	}
	if err != nil {
		// The cause is not wrapped, since the remedy for other damage is to move the data folder aside.
		return f, fmt.Errorf("this keeper's floor: %v; put another keeper's copy of that file in its place, or delete it if this keeper's disk is the one it last wrote to", err) //nolint:errorlint
	}
	return f, nil
}

// HasFloor reports whether a keeper has known a roster under this engine.
func HasFloor(file consensus.File) (bool, error) {
	f, err := readFloor(file)
	return f.isSet(), err
}

// isBelowFloor reports whether the disk is empty or old, and has yet to reach a roster that this keeper has known.
func (n *Node) isBelowFloor() bool {
	return n.floor.isSet() && (!n.isFilled() || n.state.Generation.Number < n.floor.Number) // guard: floor-binds
}

// latestGeneration returns the keeper's own, or its floor while it is below that.
func (n *Node) latestGeneration() voting.Generation {
	if n.isBelowFloor() {
		return n.floor.Generation
	}
	return n.state.Generation
}

// raiseFloor takes the state's generation if that has a new roster. It returns what stores the floor, or nil, which must
// run once the state is durable: a floor that no disk reaches would stop the record for good. For the same reason it waits
// for a commit, without which the others may be unable to reach the generation.
func (n *Node) raiseFloor() (store func() error) {
	g := n.state.Generation
	if !n.isFilled() || g.Number < n.floor.Number || slices.Equal(g.Roster, n.floor.Roster) {
		return nil
	}
	openedBy := n.commitOf(g.Number - 1)
	if len(openedBy) == 0 && n.committed <= g.Root.Index {
		return nil
	}
	n.floor = floor{Generation: g, OpenedBy: openedBy, Newest: max(n.floor.Newest, slices.Max(g.Roster))}
	file, data := n.cfg.Floor, encodeAs(formatFloor, &n.floor)
	return func() error {
		if err := file.Write(data); err != nil {
			return fmt.Errorf("writing this keeper's floor, for which its key folder must be writable: %w", err)
		}
		return nil
	}
}

// traceFloor follows the floor's root back to the chain. It halts a keeper whose committed entries lead elsewhere.
func (n *Node) traceFloor() {
	f, g := &n.fetching, n.state.Generation
	var strays bool
	if n.isBelowFloor() {
		if f.floor == nil {
			f.floor = newPath(voting.Head{Point: n.floor.Root})
		}
		strays = n.committed >= n.floor.Root.Index || n.trace(f.floor) == diverges
	} else {
		f.floor = nil
		strays = n.floor.isSet() && g.Number == n.floor.Number && g.Root != n.floor.Root || n.isForeign(n.floor.Root)
	}
	if strays { // guard: halt-off-the-floor
		n.halt(fmt.Errorf("%w: this disk's entries up to %d do not lead to entry %d, after which this keeper has known the keepers %v",
			ErrForked, n.committed, n.floor.Root.Index, n.floor.Roster))
	}
}

// closesTowardsFloor reports whether an entry is the next closing on the way to the floor. No other commit is of use
// there, and one with a false view would outrank the true ones.
func (n *Node) closesTowardsFloor(at voting.Point) bool {
	p := n.fetching.floor
	if p == nil || n.trace(p) != traced {
		return false
	}
	for index := n.committed + 1; index <= p.parent.Index; index++ {
		if m := n.chain.at(index); m.Kind == Closing {
			return m.point == at
		}
	}
	i := slices.IndexFunc(p.steps, func(s step) bool { return s.Kind == Closing })
	return i >= 0 && p.steps[i].point == at
}

// wantsSecondWord reports whether a keeper could sign any future for a generation that others may have seen end, as its only voter
// or with retired keys. A newcomer has no floor to check that by, so such commits count only if another keeper passes them on.
func (n *Node) wantsSecondWord(from *link) bool {
	if n.self.standing >= Vouched || n.isBelowFloor() || !slices.Equal(n.roster(), []uint64{from.id}) && !n.restsOnRetiredKeys() {
		return false
	}
	mayKnowBetter := func(l *link) bool {
		return l != n.self && l != from && (l.run == 0 || l.beat.For == 0 || l.beat.Generation > n.state.Generation.Number)
	}
	return n.count(n.cfg.Members, mayKnowBetter) > 0 // guard: lone-word-is-seconded
}

// restsOnRetiredKeys reports whether a newcomer is passing through a generation in which one keeper and those that have left are a majority.
// Under four keepers it cannot tell, since the present quorum may be one that stays and one that is leaving.
func (n *Node) restsOnRetiredKeys() bool {
	g := n.state.Generation
	if g.Has(n.cfg.ID) || len(n.cfg.Members) < 4 {
		return false
	}
	retired := n.count(g.Roster, func(l *link) bool { return l.id < n.cfg.ID && !n.isNamed(l.id) })
	return retired > 0 && retired+1 >= g.Majority() // guard: retired-keys-are-no-quorum
}

// isSeconded reports whether two keepers that have not left show a commit of one entry. It takes the lower view, as a false one could outrank the closing.
func (n *Node) isSeconded(from *link, head voting.Head) bool {
	showsIt := func(l *link) bool {
		theirs := n.state.Generation.HeadOf(l.beat.CommitProof)
		return l != from && l != n.self && n.isNamed(l.id) && theirs.Point == head.Point && !theirs.Below(head)
	}
	return n.isNamed(from.id) && slices.ContainsFunc(n.links, showsIt) // guard: named-keepers-second
}

func (n *Node) waitingForFloor() string {
	return fmt.Sprintf("this keeper's disk is an old copy that no vouch can help, since it has known the keepers %v after entry %d; it waits to be filled",
		n.floor.Roster, n.floor.Root.Index)
}
