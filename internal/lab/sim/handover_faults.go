package sim

import (
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/consensustest"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/wal"
	"kestrelgrid.example/assay/protocol"
)

// The handover takes a moment, which few storms meet. These schedules aim their faults at it.

// handoverStep is how far one keeper has come.
type handoverStep int

const (
	endApplied handoverStep = iota
	endStored
	logReplaced
	anyStep
)

// reach lets a fault strike a keeper that has just taken a step, before it has told anybody.
func (w *world) reach(p *process, step handoverStep) {
	if w.onHandover != nil && !w.calm && p.process == p {
		w.onHandover(p, step)
	}
}

// planHandover has faults strike keepers at the steps of the handover. Others set the scene before it.
func (w *world) planHandover() {
	if w.chance(0.2) {
		w.releaseFaults()
		w.every(phase, w.upgradeIfTooFew)
	}
	w.every(2*time.Second, func() { w.backUp(w.keepers...) })
	unsound := w.keepers[w.rand.IntN(len(w.founders))]
	scenes := []func(){w.changeKeepers, w.clockFault(unsound), w.runAhead, w.sleepThrough, w.feignHandover, w.crash, w.wipe}
	if len(w.founders) == 2 {
		scenes[2] = w.crash // on Raft, fast clocks that one of a pair misses stop the record before it gets to the handover
	}
	for _, scene := range scenes {
		if w.chance(0.25) {
			w.after(w.between(phase, 5*phase/2), scene)
		}
	}
	faults := []func(*process){pick(w, w.kill, w.storeSlowly)}
	for _, fault := range []func(*process){
		w.kill, w.killInWrite, w.storeSlowly, w.isolate, w.putBackRaft, w.empty, w.pauseOne,
		func(*process) { w.crashMany() }, func(*process) { w.changeKeepers() }, func(*process) { w.garble() },
	} {
		if w.chance(0.3) {
			faults = append(faults, fault)
		}
	}
	share, aim, hasBegun := pick(w, 0.2, 0.5, 1), pick(w, endApplied, endStored, logReplaced, anyStep, anyStep), false
	strike := func(p *process, step handoverStep) {
		if w.chance(share) && (aim == anyStep || aim == step) {
			pick(w, faults...)(p)
		}
	}
	if w.chance(0.2) {
		strike = w.leaveMostOnRaft
	}
	w.onHandover = func(p *process, step handoverStep) {
		if !hasBegun {
			hasBegun = true
			w.after(w.between(phase/2, 2*phase), w.healOnce)
		}
		strike(p, step)
	}
	w.after(calmLimit, w.healOnce)
}

// leaveMostOnRaft lets only keepers 1 and 2 go ahead. Keeper 1 then gets its old disk back, with which it can rejoin the others.
func (w *world) leaveMostOnRaft(p *process, step handoverStep) {
	switch {
	case step == endApplied && p.id > 2:
		w.storeSlowly(p)
	case step == logReplaced && p.id == 1 && w.counts["handover once more"] == 0:
		w.putBackRaft(p)
		p.hungUntil.archive = w.now + time.Second
	}
}

func (w *world) healOnce() {
	if !w.calm {
		w.heal()
	}
}

func (w *world) kill(p *process) {
	w.note("crash in the handover", p.id)
	p.stop(w.chance(0.5), w.span())
}

// killInWrite stops the machine within the few steps that replace its log.
func (w *world) killInWrite(p *process) {
	const steps = 12
	w.note("crash in a write", p.id)
	p.failing = true
	p.disk.StopAfter(w.rand.IntN(steps))
}

// storeSlowly lets Raft run on for seconds past its end.
func (w *world) storeSlowly(p *process) {
	w.note("slow archive", p.id)
	p.hungUntil.archive = w.now + w.between(time.Second, phase)
}

func (w *world) isolate(p *process) { w.divide([]uint64{p.id}) }

func (w *world) putBackRaft(p *process) { w.rollBackKeeper(p.keeper, pick(w, 1, 3), w.span()/4) }

func (w *world) empty(p *process) { w.wipeKeeper(p.keeper, w.span()/4) }

func (w *world) pauseOne(p *process) {
	w.note("pause", p.id)
	p.paused = true
	w.after(w.span(), p.resume)
}

// sleepThrough switches a keeper off until the others have long left Raft.
func (w *world) sleepThrough() {
	const bearsTwo = 5
	if p := w.victim(); p != nil && w.operator.smallest >= bearsTwo {
		w.note("sleep through the handover", p.id)
		p.stop(false, 5*phase)
	}
}

// impostor stands in for one keeper's new engine. It says that Raft has ended, and shows a record that it has made up.
type impostor struct {
	votingNode
	log *wal.Log
}

func (w *world) feignHandover() {
	p := w.victim()
	if p == nil || w.operator.smallest < 3 || w.operator.changed || p.core.HasLeftRaft() {
		return
	}
	w.note("feigned handover", p.id)
	log, err := wal.Open(memdisk.New(), wal.Options{})
	if err != nil {
		p.halt(err)
		return
	}
	origin := &consensus.Origin{Index: w.auditor.last + 1, Stamp: w.trueMs(), Roster: []uint64{p.id}}
	node, err := engine.NewNode(engine.NodeConfig{
		ID: p.id, Members: w.founders, Keys: consensustest.Keys(p.id), Log: log, Clock: p.clock,
		Bequest: func() consensus.Bequest { return consensus.Bequest{Whole: true, Origin: origin} },
	})
	if err != nil {
		p.halt(err)
		return
	}
	p.impostor = &impostor{votingNode{Node: node}, log}
	p.later(w.between(time.Second, phase), func() { p.impostor = nil })
}

// messages does the impostor's work, and returns what it says.
func (i *impostor) messages(p *process) []message {
	out, err := i.work(p)
	if err == nil {
		err = i.persist(i.log)
	}
	if err != nil {
		p.impostor = nil
	}
	return out.messages
}

// upgradeIfTooFew lets the rules change before the calm.
func (w *world) upgradeIfTooFew() {
	seen := w.auditor.ledger.View()
	if w.rollout.pending && len(seen.ReadyKeepers()) < protocol.KeepersToActivate(len(seen.Roster().GetKeepers())) {
		w.upgradeOneOf(seen.Roster())
	}
}
