package recordsim

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"kestrelgrid.example/assay/internal/consensus/engine"
)

// Setting is a roster, and the worst faults that strike it. Crashes, empty disks and bad networks strike all.
type Setting struct {
	Keepers int
	Liar    bool
	// OldDisks is how many keepers may at one time have been rolled back and not have rejoined.
	OldDisks int
	// Resizes lets the roster grow and shrink, to sizes that bear as much. Otherwise keepers are only replaced.
	Resizes bool
	// HasPast lets the roster go through any sizes before it has this one.
	HasPast bool
}

func (s Setting) String() string {
	return fmt.Sprintf("%d-keepers", s.Keepers) + strings.Repeat("-liar", btoi(s.Liar)) +
		strings.Repeat("-old", s.OldDisks) + strings.Repeat("-resized", btoi(s.Resizes)) + strings.Repeat("-past", btoi(s.HasPast))
}

func btoi(b bool) int {
	if b {
		return 1
	}
	return 0
}

// isBorne reports whether the record promises not to fork.
func (s Setting) isBorne() bool {
	faults := s.OldDisks + btoi(s.Liar)
	switch {
	case s.Keepers == 1:
		return faults == 0
	case s.Keepers == 2:
		return faults <= 1
	case s.Keepers%2 == 1:
		return faults <= 1 && !s.Liar
	}
	return faults <= 2
}

// Result is what a schedule did.
type Result struct {
	// Counts says how often each thing happened.
	Counts   map[string]int
	LengthMs int64
	// SlowestMs is the longest that keepers who had to make progress took over it.
	SlowestMs int64
	// Forked is set if sound keepers have applied two histories.
	Forked bool
}

// progressMs is how long keepers that must make progress have for it. Their timeouts have often doubled in the storm before.
const progressMs = 120 * second

// Run plays a seed's schedule: perhaps a siege, then storms, each followed by a lull in which as few keepers as must do have to serve, and then a calm.
// It returns a *Violation if a promise was broken. It describes all that happens to trace, unless that is nil.
func Run(setting Setting, seed uint64, trace io.Writer) (Result, error) {
	w := newWorld(setting, seed, trace)
	w.net.isThin = seed%thinSeeds == thinSeeds-1
	w.found()
	if w.chance(siegeShare) {
		w.siege()
	}
	for range pick(w, 1, 1, 2) {
		w.storm()
		w.lull()
	}
	w.calm()
	w.counts["entry confirmed"] = w.history.latest().height
	result := Result{w.counts, w.nowMs, w.slowestMs, w.forked}
	if w.broken != nil {
		return result, w.broken
	}
	return result, nil
}

func (w *world) found() {
	w.history.epochMs = pick[int64](w, 0, 2*second, 5*second)
	w.net.encodes, w.bounds.isOff = w.chance(0.1), w.chance(0.1)
	farMs, isUneven := pick[int64](w, 2, 10, 40, 100), w.chance(0.5)
	for from := range w.net.delayMs {
		for to := range w.net.delayMs {
			const sites = 3
			if isUneven {
				w.net.delayMs[from][to] = w.rand.Int64N(farMs)
			} else if from%sites != to%sites {
				w.net.delayMs[from][to] = farMs
			}
		}
	}
	founders := w.history.origin.order.Voters
	if w.setting.Liar && !w.setting.HasPast {
		w.newLiar(pick(w, 1, 2, pick(w, founders...)), pick(w, 1, 2, 2), w.foundedDisk())
		w.liar.faces[0].twin.blocksChanges = w.chance(0.3)
		w.repeat(60, w.liar.scheme)
	}
	for _, id := range founders {
		if !w.isLiar(id) {
			w.addKeeper(id, w.foundedDisk()).writeMs = w.rand.Int64N(8)
		}
	}
	w.startClients()
	w.repeat(100, w.operate)
	if w.setting.HasPast {
		w.livePast()
	}
	w.run(pick[int64](w, 0, second, second))
}

func (w *world) storm() {
	const fewestKinds = 3
	w.note("storm")
	w.isStormy, w.changes.isHeld = true, false
	kinds := shuffled(w, faults)[:fewestKinds+w.rand.IntN(len(faults)-fewestKinds)]
	if w.liar != nil {
		kinds = append(kinds, (*world).changeLies, (*world).changeLies)
		w.changeLies()
	}
	for _, k := range w.keepers {
		w.restart(k)
	}
	if w.setting.HasPast {
		kinds = append(kinds, (*world).goBack)
		w.goBack()
	}
	gapMs := pick[int64](w, 200, 700, 2*second)
	for end := w.nowMs + 2*second + w.rand.Int64N(6*second); w.nowMs < end && w.broken == nil; {
		pick(w, kinds...)(w)
		if w.setting.OldDisks > 0 {
			w.copyDisk()
		}
		w.run(w.rand.Int64N(gapMs))
	}
	w.isStormy = false
}

// mend ends the faults of a keeper's computer.
func (w *world) mend(k *keeper) {
	k.skewMs, k.writeMs, k.applyMs, k.transferMs, k.refusal = 0, min(k.writeMs, 8), 0, 0, nil
	k.diskHangs, k.machineHangs = false, false
	w.restart(k)
	w.resume(k)
}

// lull leaves just enough sound keepers in touch for the record to have to run. The liar goes on lying.
func (w *world) lull() {
	if !w.setting.isBorne() || w.broken != nil {
		return
	}
	w.changes.isHeld, w.net.weather = true, weather{}
	var talking []*keeper
	vouches := w.chance(0.5)
	for _, k := range shuffled(w, w.keepers) {
		if !w.mustRun(talking) {
			talking = append(talking, k)
			w.mend(k)
			if vouches {
				w.vouch(k)
			}
		}
	}
	if !w.mustRun(talking) {
		w.note("lull without a quorum")
		return
	}
	var side set
	for _, k := range talking {
		side |= setOf(k.id)
	}
	w.note("lull", side)
	if w.liar != nil && w.chance(0.6) {
		w.changeLies()
	}
	if w.chance(0.5) {
		w.net.partition(side)
	}
	for _, k := range talking {
		w.net.deaf[k.id] &^= side
	}
	w.expectService(talking)
	if w.chance(steadyShare) {
		w.expectSteadyService(talking)
	}
}

// mustRun reports whether some sound keepers make a quorum of the latest roster that any of them knows, and of all that may follow it.
func (w *world) mustRun(talking []*keeper) bool {
	var latest *generation
	var sure, whole set
	for _, k := range talking {
		if k.process == nil {
			continue
		}
		if g := w.generationOf(k); g != nil && (latest == nil || g.Number > latest.Number) {
			latest = g
		}
		if k.Standing() >= engine.Vouched {
			sure |= setOf(k.id)
		}
		if k.Standing() >= engine.Restarted {
			whole |= setOf(k.id)
		}
	}
	if latest == nil {
		return false
	}
	rosters := [][]uint64{latest.Roster}
	for _, o := range slices.Backward(w.changes.orders) {
		if slices.Equal(o.Voters, latest.Roster) {
			break
		}
		rosters = append(rosters, o.Voters)
	}
	return !slices.ContainsFunc(rosters, func(roster []uint64) bool {
		among := func(s set) int { return len((s & setOf(roster...)).ids()) }
		majority := majorityOf(len(roster))
		mayBeOld := len(roster) == 1 && len(w.changes.orders) > 0 // a lone disk cannot tell whether the record has grown
		return among(sure) < majority && (among(whole) < min(majority+1, len(roster)) || mayBeOld)
	})
}

// staying returns those of some keepers that are members, and have not been ordered out.
func (w *world) staying(keepers []*keeper) []*keeper {
	members := setOf(w.lastOrder().Voters...) & setOf(w.history.latest().order.Voters...)
	return slices.DeleteFunc(slices.Clone(keepers), func(k *keeper) bool { return !members.has(k.id) })
}

// expectService has each of some keepers commit an item and finish a read, if it is and stays a member.
func (w *world) expectService(keepers []*keeper) {
	var errands []*errand
	for _, k := range w.staying(keepers) {
		errands = append(errands, &errand{keeper: k, item: w.newItem(k.id)})
	}
	began := w.nowMs
	served := w.await(progressMs, func() bool {
		errands = slices.DeleteFunc(errands, w.advance)
		return len(errands) == 0
	})
	if !served {
		w.breaks(Progress, "%v has not served for %d s%s", errands[0].keeper, progressMs/second, w.describe())
	}
	w.slowestMs = max(w.slowestMs, w.nowMs-began)
}

// calm ends all faults. Every member must then rejoin and hold all that was confirmed, and a change of keepers must end.
func (w *world) calm() {
	if w.broken != nil {
		return
	}
	w.heal()
	w.changes.isHeld = false
	if w.liar != nil {
		w.liar.fallSilent()
	}
	for _, k := range w.keepers {
		w.mend(k)
		w.vouch(k)
	}
	switch {
	case w.forked:
		w.expectHalts()
		return
	case !w.setting.isBorne():
		return
	case !w.mustRun(w.keepers):
		w.note("calm without a quorum")
		return
	}
	confirmed := w.history.latest()
	if !w.await(progressMs, func() bool { return w.changes.wanted == nil || !w.mayFinishChange() }) {
		w.breaks(Progress, "the keepers have not become %v%s", w.changes.wanted, w.describe())
	}
	w.changes.isHeld = true
	if !w.mustRun(w.keepers) {
		return
	}
	w.expectService(w.keepers)
	for _, k := range w.running() {
		if slices.Contains(w.lastOrder().Voters, k.id) && !k.machine.state.follows(confirmed) {
			w.breaks(NothingLost, "%v lacks entry %d", k, confirmed.index)
		}
	}
}

// mayFinishChange reports whether enough of the wanted keepers are sound for them to be told that the change is done.
func (w *world) mayFinishChange() bool {
	wanted := w.changes.wanted
	sound := len(slices.DeleteFunc(slices.Clone(wanted), w.isLiar))
	return sound >= min(majorityOf(len(wanted))+1, len(wanted)) || sound == len(wanted)
}

// expectHalts waits until no two members that still run have different histories.
func (w *world) expectHalts() {
	const haltMs = 20 * second
	disagree := func() bool {
		members := slices.DeleteFunc(w.running(), func(k *keeper) bool { return !k.State().Generation.Has(k.id) })
		return slices.ContainsFunc(members, func(a *keeper) bool {
			return slices.ContainsFunc(members, func(b *keeper) bool {
				return !a.machine.state.follows(b.machine.state) && !b.machine.state.follows(a.machine.state)
			})
		})
	}
	if w.history.epochMs > 0 {
		return // what is compacted cannot be compared
	}
	w.run(second) // those that have just started apply their logs
	if !w.await(haltMs, func() bool { return !disagree() }) {
		w.breaks(ForksHalt, "keepers with different histories still run%s", w.describe())
	}
}

// describe says how every sound keeper stands.
func (w *world) describe() string {
	var text strings.Builder
	for _, k := range w.running() {
		s, status := k.State(), k.Status()
		fmt.Fprintf(&text, "\n\t%v: standing %d, generation %d of %v, view %d (begun: %t), tip %d, lock %d/%d, commit %d/%d, committed %d, applied %d: %s",
			k, k.Standing(), s.Generation.Number, s.Generation.Roster, s.View, s.Begun, s.Tip.Index, s.LockHead().View, s.LockHead().Index,
			s.CommitHead().View, s.CommitHead().Index, status.Commit, status.Applied, status.Waiting)
	}
	if w.liar != nil {
		fmt.Fprintf(&text, "\n\tkeeper %d lies: %v", w.liar.id, w.liar.habits)
	}
	return text.String()
}
