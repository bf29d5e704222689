package sim

import (
	"slices"
	"time"
)

// Gray faults leave a keeper running and heard from, but unable to do its job.

const (
	// graySchedules is the share of schedules that have one lasting gray fault in place of a storm.
	graySchedules = 0.15
	// grayLength is how long that fault lasts if the record must run through it. It has time for a whole epoch after the first.
	grayLength = 8 * phase
)

// hangs says until when each part of a machine finishes nothing.
type hangs struct{ apply, archive, log, proofs time.Duration }

// planGrayFault strikes once, at any moment of an epoch. Until all have caught up, the record may need every keeper.
func (w *world) planGrayFault() {
	w.after(w.between(phase/2, 4*phase), func() {
		if w.now < calmLimit && slices.ContainsFunc(w.running(), func(p *process) bool { return p.node.Status().Recovering }) {
			w.planGrayFault()
			return
		}
		if p := w.victim(); len(w.founders) >= 3 && w.chance(0.7) {
			pick(w, w.cripple, w.cripple, w.cripple, w.strandCopy)(p)
			return
		}
		length := w.between(2*phase, 4*phase)
		pick(w, w.hangApply, w.hangProofs)(length, w.running()...)
		w.after(length, w.heal)
	})
}

// cripple gives one keeper a lasting fault. The others must carry on, and of the members it alone must send its hosts away and say why.
// If draws leave no time for two epochs, the keeper gets another fault.
func (w *world) cripple(crippled *process) {
	const epochs, mostFaults = 2, 6
	w.note("crippled", crippled.id)
	length, from, drawn := grayLength, w.auditor.ledger.View().Number(), w.timeDrawn()
	if w.genesis.GetParams().GetSurprise() {
		length *= 2
	}
	pick(w, w.slowLink, w.jamLink, w.cutOneWay, w.hangDisk)(length, crippled)
	w.after(length-time.Millisecond, func() {
		goal := from + uint64(epochs*(length-(w.timeDrawn()-drawn))/grayLength)
		if open := w.auditor.ledger.View().Number(); open < goal {
			w.fail("progress", "one keeper's fault holds the record in epoch %d", open)
		}
		for _, p := range w.running() {
			s := p.node.Status()
			sendsHostsAway, removed := s.Lagging || s.Leader == 0, w.orderedOut(p.id) && !slices.Contains(s.Members, p.id)
			if sendsHostsAway != (p == crippled || removed) || sendsHostsAway != (s.Waiting != "") {
				w.fail("progress", "keeper %d has the fault, and keeper %d has %+v", crippled.id, p.id, s)
			}
		}
		switch {
		case goal >= from+epochs:
			w.heal()
		case w.counts["crippled"] < mostFaults:
			w.cripple(crippled)
		default:
			w.fail("progress", "beside one keeper's fault, draws keep taking most of the time")
		}
	})
}

// orderedOut reports whether the operator has ordered a roster without a keeper.
func (w *world) orderedOut(id uint64) bool {
	return id != 0 && !slices.Contains(w.operator.members, id)
}

// strandCopy lets a large proposal reach only the leader. An election would also mend that, but none may be needed.
func (w *world) strandCopy(proposer *process) {
	w.note("stranded copy", proposer.id)
	before := proposer.node.Status()
	for _, k := range w.keepers {
		w.net.cut[proposer.id][k.id] = k.id != before.Leader
	}
	proposer.do(proposer.proposeLarge)
	w.net.cut = links[bool]{}
	w.after(2*phase, func() {
		after := proposer.node.Status()
		if proposer.hasElectedSince(before.Term) && !w.orderedOut(before.Leader) || after.Waiting != "" && !w.orderedOut(proposer.id) {
			w.fail("progress", "after a lost copy, %+v became %+v", before, after)
		}
		w.heal()
	})
}

// grayFault is a storm's share of them.
func (w *world) grayFault() {
	if p := w.victim(); p != nil {
		pick(w, w.slowLink, w.jamLink, w.hangDisk)(w.between(0, 2*phase), p)
	}
}

// linksOf returns the directions out of a keeper, those into it, or both.
func (w *world) linksOf(p *process) (directions [][2]uint64) {
	out := w.chance(0.7)
	in := !out || w.chance(0.5)
	for _, k := range w.keepers {
		if out {
			directions = append(directions, [2]uint64{p.id, k.id})
		}
		if in {
			directions = append(directions, [2]uint64{k.id, p.id})
		}
	}
	return directions
}

// slowLink lets the delay grow so gently that no timeout notices.
func (w *world) slowLink(length time.Duration, p *process) {
	const steps, stepLength = 12, 250 * time.Millisecond
	w.note("slow link", p.id)
	delay, directions, end := w.between(1100*time.Millisecond, 2*time.Second), w.linksOf(p), w.now+length
	for step := range time.Duration(steps) {
		w.after(step*stepLength, func() {
			for _, d := range directions {
				w.net.slow[d[0]][d[1]] = slowness{delay * (step + 1) / steps, end}
			}
		})
	}
}

// jamLink loses all bulk messages, as a link does once it has lost a large packet.
func (w *world) jamLink(length time.Duration, p *process) {
	w.note("jammed link", p.id)
	for _, d := range w.linksOf(p) {
		w.net.jammedUntil[d[0]][d[1]] = w.now + length
	}
}

// cutOneWay lasts until the calm.
func (w *world) cutOneWay(_ time.Duration, p *process) {
	w.note("lasting cut", p.id)
	for _, d := range w.linksOf(p) {
		w.net.cut[d[0]][d[1]] = true
	}
}

func (w *world) hangDisk(length time.Duration, p *process) {
	w.note("hung disk", p.id)
	p.hungUntil.log, p.hungUntil.proofs = w.now+length, w.now+length
}

func (w *world) hangApply(length time.Duration, all ...*process) {
	w.note("all stop applying")
	for _, p := range all {
		p.hungUntil.apply = w.now + length
	}
}

func (w *world) hangProofs(length time.Duration, all ...*process) {
	w.note("all stop storing proofs")
	for _, p := range all {
		p.hungUntil.proofs = w.now + length
	}
}

// takes draws how long a step takes that needs up to most, and cannot end before a hang does.
func (w *world) takes(most, hungUntil time.Duration) time.Duration {
	return max(w.between(0, most), hungUntil-w.now)
}
