package sim

import (
	"slices"

	"kestrelgrid.example/assay/internal/keeper/members"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// planMissedChange changes the keepers while some are cut off. Those are then needed for a bare majority, which must settle an epoch.
func (w *world) planMissedChange() {
	w.releaseFaults()
	w.every(vouchDelay, w.vouchForRestarted)
	if len(w.founders) < 3 {
		w.changeTo([]uint64{1, 2, 3})
	}
	w.after(w.between(phase/2, 3*phase), func() { w.onceChanged(w.missChange) })
	w.after(5*calmLimit, func() {
		if !w.calm {
			w.fail("progress", "the keepers have not become %v", w.operator.members)
		}
	})
}

// vouchForRestarted is needed since a keeper halts if it finds that the rules have outrun its release.
func (w *world) vouchForRestarted() {
	for _, p := range w.running() {
		if p.node.Status().Recovering {
			w.vouch(p)
		}
	}
}

func (w *world) onceChanged(then func()) {
	if w.operator.order == nil {
		then()
	} else {
		w.after(w.between(0, pollInterval), func() { w.onceChanged(then) })
	}
}

func (w *world) shuffled(ids []uint64) []uint64 {
	ids = slices.Clone(ids)
	w.rand.Shuffle(len(ids), func(i, j int) { ids[i], ids[j] = ids[j], ids[i] })
	return ids
}

func (w *world) missChange() {
	before := w.shuffled(w.operator.members)
	joining := w.rand.IntN(min(2, maxKeepers-len(before)) + 1)
	wanted := slices.Clone(before[min(pick(w, 0, 1, 1, 1, 2, 2), len(before)+joining-3):])
	for i := range joining {
		wanted = append(wanted, uint64(len(before)+1+i))
	}
	w.changeTo(slices.Sorted(slices.Values(wanted)))
	wanted = w.shuffled(wanted)
	missing, lost := wanted[:(min(len(before), len(wanted))-1)/2], wanted[protocol.Majority(len(wanted)):]
	wrongClock, changed := w.keepers[pick(w, missing...)-1], false
	w.after(w.span(), func() {
		if !changed {
			w.note("missed change", missing)
			w.cutOff(missing, w.chance(0.5))
			w.clockFault(wrongClock)()
		}
	})
	// A change waits for a newcomer that is cut off early.
	w.after(4*phase, func() {
		if !changed {
			w.net.cut = links[bool]{}
		}
	})
	w.onceChanged(func() {
		changed, wrongClock.skewMs, w.net.cut = true, 0, links[bool]{}
		w.note("bare majority", "without", lost)
		w.cutOff(lost, true)
		if w.chance(0.5) {
			w.cutOff(slices.DeleteFunc(before, func(id uint64) bool { return slices.Contains(wanted, id) }), true)
		}
		w.healOnceSettled(w.auditor.ledger.View().Number(), 2*calmLimit)
	})
}

// cutOff lets nothing reach some keepers, and perhaps nothing leave them.
func (w *world) cutOff(ids []uint64, bothWays bool) {
	for _, id := range ids {
		for _, k := range w.keepers {
			w.net.cut[k.id][id] = true
			w.net.cut[id][k.id] = w.net.cut[id][k.id] || bothWays
		}
	}
}

// laterVoters does what a keeper does by asking the others for the last roster that was ordered.
func (p *process) laterVoters() []uint64 {
	var signed *pb.Roster
	for _, other := range p.w.running() {
		answers := !other.paused && other.core != nil && !p.w.net.cut[p.id][other.id] && !p.w.net.cut[other.id][p.id]
		if answers && other != p && other.core.View().OrderedRoster().GetGeneration() > signed.GetGeneration() {
			signed = other.core.View().OrderedRoster()
		}
	}
	return members.LaterVoters(p.id, p.core.View().Roster(), signed)
}
