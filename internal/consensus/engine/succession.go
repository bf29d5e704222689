package engine

import (
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/support/canon"
)

// A record that began on Raft goes on here from the end of Raft's log, which stands for generation 0. That end, the origin,
// is this engine's first snapshot. So a node runs unfilled beside Raft until it has a snapshot with two seals: the origin
// that its own Machine has reached, or any that another keeper sends. Storing that replaces Raft's log, in one write.

type succession struct {
	// bequest is the latest. It stays zero in a node that succeeds nothing.
	bequest consensus.Bequest
	// origin is the bequest's, as a snapshot.
	origin *Snapshot
	// awake is set once there is an origin, or another keeper has spoken. Until then the node sends nothing.
	awake bool
}

// succeeds reports whether Raft still keeps this keeper's record.
func (n *Node) succeeds() bool { return n.cfg.Bequest != nil && !n.isFilled() }

func (n *Node) isDormant() bool { return n.succeeds() && !n.succession.awake && !n.floor.isSet() }

// inherit takes in how far Raft has come.
func (n *Node) inherit() {
	if !n.succeeds() {
		return
	}
	s := &n.succession
	s.bequest = n.cfg.Bequest()
	n.disk = s.bequest.Disk
	if !n.floor.isSet() { // with a floor, Raft does not run, and knows no time
		n.time.Inherit(s.bequest.Time) // guard: inherit-time
	}
	if s.bequest.Whole { // guard: inherit-disk
		n.whole, n.self.standing = true, Restarted
	}
	if s.bequest.Sure { // guard: inherit-rejoin
		n.closings.hasRejoined = true // in generation 0
	}
	for _, id := range s.bequest.Forkers {
		n.link(id).signedTwoHistories = true
	}
	if s.origin == nil && s.bequest.Origin != nil {
		s.origin, s.awake = snapshotAt(*s.bequest.Origin, 1), true
		n.sealSnapshot(s.origin)
	}
	n.succeedIfSealed()
}

// snapshotAt returns the first snapshot of a record.
func snapshotAt(o consensus.Origin, generation uint64) *Snapshot {
	hash := canon.New("record-origin").Bytes(o.Hash[:]).Uint(uint64(o.Stamp)).SumAfter(o.State)
	g := voting.Generation{Number: generation, Root: voting.Point{Index: o.Index, Hash: hash}, Roster: o.Roster, Leader: o.Roster[0]}
	return &Snapshot{At: g.Root, Stamp: o.Stamp, Generation: g, State: o.State}
}

// succeedIfSealed installs the origin once another keeper has sealed it too. Any keeper
// that leaves Raft can so fill all those that stay behind, which may then lack a quorum to reach the end.
func (n *Node) succeedIfSealed() {
	origin, own := n.succession.origin, n.snapshots.seal
	if origin == nil || n.isFilled() {
		return
	}
	isSealed := func(l *link) bool { return l.beat.Seal.Hash == own.Hash }
	alone := slices.Equal(origin.Generation.Roster, []uint64{n.cfg.ID})
	if !alone && !slices.ContainsFunc(n.links, isSealed) { // guard: origin-is-seconded
		return
	}
	origin.Seals = n.findSeals(own.Hash, own)
	if alone || len(origin.Seals) >= 2 { // guard: origin-has-two-seals
		n.install(origin)
	}
}

// leadIfFirst follows the installing of a snapshot. A keeper that is sure when it leaves Raft has never offered a block.
func (n *Node) leadIfFirst() {
	if n.succession.bequest.Sure && n.viewLeader() == n.cfg.ID {
		n.view.ledFrom = n.writes
	}
	n.succession = succession{}
}

// knownVoters returns the latest roster that the keeper has known, which may be Raft's.
func (n *Node) knownVoters() []uint64 {
	if n.succeeds() && !n.floor.isSet() {
		return n.succession.bequest.Voters
	}
	return n.latestGeneration().Roster
}

// waitingToSucceed is empty unless a sound keeper is known to have left Raft.
func (n *Node) waitingToSucceed() string {
	const text = "other keepers have changed from Raft to signed votes, and this one "
	s, left := &n.snapshots, 0
	for _, l := range n.links {
		if n.isLive(l) && l.beat.Base > 0 {
			left++
		}
	}
	switch {
	case s.failure != nil && (left > 1 || !errors.Is(s.failure, errUnsealed)):
		return fmt.Sprint(text, "cannot copy the history that it lacks: ", s.failure)
	case s.transferring || left > 1:
		return text + "is catching up with them"
	}
	return ""
}

// leftOnRaft returns the voters that are heard from, and have a disk that this engine has yet to take over.
func (n *Node) leftOnRaft() []uint64 {
	return slices.DeleteFunc(slices.Clone(n.roster()), func(id uint64) bool {
		l := n.link(id)
		return !n.isLive(l) || l.standing == Empty || l.beat.For == 0 || l.beat.Base > 0
	})
}
