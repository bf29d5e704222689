package recordsim

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/consensus/voting"
)

// Promise names a checker.
type Promise string

// What the record promises, while its faults are no more than its roster bears.
const (
	NoFork             Promise = "no fork"
	NothingLost        Promise = "nothing confirmed is lost"
	FreshReads         Promise = "no read is stale"
	BoundedTime        Promise = "record time is bounded"
	OrderedRosters     Promise = "only the operator changes the keepers"
	NoSoundKeeperNamed Promise = "no sound keeper is accused"
	NoSoundKeeperHalts Promise = "no sound keeper halts"
	Progress           Promise = "the record runs"
	InService          Promise = "a sound keeper with a quorum stays in service"
	SoundLeadersStay   Promise = "a liar alone replaces no sound leader"
	OldDisksShow       Promise = "an old disk shows where it ended"
	// ForksHalt holds beyond those faults.
	ForksHalt Promise = "a keeper that meets two histories halts"
)

// The steps of the argument for those promises, which fail far sooner.
const (
	KeptWord     Promise = "a keeper keeps its word"
	RealQuorums  Promise = "a keeper believes only a quorum"
	OneChain     Promise = "no two certificates conflict"
	NoHiddenLock Promise = "no quorum could hide a commit"
)

// Violation is a broken promise.
type Violation struct {
	Promise Promise
	Detail  string
}

func (v *Violation) Error() string { return fmt.Sprintf("%q is broken: %s", v.Promise, v.Detail) }

func (w *world) breaks(promise Promise, format string, args ...any) {
	if w.broken == nil {
		w.broken = &Violation{promise, fmt.Sprintf("at %d ms, ", w.nowMs) + fmt.Sprintf(format, args...)}
		w.tracef("%v", w.broken)
	}
}

// expect checks a promise that holds only within the roster's bounds.
func (w *world) expect(holds bool, promise Promise, describe func() string) {
	if !holds && w.setting.isBorne() {
		w.breaks(promise, "%s", describe())
	}
}

// checkApplied takes the state that a sound keeper has just reached.
func (w *world) checkApplied(k *keeper, s *state) {
	h := &w.history
	switch {
	case s.parent == h.latest():
		h.confirmed = append(h.confirmed, s)
		w.checkStamp(s)
	case s.height >= len(h.confirmed) || h.confirmed[s.height] != s:
		w.forked = true
		w.expect(false, NoFork, func() string {
			return fmt.Sprintf("%v has applied %q as entry %d, where another has applied %q", k, s.item, s.index, h.confirmed[min(s.height, len(h.confirmed)-1)].item)
		})
	}
}

func (w *world) checkRestored(k *keeper, before, after *state) {
	w.expect(w.history.latest().follows(after) || after.follows(w.history.latest()), NoFork, func() string {
		return fmt.Sprintf("%v has restored a snapshot of another history", k)
	})
	if !after.follows(before) {
		w.note("history replaced by a snapshot", k)
		w.expect(false, NothingLost, func() string { return fmt.Sprintf("a snapshot has taken entry %d from %v", before.index, k) })
	}
}

// bounds say how far a stamp may be from true time.
type bounds struct {
	// isOff is set once too many clocks have been wrong for any bound to hold.
	isOff bool
	// restarts counts those of sound keepers.
	restarts int64
}

// A lying leader's stamps may be this far from the clocks. Each restart of a keeper lets it go restartAllowanceMs further ahead.
const (
	liarAheadMs, liarBehindMs = 1000, 4000
	restartAllowanceMs        = 31_000
)

// checkStamp holds an entry's stamp between the times at which it was proposed and applied.
func (w *world) checkStamp(s *state) {
	w.expect(s.stamp >= s.parent.stamp && s.index > s.parent.index, BoundedTime, func() string {
		return fmt.Sprintf("entry %d is stamped %d ms before entry %d", s.index, s.parent.stamp-s.stamp, s.parent.index)
	})
	if w.bounds.isOff {
		return
	}
	aheadMs, behindMs := int64(recordtime.MaxClockErrorMs), int64(recordtime.MaxClockErrorMs)
	if w.liar != nil {
		aheadMs, behindMs = aheadMs+liarAheadMs+w.bounds.restarts*restartAllowanceMs, behindMs+liarBehindMs
	}
	w.expect(s.stamp <= w.trueMs()+aheadMs, BoundedTime, func() string {
		return fmt.Sprintf("entry %d is stamped %d ms ahead", s.index, s.stamp-w.trueMs())
	})
	proposedMs, known := w.clients.proposedMs[s.item]
	w.expect(!known || s.stamp >= proposedMs-behindMs, BoundedTime, func() string {
		return fmt.Sprintf("entry %d is stamped %d ms before it was proposed", s.index, proposedMs-s.stamp)
	})
}

func (w *world) checkReads(k *keeper, out engine.Output) {
	k.readsDone = out.ReadsDone
	for len(k.reads) > 0 && k.reads[0].round <= max(out.ReadsDone, out.ReadsFailed) {
		r := k.reads[0]
		k.reads = k.reads[1:]
		if r.round > out.ReadsDone {
			continue
		}
		w.counts["read"]++
		w.expect(k.machine.state.height >= r.confirmed.height, FreshReads, func() string {
			return fmt.Sprintf("a read at %v ends at entry %d, and entry %d was confirmed before it began", k, k.machine.state.index, r.confirmed.index)
		})
	}
}

// checkRoster takes a generation that a sound keeper has entered.
func (w *world) checkRoster(k *keeper, g *generation) {
	w.expect(w.changes.wasOrdered(g.Roster) || slices.Equal(g.Roster, w.history.origin.order.Voters), OrderedRosters, func() string {
		return fmt.Sprintf("%v follows the roster %v", k, g.Roster)
	})
}

func (w *world) checkAccusation(k *keeper, accused uint64) {
	w.note("liar named", k, accused)
	if !w.isLiar(accused) {
		w.breaks(NoSoundKeeperNamed, "%v accuses keeper %d", k, accused)
	}
}

// checkHalt allows a halt for a fork that there is. In a pair, the other keeper's word must do.
func (w *world) checkHalt(k *keeper) {
	mayBeForked := !w.setting.isBorne() || w.liar != nil && w.setting.Keepers == 2
	if !mayBeForked || !errors.Is(k.halt, engine.ErrForked) {
		w.breaks(NoSoundKeeperHalts, "%v has halted: %v", k, k.halt)
	}
}

// word is what a sound keeper has signed in its latest view, since its disk was last replaced.
type word struct {
	generation, view uint64
	stored, locked   voting.Point
}

// checkOffer allows a sound keeper to lead a view in one run only. An old disk may have forgotten that.
func (w *world) checkOffer(k *keeper, v voting.Vote) {
	s := k.State()
	if k.face != nil || !v.IsSure() || s.View != v.View || v.After < s.Generation.Root.Index {
		return
	}
	if led := k.led; led.process != k.process && led.root == s.Generation.Root && led.view == v.View {
		w.breaks(KeptWord, "%v leads view %d again after a restart", k, v.View)
	}
	k.led = tenure{k.process, s.Generation.Root, v.View}
}

// tenure is a view in which a process has offered blocks.
type tenure struct {
	process *process
	root    voting.Point
	view    uint64
}

// checkList allows only one run of a keeper to sign under a list of runs.
func (w *world) checkList(k *keeper, v voting.Vote) {
	if v.IsSure() {
		return
	}
	entry := listing{k.id, v.Runs}
	if earlier := w.witness.listed[entry]; earlier != nil && earlier != k.process {
		w.breaks(KeptWord, "two runs of %v sign under one list", k)
	}
	w.witness.listed[entry] = k.process
}

// checkHeld takes a keeper's first vote of a round for a block, which its disk must hold, unless a commit has ruled that chain out.
func (w *world) checkHeld(k *keeper, g *generation, v voting.Vote) {
	s := k.State()
	if s.Generation.Root != g.Root || s.View != v.View || v.Block == g.Root || !w.witness.extends(v.Block, s.CommitHead().Point) {
		return
	}
	wasOffered := w.witness.blocks[v.Block] != nil || g.LeaderOf(v.View) == k.id || len(g.Roster) == 1
	isHeld := wasOffered && k.lastStored() >= v.Block.Index && w.witness.extends(s.Tip, v.Block)
	w.expect(isHeld || w.snapshotRulesOut(k, g, v.Block), KeptWord, func() string {
		return fmt.Sprintf("%v votes for entry %d, which it does not hold", k, v.Block.Index)
	})
}

// snapshotRulesOut reports whether a block has left the committed chain by the entry at which a keeper's log starts.
// A snapshot brings no commit, and may lie inside a block.
func (w *world) snapshotRulesOut(k *keeper, g *generation, block voting.Point) bool {
	first, _ := k.log.FirstIndex() // it cannot fail
	commit, _ := highest(g.locked, func(voting.Head) bool { return true })
	committed, isCommitted := w.witness.pointAt(commit.Point, first-1)
	voted, isKnown := w.witness.pointAt(block, first-1)
	return isCommitted && isKnown && voted != committed
}

func (d word) precedes(generation, view uint64) bool {
	return d.generation < generation || d.generation == generation && d.view < view
}

func (w *world) checkWord(k *keeper, g *generation, v voting.Vote) {
	d := &k.word
	switch {
	case k.Standing() == engine.Empty:
		w.breaks(KeptWord, "%v votes with an empty disk", k)
	case v.IsSure() && k.isOld && k.Standing() != engine.Current && v.Kind != voting.Complaint:
		w.breaks(KeptWord, "%v says that it is sure of an old disk", k)
	case v.Kind == voting.Complaint:
		return
	case d.precedes(g.Number, v.View):
		*d = word{generation: g.Number, view: v.View}
	case d.generation != g.Number || d.view != v.View:
		w.breaks(KeptWord, "%v votes in view %d of generation %d, after view %d of generation %d", k, v.View, g.Number, d.view, d.generation)
	}
	w.checkList(k, v)
	if v.Kind == voting.Stored && v.Block != d.stored || v.Kind == voting.Locked && v.Block != d.locked {
		w.checkHeld(k, g, v)
	}
	switch v.Kind {
	case voting.Stored:
		w.expect(v.Block.Index >= d.stored.Index && (v.Block == d.stored || v.Block.Index > d.stored.Index), KeptWord, func() string {
			return fmt.Sprintf("%v stores up to entry %d after entry %d, in view %d", k, v.Block.Index, d.stored.Index, v.View)
		})
		d.stored = v.Block
	case voting.Locked:
		d.locked = v.Block
	}
}

// checkMemory compares a keeper that has just started with what it has signed.
func (w *world) checkMemory(k *keeper) {
	s, d := k.State(), k.word
	if k.face != nil || d.precedes(s.Generation.Number, s.View) || d == (word{}) {
		return
	}
	inView := s.Generation.Number == d.generation && s.View == d.view
	lock := s.LockHead()
	holdsLock := d.locked == voting.Point{} || lock.View == d.view && lock.Index >= d.locked.Index
	holdsBlock := d.stored == voting.Point{} || s.Begun && s.Tip.Index >= d.stored.Index
	if !inView || !holdsLock || !holdsBlock {
		w.breaks(KeptWord, "%v has forgotten its votes in view %d of generation %d", k, d.view, d.generation)
	}
}

// checkDiskEnd takes a keeper that has just started. An operator vouches by what it shows, so that must stay until it can have rejoined.
func (w *world) checkDiskEnd(k *keeper) {
	if !k.isOld || k.Standing() != engine.Restarted || k.State().Generation.Number > k.forgotten {
		return
	}
	shown := k.Status().Disk
	k.ended = cmp.Or(k.ended, shown)
	if shown != k.ended {
		w.breaks(OldDisksShow, "%v shows entry %d, and its old disk ended at %d", k, shown.Index, k.ended.Index)
	}
}

// checkBeliefs compares a sound keeper's lock, commit and view with what the others have signed. A lone keeper sends no votes.
func (w *world) checkBeliefs(k *keeper) {
	g := w.generationOf(k)
	if g == nil || len(g.Roster) == 1 {
		return
	}
	s, last := k.State(), &k.seen
	isReal := func(kind voting.Kind, head voting.Head) bool {
		return head.View == 0 || g.couldCertify(voting.Statement{Kind: kind, View: head.View, Block: head.Point})
	}
	if commit := s.CommitHead(); commit != last.commit {
		last.commit = commit
		if !isReal(voting.Locked, commit) {
			w.breaks(RealQuorums, "%v commits entry %d in view %d", k, commit.Index, commit.View)
		}
	}
	if lock := s.LockHead(); lock != last.lock {
		last.lock = lock
		if !isReal(voting.Stored, lock) && !isReal(voting.Locked, lock) {
			w.breaks(RealQuorums, "%v locks entry %d in view %d", k, lock.Index, lock.View)
		}
	}
	if s.View != last.view {
		last.view = s.View
		w.tracef("  %v is in view %d of generation %d, led by %d", k, s.View, g.Number, g.LeaderOf(s.View))
		for _, v := range s.Warrant { // its own complaint may have ended the view before it was sent
			if v.Keeper == k.id {
				g.wantedView = max(g.wantedView, v.View)
			}
		}
		if s.View > max(g.wantedView, voting.FirstView) && len(g.Roster) > 2 {
			w.breaks(RealQuorums, "%v is in view %d, which no sound keeper has asked for", k, s.View)
		}
	}
}

// checkCertificate compares a certificate that has just become possible with the others.
func (w *world) checkCertificate(g *generation, about voting.Statement) {
	head := about.Head()
	conflict := func(earlier, later voting.Head) {
		if ranksBelow(later, earlier) {
			return
		}
		w.expect(w.witness.extends(later.Point, earlier.Point), OneChain, func() string {
			return fmt.Sprintf("in generation %d, entry %d of view %d does not follow entry %d of view %d", g.Number, later.Index, later.View, earlier.Index, earlier.View)
		})
	}
	if about.Kind == voting.Locked {
		for _, stored := range g.stored {
			conflict(head, stored)
		}
		for view := head.View + 1; view <= g.leftFor; view++ {
			w.checkLeaves(g, view)
		}
		return
	}
	if b := w.witness.blocks[head.Point]; b != nil && head.Point != g.Root && b.parent != g.Root {
		parent := w.witness.blocks[b.parent]
		w.expect(parent == nil || parent.last().Kind != engine.Closing, OneChain, func() string {
			return fmt.Sprintf("in generation %d, entry %d follows a closing", g.Number, head.Index)
		})
	}
	// Those before have been compared with each other, so the highest stand for the rest.
	if locked, found := highest(g.locked, func(h voting.Head) bool { return !ranksBelow(head, h) }); found {
		conflict(locked, head)
	}
	if other, found := highest(g.stored, func(h voting.Head) bool { return h.View == head.View && h != head }); found {
		conflict(other, head)
		conflict(head, other)
	}
}

func highest(heads []voting.Head, fits func(voting.Head) bool) (best voting.Head, found bool) {
	for _, head := range heads {
		if fits(head) && (!found || ranksBelow(best, head)) {
			best, found = head, true
		}
	}
	return best, found
}

// checkLeaves looks for a quorum that has left for a view with locks below an earlier view's commit.
func (w *world) checkLeaves(g *generation, view uint64) {
	commit, _ := highest(g.locked, func(h voting.Head) bool { return h.View < view })
	w.expect(w.quorum(g, g.leavesBelow(view, commit, false)) == nil, NoHiddenLock, func() string {
		return fmt.Sprintf("view %d of generation %d could begin below entry %d of view %d", view, g.Number, commit.Index, commit.View)
	})
}
