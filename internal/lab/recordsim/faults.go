package recordsim

import (
	"errors"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

// faults are what a storm draws from. Each schedule takes only some kinds, so that those strike often.
var faults = []func(*world){
	(*world).crashOne, (*world).crashMany, (*world).crashWhileWriting, (*world).pauseOne, (*world).vouchForSome,
	(*world).rollBackOne, (*world).rollBackOne, (*world).wipeOne,
	(*world).partition, (*world).splitBrain, (*world).splitBrain, (*world).cutLinks, (*world).isolateLeader, (*world).isolateNextToCommit, (*world).heal,
	(*world).changeWeather, (*world).slowOneDown, (*world).setClock, (*world).beginChange,
}

// downtime is how long a fault lasts that ends by itself.
func (w *world) downtime() int64 { return w.rand.Int64N(pick[int64](w, 20, 600, 3*second)) }

// undoLater ends a fault after a while, unless the storm has ended by then.
func (w *world) undoLater(undo func()) {
	storm := w.counts["storm"]
	w.after(w.downtime(), func() {
		if w.isStormy && w.counts["storm"] == storm {
			undo()
		}
	})
}

func (w *world) restart(k *keeper) {
	if k.process == nil {
		w.bounds.restarts++
		w.start(k)
	}
}

func (w *world) crash(k *keeper) {
	if w.chance(0.7) {
		w.note("fault: power cut", k)
		w.cutPower(k)
	} else {
		w.note("fault: kill", k)
		w.kill(k)
	}
	w.undoLater(func() {
		w.restart(k)
		if w.chance(0.3) {
			w.vouch(k)
		}
	})
}

func (w *world) crashOne() { w.crash(pick(w, w.keepers...)) }

func (w *world) crashMany() {
	struck := pick(w, everyone, w.anySet())
	for _, k := range w.keepers {
		if struck.has(k.id) {
			w.crash(k)
		}
	}
}

// strikeWhen waits a little while for a keeper to be in some state, and strikes at that very moment.
func (w *world) strikeWhen(isDue func(*keeper) bool, strike func(*keeper)) {
	const waitMs = 500
	deadline := w.nowMs + waitMs
	var look func()
	look = func() {
		i := slices.IndexFunc(w.keepers, func(k *keeper) bool { return k.isRunning() && isDue(k) })
		switch {
		case !w.isStormy:
		case i >= 0:
			strike(w.keepers[i])
		case w.nowMs < deadline:
			w.after(1, look)
		}
	}
	look()
}

func (w *world) crashWhileWriting() {
	candidates := w.anySet()
	w.strikeWhen(func(k *keeper) bool { return candidates.has(k.id) && len(k.writing) > 0 }, w.crash)
}

func (w *world) pauseOne() {
	if k := pick(w, w.keepers...); k.isRunning() {
		w.note("fault: pause", k)
		k.paused = true
		w.undoLater(func() { w.resume(k) })
	}
}

// vouch is an operator's true word.
func (w *world) vouch(k *keeper) {
	if p := k.process; k.isRunning() && !k.isOld && p.Standing() == engine.Restarted {
		w.note("vouch", k)
		w.give(k, p, func() { _ = p.Vouch() }) // it fails only for an empty disk
	}
}

func (w *world) vouchForSome() {
	chosen := pick(w, everyone, w.anySet())
	for _, k := range w.keepers {
		if chosen.has(k.id) {
			w.vouch(k)
		}
	}
}

func (w *world) copyDisk() {
	k := pick(w, w.keepers...)
	k.copies = append(k.copies, k.disk.Clone())
}

func (w *world) mayRollBack(k *keeper) bool {
	old := 0
	for _, other := range w.keepers {
		old += btoi(other.isOld && other != k)
	}
	return old < w.setting.OldDisks
}

func (w *world) rollBack(k *keeper, earlier *memdisk.Disk) {
	w.note("fault: old disk", k)
	w.replaceDisk(k, earlier.Clone())
	k.isOld, k.ended, k.forgotten = true, consensus.DiskEnd{}, w.witness.latestGeneration()
}

// rollBackOne starts a keeper on an old disk. It often wakes on the other side of a partition, where what it forgot does most harm.
func (w *world) rollBackOne() {
	keepers := shuffled(w, w.keepers)
	i := slices.IndexFunc(keepers, w.mayRollBack)
	if i < 0 {
		return
	}
	k := keepers[i]
	w.rollBack(k, recent(w, k.copies))
	if w.chance(0.5) {
		w.changeSides(k)
	}
	w.undoLater(func() { w.restart(k) })
}

func (w *world) changeSides(k *keeper) {
	n, self := &w.net, setOf(k.id)
	if !slices.ContainsFunc(w.keepers, func(other *keeper) bool { return n.deaf[k.id].has(other.id) }) {
		return
	}
	for id := range n.deaf {
		n.deaf[id] ^= self
	}
	n.deaf[k.id] = ^n.deaf[k.id] &^ self
}

// wipeOne mostly leaves enough disks for the record to run again.
func (w *world) wipeOne() {
	k, voters := pick(w, w.keepers...), w.lastOrder().Voters
	left := 0
	for _, other := range w.running() {
		if other != k && slices.Contains(voters, other.id) && !other.isOld && other.Standing() > engine.Empty {
			left++
		}
	}
	if left < majorityOf(len(voters)) && (left < 2 || w.chance(0.95)) {
		return
	}
	w.note("fault: empty disk", k)
	w.replaceDisk(k, memdisk.New())
	k.isOld = k.file != 0 // its floor is still old
	w.undoLater(func() { w.restart(k) })
}

// partition mostly cuts near the middle, so that a side has a bare quorum or just lacks one.
func (w *world) partition() {
	voters := shuffled(w, w.lastOrder().Voters)
	size := min(max(majorityOf(len(voters))+pick(w, -2, -1, -1, 0, 0, 1), 1), len(voters))
	side := setOf(voters[:size]...) | w.anySet()&^setOf(voters...)
	w.note("fault: partition", side)
	w.net.partition(side)
	if w.liar != nil && w.chance(0.7) {
		w.liar.straddle(side)
	}
}

// splitBrain is the likeliest way to a fork. A bare majority commits, with the liar's help. Then as many of them as may
// forget that, and join the rest, whom the liar helps as well.
func (w *world) splitBrain() {
	voters := w.lastOrder().Voters
	sound := slices.DeleteFunc(shuffled(w, w.keepers), func(k *keeper) bool { return !slices.Contains(voters, k.id) })
	slices.SortStableFunc(sound, func(a, b *keeper) int { return btoi(b.isOld) - btoi(a.isOld) })
	first := sound[:min(majorityOf(len(voters))-btoi(w.liar != nil), len(sound))]
	var side set
	for _, k := range first {
		side |= setOf(k.id)
		k.copies = append(k.copies, k.disk.Clone())
	}
	w.note("fault: split brain", side)
	w.heal()
	w.net.partition(side)
	if w.liar != nil {
		w.liar.serveBoth(side)
	}
	w.run(w.rand.Int64N(2 * second))
	for _, k := range first {
		if w.mayRollBack(k) && k.halt == nil {
			w.rollBack(k, k.copies[len(k.copies)-1])
			w.restart(k)
			side &^= setOf(k.id)
			w.net.partition(side)
			if w.liar != nil {
				w.liar.straddle(side)
			}
			w.run(w.downtime())
		}
	}
	w.run(w.rand.Int64N(second))
}

func (w *world) cutLinks() {
	w.note("fault: one-way cuts")
	for _, k := range w.keepers {
		w.net.deaf[k.id] = w.fewOf(w.anySet())
		w.tracef("  %v does not hear %v", k, w.net.deaf[k.id])
	}
}

func (w *world) isolate(id uint64) {
	hears, isHeard := w.chance(0.3), w.chance(0.2)
	w.note("fault: isolation", id, hears, isHeard)
	for other := range w.net.deaf {
		if !isHeard {
			w.net.deaf[other] |= setOf(id)
		}
	}
	if !hears {
		w.net.deaf[id] = everyone
	}
}

func (w *world) isolateLeader() {
	if k := pick(w, w.keepers...); k.process != nil && k.Leader() != 0 {
		w.isolate(k.Leader())
	}
}

// isolateNextToCommit cuts off the first keeper that applies a new entry, and perhaps splits the rest before they have it.
func (w *world) isolateNextToCommit() {
	height := w.history.latest().height
	w.strikeWhen(func(k *keeper) bool { return k.machine.state.height > height }, func(k *keeper) {
		if w.chance(0.5) {
			w.partition()
		}
		w.isolate(k.id)
	})
}

func (w *world) heal() {
	w.tracef("the network heals")
	w.net.partition()
	w.net.weather = weather{}
}

func (w *world) changeWeather() {
	w.net.weather = weather{
		jitterMs: pick[int64](w, 0, 10, 100, 700), loss: pick(w, 0, 0.02, 0.2, 0.5), stray: pick(w, 0, 0.002, 0.02),
		jammed: pick(w, 0, 0, w.anySet()),
	}
	w.note("fault: loss, delay or jam", w.net.weather)
}

var errNoRoom = errors.New("no room for the history behind a snapshot")

func (w *world) slowOneDown() {
	k := pick(w, w.keepers...)
	k.writeMs, k.applyMs, k.transferMs = pick[int64](w, 2, 80, 900), pick[int64](w, 0, 0, 150), w.downtime()
	k.refusal, k.diskHangs, k.machineHangs = pick(w, nil, nil, errNoRoom), w.chance(0.1), w.chance(0.1)
	w.note("fault: slow disk or machine", k, k.writeMs, k.applyMs, k.diskHangs, k.machineHangs)
}

// setClock leaves a majority of the clocks right, unless the schedule has given up the bounds on record time.
func (w *world) setClock() {
	k := pick(w, w.keepers...)
	spare := uint64(w.setting.Keepers - majorityOf(w.setting.Keepers))
	isSpare := w.liar == nil && k.id <= spare || w.liar != nil && k.id < spare
	if w.bounds.isOff || isSpare && !w.setting.Resizes && !w.setting.HasPast {
		k.skewMs = pick[int64](w, 0, 700, 4*second, 90*second, hour) * pick[int64](w, -1, 1)
		w.note("fault: wrong clock", k, k.skewMs)
	}
}
