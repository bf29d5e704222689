package sim

import (
	"context"
	"errors"
	"iter"
	"time"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/keeper/core"
	"kestrelgrid.example/assay/internal/keeper/members"
	"kestrelgrid.example/assay/internal/ledger"
	"kestrelgrid.example/assay/internal/legacy/handover"
	"kestrelgrid.example/assay/internal/storage/archive"
	"kestrelgrid.example/assay/internal/storage/disk/memdisk"
	"kestrelgrid.example/assay/internal/storage/proofs"
)

// process is one run of a keeper. It does with events what engine.Runner and
// the keeper's server do with goroutines.
type process struct {
	*keeper
	node    node
	core    *core.Core
	archive *archive.Archive
	proofs  *proofs.Store
	started time.Duration
	// release is the keeper's newestRules at the start. A later change takes a restart.
	release uint32

	// leaderlessAt is the record time at which it last had no leader.
	leaderlessAt int64
	// unreadyUntil follows the log's last stamp until wasReady is set. No clock of this keeper's has a part in it.
	unreadyUntil int64
	wasReady     bool

	// impostor is set while it feigns a handover.
	impostor *impostor

	paused bool
	held   []func() // what became due during the pause

	// Each worker is busy while its queue is not empty or its flag is set.
	batches                                                []func() error
	writing, waking, archiving, storing, stirred, checking bool
	reads                                                  []pendingRead

	handover handoverState
	// handedOverTo is the generation of the roster for which the last handover began.
	handedOverTo uint64
	// lastRaftTerm is the term in which it applied the end of Raft's log, or 0.
	lastRaftTerm uint64
	applied      uint64 // the last entry or snapshot that the core was given
}

type pendingRead struct {
	number uint64
	done   func()
}

// do runs one of the process's own steps, unless it has died.
func (p *process) do(step func()) {
	switch {
	case p.process != p:
	case p.paused:
		p.held = append(p.held, step)
	default:
		if step(); p.process == p {
			p.dispatch()
		}
	}
}

func (p *process) later(d time.Duration, step func()) {
	p.w.after(d, func() { p.do(step) })
}

func (p *process) resume() {
	held := p.held
	p.paused, p.held = false, nil
	for _, step := range held {
		p.do(step)
	}
}

func (p *process) dispatch() {
	out, err := p.node.work(p)
	if err != nil {
		p.halt(err)
		return
	}
	if strike := p.w.onElection; strike != nil && p.node.Leader() == p.id {
		p.w.onElection = nil
		strike(p.keeper)
	}
	for _, m := range out.messages {
		p.send(m)
	}
	if out.unwritten && !p.writing {
		p.writing = true
		p.later(syncsAWrite*p.slowSync+p.w.takes(p.syncMax, p.hungUntil.log), p.persist)
	}
	if len(out.tasks) > 0 && len(p.batches) == 0 {
		p.later(p.w.takes(time.Millisecond, p.hungUntil.apply), p.apply)
	}
	p.batches = append(p.batches, out.tasks...)
	for _, transfer := range out.transfers {
		p.later(p.w.span(), transfer)
	}
	for ; len(p.reads) > 0 && p.reads[0].number <= max(out.readsDone, out.readsFailed); p.reads = p.reads[1:] {
		if p.reads[0].number <= out.readsDone {
			p.reads[0].done()
		}
	}
}

func (p *process) tick() {
	p.node.Tick()
	p.step()
	p.storeProofsSoon()
	p.later(consensus.TickInterval, p.tick)
}

func (p *process) persist() {
	p.writing = false
	if err := p.node.persist(p.log); err != nil {
		p.halt(err)
	}
}

func (p *process) apply() {
	if p.w.chance(0.2) {
		p.step() // on a real keeper, Step can come between a commit and its Apply
	}
	if p.process != p {
		return
	}
	batches := p.batches
	p.batches = nil
	for _, apply := range batches {
		if err := apply(); err != nil {
			p.halt(err)
		}
		if p.process != p {
			return
		}
	}
	if p.core.Unarchived() > 0 && !p.archiving {
		p.archiving = true
		p.later(p.w.span()/4, p.archiveSettled)
	}
	p.step()
}

func (p *process) archiveSettled() {
	if wait := p.hungUntil.archive - p.w.now; wait > 0 {
		p.later(wait, p.archiveSettled)
		return
	}
	p.archiving = false
	for p.process == p && p.core.Unarchived() > 0 {
		if _, err := p.core.Archive(p); err != nil {
			p.halt(err)
			return
		}
	}
}

// step lets the core propose what is due and start its rulings.
func (p *process) step() {
	now := core.Moment{Status: p.node.Status(), Now: p.w.now - p.started, Record: p.node.Now()}
	now.OutOfService = now.Lagging
	p.w.checkAccused(p, now.Status)
	p.checkRelease()
	if now.Leader == 0 && !now.Lagging && (!now.Recovering || p.clockShowsRecordTime()) {
		p.leaderlessAt = now.Record
	}
	if now.Ready() {
		p.leaderlessAt = min(p.leaderlessAt, now.Record) // a new leader's time may be behind this keeper's guess
	}
	if p.wasReady = p.wasReady || now.Ready(); !p.wasReady {
		p.unreadyUntil = p.w.auditor.ledger.View().Now()
	}
	if lacksVotes := p.hadLeftRaft && !handover.IsDone(p.log); !now.Recovering && !lacksVotes {
		p.damage = intact
	}
	if p.lostProofs && !p.core.RefillingProofs() {
		p.lostProofs = false
		p.w.auditor.checkRefilled(p)
	}
	pause, err := p.core.Step(now, p.propose)
	if err != nil {
		p.halt(err)
		return
	}
	if pause < core.MaxPause && !p.waking {
		p.waking = true
		p.later(max(pause, p.w.net.delay/2), func() {
			p.waking = false
			p.step()
		})
	}
	if !p.checking {
		p.check(now)
	}
}

// clockShowsRecordTime matters while a keeper recovers, since it may then go by its own clock.
func (p *process) clockShowsRecordTime() bool {
	return p.w.leadMs == 0 && max(p.skewMs, -p.skewMs) <= clockSlackMs
}

func (p *process) propose(data []byte) error {
	p.w.auditor.proposed(p, data)
	if p.id == p.w.forger && !p.w.calm {
		p.forge(data)
	}
	return p.node.Propose(data)
}

// check starts the keeper's next job, if it has one.
func (p *process) check(now core.Moment) {
	job, _ := p.core.NextJob(now, nil)
	if job == nil {
		return
	}
	p.checking = true
	start := p.w.now
	p.later(p.w.between(0, p.w.jobTime), func() {
		// The job reads the clock before its work and after, with no virtual time in between.
		readings := []time.Duration{start, p.w.now}
		_, _ = job.Run(context.Background(), func() time.Duration {
			reading := readings[0]
			readings = readings[len(readings)-1:]
			return reading
		})
		p.checking = false
		p.step()
	})
}

// post submits a client's command. Clients learn most results by polling.
func (p *process) post(command ledger.Verified, done func(ledger.Result)) {
	if p.core.View().Preview(command.Command()).Changes {
		p.core.Submit(command, done)
		p.step()
	}
}

// Apply, Restore, Members and Prepare make a process the replica's Machine.

func (p *process) Apply(e consensus.Entry) error {
	p.w.auditor.applying(p, e)
	p.applied = e.Index
	// Signatures would take most of a schedule's time. Under the first roster, the auditor's check of a sound entry stands for all.
	if view := p.core.View(); p.w.auditor.entries[e.Index].sound && view.OrderedRoster().GetGeneration() == 1 {
		e.Read = view.ReadUnchecked(ledger.DecodeEntry(e.Index, e.Stamp, e.Data))
	}
	wasOnRaft := !p.core.HasLeftRaft()
	err := p.core.Apply(e)
	if wasOnRaft && p.core.HasLeftRaft() {
		p.lastRaftTerm = p.node.Status().Term
		p.w.reach(p, endApplied)
	}
	return err
}

func (p *process) Restore(index uint64, snapshot []byte) error {
	p.w.auditor.restoring(p, index, snapshot)
	p.applied = index
	return p.core.Restore(index, snapshot)
}

func (p *process) Members() consensus.Members {
	return members.Wanted(p.core.View().Roster(), p.core.View().NextRoster())
}

func (p *process) Useful() int { return p.core.Useful() }

func (p *process) Prepare(ctx context.Context, from uint64, snapshot []byte) error {
	source := p.w.keepers[from-1].process
	if source == nil || source.paused || p.w.net.cut[from][p.id] {
		return errors.New("the source is out of reach")
	}
	checkpoint, err := core.DecodeSnapshot(snapshot)
	if err != nil {
		return err
	}
	if err := p.core.CheckRules(checkpoint); err != nil {
		p.halt(err)
		return err
	}
	p.w.note("snapshot transfer", p.id, "from", from)
	last := checkpoint.GetEpoch() - 1
	err = p.archive.Fill(ctx, source.archive.Source(), 1, last, p.core.FirstOpenings(last))
	if errors.Is(err, memdisk.ErrStopped) {
		p.halt(err)
	}
	return err
}

// Entries and Compact make a process the core's Log.

func (p *process) Entries(from, to uint64) iter.Seq2[consensus.Entry, error] {
	return handover.Entries(p.log, from, to)
}

func (p *process) Compact(index uint64, snapshot []byte) error {
	p.node.Compact(index, snapshot)
	if p.lastRaftTerm != 0 && !handover.IsDone(p.log) {
		p.w.reach(p, endStored)
	}
	return nil
}
