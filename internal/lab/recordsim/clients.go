package recordsim

import (
	"fmt"
	"strings"
)

// clients propose and read at any sound keeper.
type clients struct {
	// proposedMs has the true time at which each item was first proposed.
	proposedMs map[string]int64
	// largeShare of the items are large.
	largeShare float64
}

// read is one that is under way, and the state that was confirmed when it began.
type read struct {
	round     uint64
	confirmed *state
}

func (w *world) newItem(via uint64) string {
	item := fmt.Sprintf("%d via %d", len(w.clients.proposedMs), via)
	if w.chance(w.clients.largeShare) {
		w.counts["large item"]++
		item = enlarged(item)
	}
	w.clients.proposedMs[item[:min(len(item), nameBytes)]] = w.trueMs()
	return item
}

// enlarged returns an item that is just too large for the urgent lane. It begins and ends with its name.
func enlarged(name string) string {
	const urgentBytes = 16 << 10
	return name + strings.Repeat(" ", urgentBytes) + name
}

// propose ignores a refusal, as a keeper's core does. It sees its item applied, or proposes it again.
func (w *world) propose(k *keeper, item string) {
	if p := k.process; k.isRunning() {
		w.give(k, p, func() { _ = p.Propose([]byte(item)) })
	}
}

// read starts a read, and returns its round, or zero if it is refused.
func (w *world) read(k *keeper) (round uint64) {
	if !k.isRunning() {
		return 0
	}
	w.give(k, k.process, func() {
		if started, err := k.Read(); err == nil {
			round, k.reads = started, append(k.reads, read{started, w.history.latest()})
		}
	})
	return round
}

func (w *world) startClients() {
	w.clients.largeShare = pick(w, 0, 0, 0, 0.3)
	w.repeat(pick[int64](w, 70, 200, 200, 500), func() {
		k := pick(w, w.keepers...)
		w.propose(k, w.newItem(k.id))
	})
	w.repeat(pick[int64](w, 60, 300), func() { w.read(pick(w, w.keepers...)) })
}

// errand is a client that insists: it has one item committed through its keeper, and then reads there.
type errand struct {
	keeper *keeper
	item   string
	// firstRound is that of its first read.
	firstRound uint64
}

// advance tries again, and reports whether the errand is done.
func (w *world) advance(e *errand) bool {
	k := e.keeper
	switch {
	case !k.isRunning():
	case k.machine.state.find(e.item) == nil:
		w.propose(k, e.item)
	case e.firstRound == 0:
		e.firstRound = w.read(k)
	case k.readsDone < e.firstRound:
		w.read(k)
	default:
		return true
	}
	return false
}
