package recordsim

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/voting"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

// A network with a past was founded at any size, and has grown and shrunk with no fault. Its storms then bring that past
// back: disks, whole machines, and the liar's own disks with every seal that it has seen.

// image is a copy of a keeper's whole machine.
type image struct {
	disk, keys *memdisk.Disk
	file       set
	// since is how many orders had been given when the last change before it was done.
	since int
}

// past is what can be brought back.
type past struct {
	// moments has the images of all keepers at one time, by their IDs.
	moments []map[uint64]image
	seals   map[voting.Digest][]engine.Seal
}

// livePast leads the founders through other sizes to the setting's. The liar is sound until then.
func (w *world) livePast() {
	const spareIDs = 3 // for the storms
	liar := pick(w, 1, 1, 1, pick(w, w.keepers...).id)
	w.run(second)
	w.takeImages()
	for _, size := range []int{pick(w, 1, 2, largestRoster), 1 + w.rand.IntN(largestRoster)} {
		needed := max(size-len(w.lastOrder().Voters), 0) + max(w.setting.Keepers-size, 0)
		if int(w.changes.nextID)+needed+spareIDs <= maxKeepers && w.chance(0.5) {
			w.resize(size, liar)
		}
	}
	w.resize(w.setting.Keepers, liar)
	for _, k := range w.keepers {
		if !slices.Contains(w.lastOrder().Voters, k.id) {
			w.switchOff(k)
		}
	}
	if w.setting.Liar {
		w.turn(pick(w, liar, liar, liar, pick(w, w.keepers...).id))
	}
}

// resize adds or removes one keeper at a time. One stays throughout.
func (w *world) resize(size int, stays uint64) {
	c := &w.changes
	for voters := w.lastOrder().Voters; len(voters) != size && w.broken == nil; voters = w.lastOrder().Voters {
		if len(voters) < size {
			w.orderChange(voters, w.addNewcomers(1))
			newcomer := w.keeper(c.nextID - 1)
			c.isHeld = true
			w.await(progressMs, func() bool { return newcomer.Standing() == engine.Current })
			w.takeImages()
			c.isHeld = false
		} else {
			leaves := pick(w, (setOf(voters...) &^ setOf(stays)).ids()...)
			w.orderChange((setOf(voters...) &^ setOf(leaves)).ids(), nil)
		}
		if !w.await(progressMs, func() bool { return c.wanted == nil }) {
			w.breaks(Progress, "the keepers have not become %v%s", c.wanted, w.describe())
		}
		w.run(w.rand.Int64N(second))
		w.takeImages()
		w.note(sizeCounts[len(w.lastOrder().Voters)])
	}
}

var sizeCounts = [largestRoster + 1]string{1: "past: 1 keeper", "past: 2 keepers", "past: 3 keepers", "past: 4 keepers", "past: 5 keepers", "past: 6 keepers", "past: 7 keepers"}

func (w *world) takeImages() {
	moment := map[uint64]image{}
	for _, k := range w.running() {
		since := slices.IndexFunc(w.changes.orders, func(o *order) bool { return slices.Equal(o.Voters, k.State().Generation.Roster) })
		if slices.Equal(w.history.origin.order.Voters, k.State().Generation.Roster) {
			since = -1
		}
		moment[k.id] = image{k.disk.Clone(), k.keys.Clone(), setOf(w.lastOrder().All()...) | setOf(k.id), since + 1}
		k.copies = append(k.copies, moment[k.id].disk)
	}
	w.past.moments = append(w.past.moments, moment)
}

// turn makes a sound keeper the liar.
func (w *world) turn(id uint64) {
	k := w.keeper(id)
	g := w.generationOf(k)
	w.switchOff(k)
	w.newLiar(id, 2, k.disk)
	for _, v := range g.all { // with its signature, votes that are under way make certificates
		if v.Kind == voting.Stored || v.Kind == voting.Locked {
			w.countVote(g, v)
		}
	}
	w.repeat(60, w.liar.scheme)
}

func (p *past) keepSeal(seal engine.Seal) {
	if seal.Keeper != 0 && !slices.Contains(p.seals[seal.Hash], seal) {
		p.seals[seal.Hash] = append(p.seals[seal.Hash], seal)
	}
}

// withKeptSeals returns a twin's snapshot with all seals that any keeper has ever given it.
func (p *past) withKeptSeals(s *engine.Snapshot) *engine.Snapshot {
	sealed := *s
	sealed.Seals = slices.Concat(s.Seals, p.seals[s.Hash()])
	return &sealed
}

// goBack gives as many keepers as may their disks or machines of one earlier moment, and the liar too. It cuts them off together,
// perhaps with one that has lost its disk or has just come.
func (w *world) goBack() {
	moment := pick(w, w.past.moments[:1+w.rand.IntN(len(w.past.moments))]...)
	var side set
	for _, k := range shuffled(w, w.keepers) {
		then, existed := moment[k.id]
		switch {
		case !existed || !w.mayRollBack(k) || w.chance(0.2):
			continue
		case w.chance(0.4) && w.mayPutBack(k, then):
			w.note("fault: old machine", k)
			w.rollBack(k, then.disk)
			k.keys, k.file, k.oldSince = then.keys.Clone(), then.file, then.since
		default:
			w.rollBack(k, then.disk)
		}
		side |= setOf(k.id)
	}
	pick(w, func() {}, w.wipeOne, w.wipeOne, w.beginChange)()
	for _, k := range w.keepers {
		if k.process == nil && k.hasEmptyDisk() || k.process != nil && k.Standing() == engine.Empty {
			side |= setOf(k.id)
		}
	}
	w.note("fault: back to an earlier roster", side)
	w.net.partition(side)
	if w.liar != nil {
		w.liar.goBack(moment, side)
	}
	for _, id := range side.ids() {
		w.restart(w.keeper(id))
	}
	w.run(w.rand.Int64N(4 * second))
}

func (k *keeper) hasEmptyDisk() bool {
	names, _ := k.disk.List() // it cannot fail
	return len(names) == 0
}

// goBack shows a side the liar's own disk of an earlier moment.
func (l *liar) goBack(moment map[uint64]image, side set) {
	then, existed := moment[l.id]
	if !existed {
		return
	}
	f := l.faces[0]
	l.note("lie: twin takes its old disk", f.twin)
	l.replaceDisk(f.twin, then.disk.Clone())
	l.wake(f)
	l.serveBoth(side)
}

// mayPutBack reports whether every roster since an image bears it. A whole machine has an old floor, so it counts against each.
func (w *world) mayPutBack(k *keeper, then image) bool {
	old, since := setOf(k.id), then.since
	for _, other := range w.keepers {
		if other.file != 0 {
			old, since = old|setOf(other.id), min(since, other.oldSince)
		}
	}
	orders := append([]*order{w.history.origin.order}, w.changes.orders...)
	return !slices.ContainsFunc(orders[since:], func(o *order) bool {
		voters := setOf(o.Voters...)
		then := Setting{Keepers: len(o.Voters), Liar: w.liar != nil && voters.has(w.liar.id), OldDisks: len((old & voters).ids())}
		return !then.isBorne()
	})
}
