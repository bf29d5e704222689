package engine

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/support/canon"
)

// A snapshot replaces a keeper's whole state, so it takes the seals of two keepers, of whom one is sound.
// All make the same snapshots, and seal their latest in their beats. Each compacts its log only once it
// has a second seal, and stores that, since its signer may be down when the snapshot is needed.

// snapshotTicks is how long a snapshot may take to start coming. A keeper is sent one no more often.
const snapshotTicks = 3 * second / 2

// arrivingSnapshotTicks is how long one may take on a thin link. A faulty keeper that drips bytes holds a refill up for as long.
const arrivingSnapshotTicks = 45 * second

var errUnsealed = errors.New("no second keeper has signed the snapshot that it was sent")

// Snapshot is the Machine's state after a committed entry.
type Snapshot struct {
	At    voting.Point
	Stamp int64
	// Generation is the one in which the next entry is.
	Generation voting.Generation
	State      []byte
	Seals      []Seal
	// hash is set by DecodeMessage, which runs beside the Node.
	hash voting.Digest
}

// Hash is what a seal signs. It covers all but the seals.
func (s *Snapshot) Hash() voting.Digest {
	frame := canon.New("record-snapshot").Uint(s.At.Index).Bytes(s.At.Hash[:]).Uint(uint64(s.Stamp))
	return frame.Bytes(s.Generation.Hash()).SumAfter(s.State)
}

// Seal is a keeper's signature of a snapshot's hash.
type Seal struct {
	Keeper    uint64
	Hash      voting.Digest
	Signature [ed25519.SignatureSize]byte
}

type snapshots struct {
	// stored is the index of the one in the log. seal is of the latest, stored or not.
	stored uint64
	seal   Seal
	// storedSeals are those in the log.
	storedSeals []Seal
	// A compaction waits for its entry to be reported as applied, and then, as next, for a second seal.
	index uint64
	state []byte
	next  *Snapshot

	// One was last asked of source, at askedTick. It is awaited until it comes or is given up.
	// The next is asked of the same keeper, unless that has been passedOver for failing.
	source, passedOver uint64
	askedTick          int64
	awaited            bool
	failures           failures
	transferring       bool
	failure            error // why the last one was not installed
}

func (n *Node) sealOf(hash voting.Digest) Seal {
	seal := Seal{Keeper: n.cfg.ID, Hash: hash}
	copy(seal.Signature[:], n.cfg.Keys.Sign(hash[:]))
	return seal
}

func (n *Node) sealSnapshot(s *Snapshot) { n.snapshots.seal, n.beatsDue = n.sealOf(s.Hash()), true }

// findSeals returns up to two keepers' seals of a hash, from those given and from the beats.
// Only keepers that may still take part count, since the key of one that was replaced may be anybody's.
func (n *Node) findSeals(hash voting.Digest, given ...Seal) (seals []Seal) {
	for _, l := range n.links {
		given = append(slices.Clip(given), l.beat.Seal)
	}
	signers := append(n.peers(), n.self)
	for _, s := range given {
		if !slices.ContainsFunc(signers, func(l *link) bool { return l.id == s.Keeper }) { // guard: seal-is-a-members
			continue
		}
		if s.Keeper != n.cfg.ID && n.floor.hasRetired(s.Keeper) { // guard: seal-is-not-retired
			continue
		}
		if !n.floor.Has(n.cfg.ID) && !n.isNamed(s.Keeper) && !n.mayNeedLeaversSeal(seals) { // guard: one-seal-is-named
			continue
		}
		isNew := len(seals) == 0 || len(seals) == 1 && seals[0].Keeper != s.Keeper
		if s.Hash == hash && isNew && n.cfg.Keys.Verify(s.Keeper, hash[:], s.Signature[:]) {
			seals = append(seals, s)
		}
	}
	return seals
}

// mayNeedLeaversSeal is for a newcomer, which has no floor that tells a keeper that is leaving from one that has left.
// Only one leaves at a time, and in a roster of four or more, any quorum has two others.
func (n *Node) mayNeedLeaversSeal(found []Seal) bool {
	isUnnamed := func(s Seal) bool { return !n.isNamed(s.Keeper) }
	return len(n.cfg.Members) < 4 && !slices.ContainsFunc(found, isUnnamed)
}

// Compact replaces the entries up to index with the Machine's state after
// that entry, as soon as the entry has been reported as applied and another keeper has the same state.
func (n *Node) Compact(index uint64, state []byte) {
	if s := &n.snapshots; index > max(s.index, s.stored) {
		s.index, s.state, s.next = index, state, nil
		n.compactIfSealed()
	}
}

func (n *Node) compactIfSealed() {
	s := &n.snapshots
	if s.index <= s.stored || s.index > n.applying.applied {
		return
	}
	if s.next == nil {
		at := n.chain.at(s.index)
		s.next = &Snapshot{At: at.point, Stamp: at.Stamp, Generation: n.eras[n.eraAfter(s.index)].Generation, State: s.state}
		n.sealSnapshot(s.next)
	}
	isSealed := func(l *link) bool { return l.beat.Seal.Hash == s.seal.Hash }
	alone := slices.Equal(n.roster(), []uint64{n.cfg.ID})
	if !alone && !slices.ContainsFunc(n.links, isSealed) {
		return
	}
	s.next.Seals = n.findSeals(s.seal.Hash, s.seal)
	if !alone && len(s.next.Seals) < 2 {
		return
	}
	// A keeper that is just behind is spared the snapshot. One that has not reached the last would keep the log growing for ever.
	through := s.index
	for _, l := range n.links {
		if l != n.self && n.isLive(l) && n.pace.KeepsUp(l.id) && l.beat.Committed >= s.stored {
			through = min(through, l.beat.Committed)
		}
	}
	n.chain.dropBefore(through)
	n.refills.snapshot()
	n.eras = n.eras[n.eraAfter(through):]
	n.persist(Write{compact: s.next, through: through})
	s.stored, s.storedSeals, s.state, s.next = s.index, s.next.Seals, nil, nil
}

// renewSeals stores the snapshot again with another voter's seal, unless it has one. A keeper that needs
// it counts none of a keeper that has left, and in a pair nobody else could give it a second.
func (n *Node) renewSeals(voter *link) {
	s, g := &n.snapshots, n.state.Generation
	if len(s.storedSeals) == 0 || voter.beat.Seal.Hash != s.storedSeals[0].Hash || !g.Has(voter.id) || !g.Has(n.cfg.ID) || n.written < n.writes {
		return
	}
	isOthers := func(seal Seal) bool { return seal.Keeper != n.cfg.ID && g.Has(seal.Keeper) }
	if slices.ContainsFunc(s.storedSeals, isOthers) { // guard: seals-are-renewed
		return
	}
	seal := voter.beat.Seal
	if seal.Keeper != voter.id || !n.cfg.Keys.Verify(seal.Keeper, seal.Hash[:], seal.Signature[:]) {
		return
	}
	snapshot, err := readSnapshot(n.cfg.Log)
	if err != nil {
		n.halt(err)
		return
	}
	snapshot.Seals = []Seal{n.sealOf(seal.Hash), seal}
	s.storedSeals = snapshot.Seals
	n.persist(Write{compact: snapshot, through: n.chain.base()})
}

// eraAfter finds the generation of the entry after an index, from the chain's base on.
func (n *Node) eraAfter(index uint64) int {
	if later := slices.IndexFunc(n.eras, func(e era) bool { return e.Root.Index > index }); later >= 0 {
		return later - 1
	}
	return len(n.eras) - 1
}

// tickSnapshots asks for one if another keeper no longer has the entries that this one lacks, and none come.
func (n *Node) tickSnapshots() {
	s := &n.snapshots
	if s.transferring || s.askedTick != 0 && n.waitsForSnapshot(n.link(s.source)) {
		return
	}
	if s.awaited {
		s.failures.add(s.askedTick)
	}
	if s.awaited || s.failure != nil {
		s.passedOver = s.source
	}
	s.awaited = false
	if n.fetching.commit != nil && n.isFetchingWell() || n.succession.bequest.Busy {
		return
	}
	// The Machine looks for its own last entry behind a snapshot, so it must have that first.
	if n.applying.applied < n.committed { // guard: replay-before-snapshot
		return
	}
	sources := slices.DeleteFunc(slices.Clone(n.links), func(l *link) bool { return !n.isLive(l) || l.beat.Base <= n.committed })
	if len(sources) == 0 {
		s.failures, s.failure = failures{}, nil
		return
	}
	source := sources[n.cfg.ID%uint64(len(sources))] // so that keepers which are refilled together share no link
	if s.source != 0 {
		source = n.firstFrom(s.source, func(l *link) bool { return slices.Contains(sources, l) })
	}
	if source.id == s.passedOver {
		source = n.firstFrom(source.id+1, func(l *link) bool { return slices.Contains(sources, l) })
	}
	s.source, s.askedTick, s.awaited = source.id, n.ticks, true
	n.send(source, &Ask{Snapshot: true})
}

// waitsForSnapshot gives a keeper that drips bytes its long wait only once in a while, or it could keep this one behind for good.
func (n *Node) waitsForSnapshot(source *link) bool {
	s, arrivingTicks := &n.snapshots, arrivingSnapshotTicks
	if n.ticks < source.overranUntil { // guard: drip-counts-once
		arrivingTicks = 0
	}
	if s.awaited && n.ticks-s.askedTick == arrivingSnapshotTicks {
		source.overranUntil = n.ticks + deposedTicks
	}
	return n.waitsFor(source, s.askedTick, snapshotTicks, arrivingTicks, s.failures)
}

func (n *Node) sendSnapshot(to *link) {
	if n.ticks < to.snapshotTick || !Wrote(n.cfg.Log.SnapshotData()) {
		return
	}
	to.snapshotTick = n.ticks + snapshotTicks/2
	snapshot, err := readSnapshot(n.cfg.Log)
	n.halt(err)
	if err == nil {
		n.send(to, snapshot)
	}
}

func (n *Node) takeSnapshot(from *link, m *Snapshot) {
	s := &n.snapshots
	if s.transferring || s.askedTick == 0 || m.At.Index <= n.committed || !s.awaited && from.id == s.source {
		return
	}
	s.awaited = s.awaited && from.id != s.source
	snapshot := *m
	if m.hash == (voting.Digest{}) {
		snapshot.hash = m.Hash()
	}
	snapshot.Seals = n.findSeals(snapshot.hash, m.Seals...)
	if len(snapshot.Seals) < 2 && !n.isSoleSource(from) { // guard: snapshot-has-two-seals
		s.failure = errUnsealed
		return
	}
	if n.wouldBeAloneUnsure(m.Generation.Roster) {
		return
	}
	if n.ticks-s.askedTick > pauseTicks {
		s.passedOver = from.id // another may be quicker, if a second snapshot is needed
	}
	if n.chain.holds(m.At) || len(m.State) == 0 {
		n.install(&snapshot)
		return
	}
	s.transferring = true
	n.out.Transfer = &Transfer{from.id, &snapshot}
	n.cfg.Logger.Info("receiving a snapshot", "from", from.id, "index", m.At.Index)
}

// isSoleSource reports whether no other keeper can have the record, as when a lone keeper is joined by others,
// or one of a pair has a disk that is empty or known to be old.
func (n *Node) isSoleSource(source *link) bool {
	if slices.Equal(n.knownVoters(), []uint64{source.id}) && !n.isBelowFloor() {
		return !n.wantsSecondWord(source)
	}
	if n.self.standing > Empty && !n.isBelowFloor() {
		return false
	}
	mayHaveIt := func(l *link) bool { return l != source && l != n.self && (l.run == 0 || l.standing > Empty) }
	if n.floor.Has(n.cfg.ID) && n.count(n.floor.Roster, mayHaveIt) > 0 {
		return false
	}
	return n.count(n.cfg.Members, mayHaveIt) == 0
}

// Transfer is a snapshot that the Machine must prepare for.
type Transfer struct {
	from     uint64
	snapshot *Snapshot
}

// Run calls the machine's Prepare. It may run beside the Node.
func (t *Transfer) Run(ctx context.Context, machine consensus.Machine) error {
	return machine.Prepare(ctx, t.from, t.snapshot.State)
}

// Transferred reports the result of a Transfer's Run.
func (n *Node) Transferred(t *Transfer, err error) {
	n.snapshots.transferring, n.snapshots.failure = false, err
	if err != nil {
		n.cfg.Logger.Warn("could not copy the history behind a snapshot", "from", t.from, "reason", err)
		return
	}
	n.install(t.snapshot)
}

// install takes a snapshot that two keepers have sealed.
func (n *Node) install(s *Snapshot) {
	if s.At.Index <= n.committed {
		return
	}
	isLater := !n.isFilled() || s.Generation.Number > n.state.Generation.Number
	if !isLater && s.Generation.Root != n.state.Generation.Root {
		n.halt(fmt.Errorf("%w: two keepers have entry %d in a generation %d that this one cannot reach", ErrForked, s.At.Index, s.Generation.Number))
		return
	}
	// The entries after it may be ones that this keeper has voted for, and so must keep.
	if n.chain.holds(s.At) { // guard: snapshot-keeps-votes
		n.commitThrough(s.At.Index)
		return
	}
	n.startAt(s)
	n.pool.clear()
	n.refills.snapshot()
	n.fetching.commit, n.fetching.base, n.fetching.floor = nil, nil, nil
	n.fetching.open, n.fetching.failures, n.fetching.source = false, failures{}, n.snapshots.source // a faulty keeper may be dripping its answer to the last ask
	if isLater {                                                                                    // guard: snapshot-keeps-state
		n.state = voting.Start(s.Generation)
		n.enterGeneration()
	}
	n.persistGeneration(Write{install: s, isApplied: s == n.succession.origin})
	n.leadIfFirst()
}

// startAt makes a snapshot all that the node holds.
func (n *Node) startAt(s *Snapshot) {
	n.chain, n.eras = newChain(s.At, s.Stamp), []era{{Generation: s.Generation}}
	n.committed, n.applying.queued = s.At.Index, s.At.Index
	n.snapshots = snapshots{stored: s.At.Index, storedSeals: s.Seals, source: n.snapshots.source, passedOver: n.snapshots.passedOver, transferring: n.snapshots.transferring}
	n.sealSnapshot(s)
}
