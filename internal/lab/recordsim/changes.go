package recordsim

import (
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
)

const largestRoster = 7

// changes is the operator, who has newcomers filled and then orders the new roster.
type changes struct {
	orders []*order
	// wanted is the roster that the change under way is to reach, or nil.
	wanted []uint64
	nextID uint64
	// isHeld is set while the operator gives no new order.
	isHeld bool
}

func (c *changes) wasOrdered(roster []uint64) bool {
	return slices.ContainsFunc(c.orders, func(o *order) bool { return slices.Equal(o.Voters, roster) })
}

// lastOrder returns the last that the operator has given, whether or not it is committed.
func (w *world) lastOrder() *order {
	if orders := w.changes.orders; len(orders) > 0 {
		return orders[len(orders)-1]
	}
	return w.history.origin.order
}

func (w *world) order(members consensus.Members) {
	o := &order{members, len(w.changes.orders) + 1}
	w.changes.orders, w.history.orders[o.item()] = append(w.changes.orders, o), o
	w.tracef("%s: %v", o.item(), members)
}

// beginChange replaces, adds or removes keepers. It keeps to sizes that bear the schedule's faults.
func (w *world) beginChange() {
	const mostAtOnce = 2
	c, voters := &w.changes, w.lastOrder().Voters
	if c.wanted != nil || c.nextID+mostAtOnce > maxKeepers {
		return
	}
	leaving, joining := w.rand.IntN(mostAtOnce+1), w.rand.IntN(mostAtOnce+1)
	resized := w.setting
	resized.Keepers = len(voters) - leaving + joining
	if !w.setting.Resizes || resized.Keepers < 1 || resized.Keepers > largestRoster || !resized.isBorne() || leaving >= len(voters) || leaving+joining == 0 {
		leaving, joining = 1, 1
	}
	if w.liar != nil && len(voters) == 2 {
		return // the liar would be the only keeper that can fill a newcomer
	}
	newcomers := w.addNewcomers(joining)
	w.orderChange(shuffled(w, voters)[leaving:], newcomers)
}

func (w *world) addNewcomers(count int) (ids []uint64) {
	for range count {
		ids = append(ids, w.addKeeper(w.changes.nextID, memdisk.New()).id)
		w.changes.nextID++
	}
	return ids
}

// orderChange begins the change to some of the voters and some newcomers.
func (w *world) orderChange(staying, newcomers []uint64) {
	c, voters := &w.changes, w.lastOrder().Voters
	c.wanted = (setOf(staying...) | setOf(newcomers...)).ids()
	w.note([]string{"change: shrink", "change: replace", "change: grow"}[1+min(max(len(c.wanted)-len(voters), -1), 1)], c.wanted)
	w.order(consensus.Members{Voters: voters, Joining: newcomers})
}

// operate takes the next step of the change under way.
func (w *world) operate() {
	c, last := &w.changes, w.lastOrder()
	isReady := func(id uint64) bool {
		k := w.keeper(id)
		return k.isRunning() && k.Standing() == engine.Current
	}
	switch {
	case c.wanted == nil:
	case w.history.latest().order != last:
		w.propose(pick(w, w.keepers...), last.item())
	case !slices.Equal(last.Voters, c.wanted):
		if !c.isHeld && !slices.ContainsFunc(last.Joining, func(id uint64) bool { return !isReady(id) }) {
			w.order(consensus.Members{Voters: c.wanted})
		}
	case slices.ContainsFunc(w.running(), func(k *keeper) bool { return k.hasReached(last) }):
		w.note("change done", c.wanted)
		c.wanted = nil
		w.retire(setOf(last.Voters...))
	}
}

func (k *keeper) hasReached(o *order) bool {
	if k.allowed != o {
		return false
	}
	reached, _ := k.ChangeMembers(o.Members) // every order is well formed
	return reached
}

// retire switches off some of the keepers that are no longer members. The rest stay, with their keys.
func (w *world) retire(members set) {
	for _, k := range w.keepers {
		if !members.has(k.id) && !w.chance(0.3) {
			w.switchOff(k)
		}
	}
}

func (w *world) switchOff(k *keeper) {
	k.process, k.halt = nil, consensus.ErrStopped
	w.keepers = slices.DeleteFunc(slices.Clone(w.keepers), func(other *keeper) bool { return other == k })
}
