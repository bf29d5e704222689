package sim

import (
	"time"

	"kestrelgrid.example/assay/protocol"
)

// Chronic faults slow a majority of keepers, and do not end until an epoch has been settled in spite of them.

const (
	// chronicSchedules is the share of schedules that have one in place of a storm.
	chronicSchedules = 0.08
	// syncsAWrite is how often the log syncs for one write.
	syncsAWrite = 2
)

func (w *world) planChronicFault() {
	w.after(w.between(phase/2, 3*phase), func() {
		if w.chance(0.5) {
			w.stallAgainAndAgain(w.between(phase/8, phase/2), w.between(phase/4, phase/2))
		} else {
			w.slowSyncs(w.between(phase/20, phase/8), w.someMajority())
		}
		w.healOnceSettled(w.auditor.ledger.View().Number()+1, 40*phase)
	})
}

func (w *world) someMajority() (keepers []*keeper) {
	for _, i := range w.rand.Perm(len(w.founders))[:protocol.Majority(len(w.founders))] {
		keepers = append(keepers, w.keepers[i])
	}
	return keepers
}

// stallAgainAndAgain hangs the disks of a majority after each rest, until the calm.
func (w *world) stallAgainAndAgain(length, rest time.Duration) {
	w.after(rest, func() {
		if w.calm {
			return
		}
		w.note("stall", length)
		for _, k := range w.someMajority() {
			k.hungUntil.log, k.hungUntil.proofs = w.now+length, w.now+length
		}
		w.after(length, func() { w.stallAgainAndAgain(length, rest) })
	})
}

// slowSyncs lasts until the calm.
func (w *world) slowSyncs(length time.Duration, keepers []*keeper) {
	w.note("slow syncs", length)
	for _, k := range keepers {
		k.slowSync = length
	}
}

// healOnceSettled ends the faults when an epoch is settled, which must happen within a time.
func (w *world) healOnceSettled(epoch uint64, within time.Duration) {
	switch open := w.auditor.ledger.View(); {
	case open.Number() > epoch:
		w.heal()
		w.operator.goal = epoch
	case within < 0:
		w.fail("progress", "slow keepers hold the record in {%v}", open.Summary())
	default:
		w.after(pollInterval, func() { w.healOnceSettled(epoch, within-pollInterval) })
	}
}

// awaitSlowSync holds up a keeper's store of proofs for a message that is long enough to hold one. Probes need no sync.
func (k *keeper) awaitSlowSync(message []byte) {
	const leastProofBytes = 256
	if len(message) > leastProofBytes && k.hungUntil.proofs <= k.w.now {
		k.hungUntil.proofs = k.w.now + k.slowSync
	}
}
