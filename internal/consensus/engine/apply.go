package engine

import (
	"fmt"
	"slices"

	"kestrelgrid.example/assay/internal/consensus"
)

// maxApplyingBytes bounds the entries that are handed out and not yet applied.
const maxApplyingBytes = 16 << 20

type applying struct {
	// Entries up to queued have been handed out, and cost is that of those not yet applied.
	queued, applied uint64
	cost            int64
	// wanted is who is to keep the record, as far as the Machine has applied it.
	wanted consensus.Members
	// wantedAt is the entry by which those voters were first wanted.
	wantedAt uint64
}

// Task is work for the Machine: a snapshot to restore, a batch to apply, or neither.
type Task struct {
	index uint64
	state []byte
	entry consensus.Entry
	cost  int64
	// read waits for the entry's Read. It is nil if the entry is not read ahead.
	read func() any
	// result is where Run leaves what the Machine said.
	result *result
}

type result struct {
	wanted consensus.Members
	useful int
}

// Run gives the task to the machine. Tasks must run in order, and may run beside the Node.
func (t Task) Run(machine consensus.Machine) error {
	if len(t.state) > 0 {
		if err := machine.Restore(t.index, t.state); err != nil {
			return fmt.Errorf("restoring the snapshot at entry %d: %w", t.index, err)
		}
	}
	if len(t.entry.Data) > 0 {
		if t.read != nil {
			t.entry.Read = t.read()
		}
		if err := machine.Apply(t.entry); err != nil {
			return fmt.Errorf("applying entry %d: %w", t.index, err)
		}
		t.result.useful = machine.Useful()
	}
	t.result.wanted = machine.Members()
	return nil
}

func (n *Node) queueTask(t Task) {
	t.result = new(result)
	n.applying.cost += t.cost
	n.out.Tasks = append(n.out.Tasks, t)
}

// queueCommitted hands out the entries that are committed and durable here.
func (n *Node) queueCommitted() {
	a := &n.applying
	for a.queued < n.committed && a.cost < maxApplyingBytes { // guard: apply-committed
		m := n.chain.at(a.queued + 1)
		if m.write > n.written {
			return
		}
		a.queued++
		t := Task{index: a.queued, cost: m.cost()}
		if m.Kind == Batch {
			t.entry = consensus.Entry{Index: a.queued, Stamp: m.Stamp, Data: n.dataAt(a.queued), EndsBlock: m.EndsBlock}
		}
		n.queueTask(t)
	}
}

// Applied reports that the Machine has taken a task.
func (n *Node) Applied(t Task) {
	a := &n.applying
	if !slices.Equal(a.wanted.Voters, t.result.wanted.Voters) {
		a.wantedAt = t.index
	}
	a.applied, a.wanted = t.index, t.result.wanted
	a.cost -= t.cost
	for _, id := range a.wanted.All() {
		n.link(id)
	}
	n.refills.applied(t.result.useful)
	n.pace.NoteApplied(t.index)
	n.compactIfSealed()
}
