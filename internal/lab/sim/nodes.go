package sim

import (
	"context"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/consensus/engine"
	"kestrelgrid.example/assay/internal/legacy/handover"
	"kestrelgrid.example/assay/internal/legacy/replica"
	"kestrelgrid.example/assay/internal/setup"
	"kestrelgrid.example/assay/internal/storage/wal"
)

// node is a keeper's part of the replicated log, on either engine.
type node interface {
	Tick()
	Leader() uint64
	Now() int64
	Status() consensus.Status
	Propose(data []byte) error
	Read() (uint64, error)
	Vouch() error
	ChangeMembers(consensus.Members) (bool, error)
	Compact(index uint64, state []byte)

	// work returns what the node wants done.
	work(*process) (work, error)
	// persist makes all writes so far durable.
	persist(*wal.Log) error
	// decode returns what gives the node a message.
	decode(from, to uint64, data []byte) (step func(), err error)
}

// work is a node's output.
type work struct {
	messages []message
	// unwritten is set while writes wait for persist.
	unwritten bool
	// Tasks and transfers are for the Machine. They report to the node themselves.
	tasks                  []func() error
	transfers              []func()
	readsDone, readsFailed uint64
}

type message struct {
	to     uint64
	data   []byte
	urgent bool
}

func (p *process) newNode(c replica.NodeConfig) (node, error) {
	config := engine.NodeConfig{
		ID: c.ID, Members: c.Members, Keys: c.Keys, Log: c.Log, Clock: c.Clock, Seed: c.Seed, Logger: c.Logger,
		ProofsStalled: c.ProofsStalled, LaterVoters: c.LaterVoters,
	}
	both := &bothNodes{p: p}
	if setup.FoundedOnRaft(p.w.genesis) && !handover.IsDone(c.Log) {
		raft, err := replica.NewNode(c)
		if err != nil {
			return nil, err
		}
		both.raft, config.Bequest = &raftNode{Node: raft}, raft.Bequest
	}
	votes, err := engine.NewNode(config)
	both.votes = &votingNode{Node: votes}
	both.node = both.votes
	if both.raft != nil {
		both.node = both.raft
	}
	return both, err
}

type raftNode struct {
	*replica.Node
	writes  []replica.Write
	stopped bool
}

func (n *raftNode) work(p *process) (work, error) {
	out, err := n.Output()
	if err != nil {
		return work{}, err
	}
	n.writes = append(n.writes, out.Writes...)
	w := work{unwritten: len(n.writes) > 0, readsDone: out.ReadsDone, readsFailed: out.ReadsFailed}
	for _, m := range out.Messages {
		data, err := m.Encode()
		if err != nil {
			return work{}, err
		}
		w.messages = append(w.messages, message{m.To, data, m.Urgent()})
	}
	if out.Attested {
		p.attestations = n.Attestations()
	}
	w.tasks = tasksOf(out.Batches, p, n.Applied)
	if t := out.Transfer; t != nil {
		w.transfers = append(w.transfers, func() {
			if !n.stopped {
				n.Transferred(t, t.Run(context.Background(), p))
			}
		})
	}
	return w, nil
}

func (n *raftNode) persist(log *wal.Log) error {
	return persistAll(&n.writes, log, replica.Persist, n.Written)
}

func (n *raftNode) decode(from, to uint64, data []byte) (func(), error) {
	m, err := replica.DecodeMessage(from, to, data)
	return func() { n.Step(m) }, err
}

type votingNode struct {
	*engine.Node
	writes []engine.Write
}

func (n *votingNode) work(p *process) (work, error) {
	out, err := n.Output()
	n.writes = append(n.writes, out.Writes...)
	w := work{unwritten: len(n.writes) > 0, tasks: tasksOf(out.Tasks, p, n.Applied), readsDone: out.ReadsDone, readsFailed: out.ReadsFailed}
	for _, m := range out.Messages {
		w.messages = append(w.messages, message{m.To, m.Encode(), m.Urgent()})
	}
	if t := out.Transfer; t != nil {
		w.transfers = append(w.transfers, func() { n.Transferred(t, t.Run(context.Background(), p)) })
	}
	return w, err
}

func (n *votingNode) persist(log *wal.Log) error {
	return persistAll(&n.writes, log, engine.Persist, n.Written)
}

func (n *votingNode) decode(from, to uint64, data []byte) (func(), error) {
	m, err := engine.DecodeMessage(from, to, data)
	return func() { n.Step(m) }, err
}

func tasksOf[T interface{ Run(consensus.Machine) error }](all []T, machine consensus.Machine, applied func(T)) (tasks []func() error) {
	for _, t := range all {
		tasks = append(tasks, func() error {
			err := t.Run(machine)
			if err == nil {
				applied(t)
			}
			return err
		})
	}
	return tasks
}

func persistAll[W any](waiting *[]W, log *wal.Log, persist func(*wal.Log, []W) error, written func([]W)) error {
	writes := *waiting
	*waiting = nil
	err := persist(log, writes)
	if err == nil {
		written(writes)
	}
	return err
}
