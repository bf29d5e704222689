package sim

import (
	"slices"
	"time"

	"kestrelgrid.example/assay/protocol"
)

// planFaults draws a storm, or one lasting fault.
func (w *world) planFaults() {
	if w.chance(graySchedules) {
		w.planGrayFault()
		return
	}
	if w.chance(chronicSchedules) {
		w.planChronicFault()
		return
	}
	w.planStorm()
}

// planStorm uses only some kinds of fault, which lets rare combinations come up far more often than an even mix would.
func (w *world) planStorm() {
	var faults []func()
	unsound := w.keepers[w.rand.IntN(len(w.founders))]
	for _, fault := range []func(){
		w.crash, w.crashMany, w.crashInWrite, w.pause, w.failDisk, w.slowDisk, w.wipe, w.rollBack,
		w.partition, w.cutLinks, w.garble, w.clog, w.burst, w.grayFault,
		w.rollBackOneOfMajority, w.rollBackNewLeader, w.clockFault(unsound), w.changeKeepers, w.vouchEarly, w.flipFault(unsound.id), w.corrupt,
	} {
		if w.chance(0.45) {
			faults = append(faults, fault)
		}
	}
	faults = append(faults, pick(w, w.crash, w.partition, w.rollBackOneOfMajority))
	faults = append(faults, w.releaseFaults()...)
	if w.chance(0.1) {
		faults = append(faults, w.runAhead)
	}
	w.every(2*time.Second, func() { w.backUp(w.keepers...) })
	// A storm prolongs the phase in which it begins, so most begin after the first.
	w.after(w.between(0, 5*phase/2), func() {
		w.every(pick(w, 200*time.Millisecond, 600*time.Millisecond, 1500*time.Millisecond), func() {
			if !w.calm {
				pick(w, faults...)()
			}
		})
		w.after(w.between(phase, 3*phase), w.heal)
	})
}

func (w *world) heal() {
	w.note("calm")
	w.calm, w.onElection = true, nil
	w.operator.calmAt, w.operator.goal = w.now, w.auditor.ledger.View().Number()
	w.net = network{delay: w.net.delay}
	for _, k := range w.keepers {
		k.syncMax, k.slowSync = usualSync, 0
		if len(w.founders) == 2 { // one right clock is no majority
			k.skewMs = 0
		}
		if k.failing { // or the fault might strike in the calm
			k.stop(w.chance(0.5), w.span())
		}
	}
}

// span draws the length of a fault, from an instant to several seconds.
func (w *world) span() time.Duration {
	return w.between(0, pick(w, 20*time.Millisecond, 300*time.Millisecond, time.Second, 4*time.Second))
}

// victim returns a running keeper, with a bias to the leader, or nil.
func (w *world) victim() *process {
	running := w.running()
	if len(running) == 0 {
		return nil
	}
	if leader := w.leader(); leader != nil && w.chance(0.3) {
		return leader
	}
	return pick(w, running...)
}

func (w *world) leader() *process {
	for _, p := range w.running() {
		if p.node.Leader() == p.id {
			return p
		}
	}
	return nil
}

func (w *world) crash() {
	if p := w.victim(); p != nil {
		w.note("crash", p.id)
		p.stop(w.chance(0.5), w.span())
	}
}

func (w *world) crashMany() {
	w.note("power cut")
	share := pick(w, 0.6, 1)
	for _, p := range w.running() {
		if w.chance(share) {
			p.stop(true, w.span())
		}
	}
}

// crashInWrite stops a machine between two steps of some write.
func (w *world) crashInWrite() {
	if p := w.victim(); p != nil {
		w.note("crash in a write", p.id)
		p.failing = true
		p.disk.StopAfter(w.rand.IntN(pick(w, 4, 60)))
	}
}

func (w *world) pause() {
	if p := w.victim(); p != nil {
		w.pauseOne(p)
	}
}

func (w *world) failDisk() {
	p := w.victim()
	if p == nil {
		return
	}
	p.failing = true
	if w.chance(0.5) {
		w.note("full disk", p.id)
		p.disk.SetFull(true)
	} else {
		w.note("failed fsync", p.id)
		p.disk.SetFailSync(true)
	}
}

func (w *world) slowDisk() {
	if p := w.victim(); p != nil {
		w.note("slow disk", p.id)
		p.syncMax = 500 * time.Millisecond
		w.after(w.span(), func() { p.syncMax = usualSync })
	}
}

func (w *world) backUp(keepers ...*keeper) {
	for _, k := range keepers {
		if k.inUse && !w.calm {
			k.backups = append(k.backups, k.disk.Clone())
		}
	}
}

func (w *world) count(matches func(*keeper) bool) (count int) {
	for _, k := range w.keepers {
		if matches(k) {
			count++
		}
	}
	return count
}

func (k *keeper) suffer(kind damage) {
	k.damage, k.lostProofs, k.everDamaged, k.attestations = kind, true, true, nil
}

func (k *keeper) lostLog() bool { return k.damage != intact }

func (k *keeper) lostData() bool { return k.lostLog() || k.lostProofs }

// mayDamage keeps to what the record survives: a minority of bad disks, of
// which at most one is old rather than empty.
func (w *world) mayDamage(k *keeper, kind damage) bool {
	if !k.lostData() && w.count((*keeper).lostData) >= (w.operator.smallest-1)/2 {
		return false
	}
	return kind == wiped || !slices.ContainsFunc(w.keepers, func(other *keeper) bool { return other != k && other.damage == rolledBack })
}

func (w *world) wipe() {
	if p := w.victim(); p != nil {
		w.wipeKeeper(p.keeper, w.span())
	}
}

func (w *world) wipeKeeper(k *keeper, downtime time.Duration) {
	if w.mayDamage(k, wiped) {
		w.note("wipe", k.id)
		k.stop(false, downtime)
		k.disk.Wipe()
		k.suffer(wiped)
	}
}

func (w *world) rollBack() {
	if p := w.victim(); p != nil {
		w.rollBackKeeper(p.keeper, pick(w, 1, 1, 2, 10), w.span())
	}
}

// rollBackKeeper restores one of a keeper's latest backups.
func (w *world) rollBackKeeper(k *keeper, latest int, downtime time.Duration) {
	if len(k.backups) > 0 && w.mayDamage(k, rolledBack) {
		w.note("rollback", k.id)
		k.stop(false, downtime)
		k.disk = pick(w, k.backups[max(0, len(k.backups)-latest):]...).Clone()
		k.suffer(rolledBack)
	}
}

// divide cuts every link between the given keepers and the rest.
func (w *world) divide(side []uint64) {
	w.note("partition", side)
	w.setCuts(func(from, to uint64) bool { return slices.Contains(side, from) != slices.Contains(side, to) })
}

func (w *world) setCuts(cut func(from, to uint64) bool) {
	for _, from := range w.keepers {
		for _, to := range w.keepers {
			w.net.cut[from.id][to.id] = cut(from.id, to.id)
		}
	}
	current := w.net.cut
	w.after(w.span()+w.between(0, 2*time.Second), func() {
		if w.net.cut == current {
			w.note("reconnect")
			w.net.cut = links[bool]{}
		}
	})
}

func (w *world) partition() {
	var side []uint64
	for range 1 + w.rand.IntN(3) {
		if p := w.victim(); p != nil {
			side = append(side, p.id)
		}
	}
	w.divide(side)
}

func (w *world) cutLinks() {
	p := w.victim()
	if p == nil {
		return
	}
	w.note("one-way partition", p.id)
	w.setCuts(pick(w,
		func(from, _ uint64) bool { return from == p.id },
		func(_, to uint64) bool { return to == p.id },
		func(_, _ uint64) bool { return w.chance(0.3) },
	))
}

func (w *world) garble() {
	net := &w.net
	net.loss, net.repeat, net.straggle = pick(w, 0, 0.02, 0.2), pick(w, 0, 0.1), pick(w, 0, 0.02, 0.3)
	w.note("lossy network", net.loss, net.repeat, net.straggle)
	w.after(w.span()+time.Second, func() { net.loss, net.repeat, net.straggle = 0, 0, 0 })
}

func (w *world) clog() {
	if !w.net.clogged {
		w.note("clogged network")
		w.net.clogged = true
		w.after(w.between(0, 2*phase), func() { w.net.clogged = false })
	}
}

// rollBackOneOfMajority lets a bare majority commit or elect. It then gives one of them an old or
// empty disk, and connects that one to the minority. Chance alone would seldom do all that.
func (w *world) rollBackOneOfMajority() {
	members := w.shuffled(w.operator.members)
	side := members[:protocol.Majority(len(members))]
	forgetful := w.keepers[side[0]-1]
	w.backUp(forgetful)
	w.divide(side)
	w.after(w.between(100*time.Millisecond, 1200*time.Millisecond), func() {
		if w.calm || !forgetful.inUse {
			return
		}
		if w.chance(0.7) {
			w.rollBackKeeper(forgetful, 1, 0)
		} else {
			w.wipeKeeper(forgetful, 0)
		}
		w.divide(side[1:])
	})
}

// rollBackNewLeader deposes the leader and lets its successor reach one follower only. It
// then rolls the successor back to before its election, and hides the follower.
func (w *world) rollBackNewLeader() {
	old := w.leader()
	if old == nil || w.onElection != nil {
		return
	}
	w.note("new leader to roll back", old.id)
	w.backUp(w.keepers...)
	old.stop(false, 0)
	w.onElection = func(successor *keeper) {
		follower := pick(w, w.operator.members...)
		w.divide([]uint64{successor.id, follower})
		w.after(w.between(0, 300*time.Millisecond), func() {
			if !w.calm && successor.inUse {
				w.rollBackKeeper(successor, 1, 0)
				w.divide([]uint64{follower})
			}
		})
	}
}

// clockFault returns a fault that moves one clock, the same for the whole schedule.
func (w *world) clockFault(k *keeper) func() {
	return func() {
		if len(w.founders) > 1 {
			k.skewMs = pick[int64](w, 0, 2_000, -2_000, 90_000, -90_000)
			w.note("skew", k.id, k.skewMs)
		}
	}
}

// runAhead moves all clocks further ahead than the calm lasts, once in a schedule, and soon puts them right.
func (w *world) runAhead() {
	if w.leadMs == 0 {
		w.note("all clocks ahead")
		w.fastMs, w.leadMs = time.Hour.Milliseconds(), time.Hour.Milliseconds()
		w.after(w.span(), func() { w.fastMs = 0 })
	}
}

func (w *world) vouchEarly() {
	if p := w.victim(); p != nil {
		w.vouch(p)
	}
}
