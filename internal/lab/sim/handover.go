package sim

import (
	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/consensus/recordtime"
	"kestrelgrid.example/assay/internal/legacy/handover"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// bothNodes is handover.Runner, as events: Raft until the new engine first writes, and then that alone.
type bothNodes struct {
	// node is the one that keeps the record.
	node
	// raft is nil from then on.
	raft  *raftNode
	votes *votingNode
	p     *process
}

func (n *bothNodes) Tick() {
	if n.raft != nil {
		n.raft.Tick()
	}
	n.votes.Tick()
	if n.p.impostor != nil {
		n.p.impostor.Tick()
	}
}

func (n *bothNodes) Status() consensus.Status {
	if n.raft == nil {
		return n.votes.Status()
	}
	return handover.StatusOnRaft(n.raft.Status(), n.votes.Status())
}

func (n *bothNodes) work(p *process) (work, error) {
	next, err := n.votes.work(p)
	if p.impostor != nil {
		next.messages = p.impostor.messages(p)
	}
	if n.raft == nil || err != nil {
		return next, err
	}
	now, err := n.raft.work(p)
	now.messages = append(now.messages, next.messages...)
	now.unwritten = now.unwritten || next.unwritten
	now.transfers = append(now.transfers, next.transfers...)
	return now, err
}

func (n *bothNodes) persist(log *wal.Log) error {
	if n.raft == nil || len(n.votes.writes) == 0 {
		return n.node.persist(log)
	}
	n.stopRaft()
	if err := n.votes.persist(log); err != nil {
		return err
	}
	p := n.p
	if p.hadLeftRaft {
		p.w.note("handover once more", p.id)
	}
	if p.hadLeftRaft && n.votes.Standing() > engine.Restarted {
		p.w.fail("P5", "keeper %d has lost a disk on which it had left Raft, and is sure of its votes", p.id)
	}
	p.hadLeftRaft = true
	p.w.reach(p, logReplaced)
	return nil
}

// stopRaft drops all that Raft has under way.
func (n *bothNodes) stopRaft() {
	p, left := n.p, n.raft.Bequest()
	switch {
	case left.Origin != nil:
		p.w.note("handover at the end of its own log", p.id, "sure", left.Sure)
	case p.log.Empty():
		p.w.note("handover of an empty disk", p.id)
	default:
		p.w.note("handover by snapshot", p.id, "sure", left.Sure)
	}
	p.w.checkHandover(p, n.raft, n.votes)
	n.raft.stopped = true
	n.node, n.raft, p.batches, p.reads = n.votes, nil, nil, nil
}

func (n *bothNodes) decode(from, to uint64, data []byte) (func(), error) {
	switch {
	case replica.IsMessage(data):
	case n.p.impostor != nil:
		return n.p.impostor.decode(from, to, data)
	default:
		return n.votes.decode(from, to, data)
	}
	m, err := replica.DecodeMessage(from, to, data)
	return func() {
		if n.raft != nil {
			n.raft.Step(m)
		}
	}, err
}

// checkHandover holds record time to a jump of no more than a reading's error, unless all clocks have just jumped.
func (w *world) checkHandover(p *process, raft, votes node) {
	if s := raft.Status(); s.Recovering || s.Lagging || s.Leader == 0 || w.fastMs != 0 {
		return
	}
	if raft.Now() < w.auditor.ledger.View().Now()-recordtime.StampToleranceMs {
		return // the others have gone on under fast clocks, and only the new engine can know that
	}
	if jump := votes.Now() - raft.Now(); max(jump, -jump) > recordtime.StampToleranceMs {
		w.fail("time", "keeper %d's record time jumps by %d ms at the handover", p.id, jump)
	}
}

// firstTermOnVotes is view 1 of generation 1.
const firstTermOnVotes = 1_000_001

// hasElectedSince does not count the handover as an election.
func (p *process) hasElectedSince(term uint64) bool {
	if p.lastRaftTerm == term && handover.IsDone(p.log) {
		term = firstTermOnVotes
	}
	return p.node.Status().Term != term
}
