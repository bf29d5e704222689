package recordsim

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"

	"kestrelgrid.example/assay/internal/consensus"
	"kestrelgrid.example/assay/internal/support/canon"
)

// nameBytes of an item's data name it.
const nameBytes = 32

// state is what a Machine is after some entries. States form a tree, which has one branch unless the record has forked.
type state struct {
	parent *state
	// height counts the entries.
	height int
	hash   [sha256.Size]byte
	// These are of the last entry.
	index uint64
	stamp int64
	item  string
	order *order
}

// follows reports whether a state is another, or comes after it.
func (s *state) follows(other *state) bool {
	for s.height > other.height {
		s = s.parent
	}
	return s == other
}

// find returns the state that an item last led to, or nil.
func (s *state) find(item string) *state {
	item = item[:min(len(item), nameBytes)]
	for s != nil && s.item != item {
		s = s.parent
	}
	return s
}

// order is an operator's order of who is to keep the record. The one with the highest number is in force.
type order struct {
	consensus.Members
	number int
}

func (o *order) item() string { return fmt.Sprint("order ", o.number) }

// history has every state that any Machine has had.
type history struct {
	origin *state
	states map[[sha256.Size]byte]*state
	// confirmed has the states that sound keepers have had, by height. A client may have been told of each.
	confirmed []*state
	orders    map[string]*order
	// Every keeper compacts its log at the first entry of each epoch, unless their length is zero.
	epochMs int64
}

func newHistory(founders []uint64) history {
	origin := &state{order: &order{Members: consensus.Members{Voters: founders}}}
	return history{origin: origin, states: map[[sha256.Size]byte]*state{}, confirmed: []*state{origin}, orders: map[string]*order{}}
}

func (h *history) latest() *state { return h.confirmed[len(h.confirmed)-1] }

func (h *history) after(parent *state, e consensus.Entry) *state {
	hash := canon.New("simulated-state").Bytes(parent.hash[:]).Uint(e.Index).Uint(uint64(e.Stamp)).SumAfter(e.Data)
	if known := h.states[hash]; known != nil {
		return known
	}
	s := &state{parent, parent.height + 1, hash, e.Index, e.Stamp, string(e.Data[:min(len(e.Data), nameBytes)]), parent.order}
	if o := h.orders[s.item]; o != nil && o.number > s.order.number {
		s.order = o
	}
	h.states[hash] = s
	return s
}

// machine is the Machine of one process. Its snapshots begin with the state's hash.
type machine struct {
	world  *world
	keeper *keeper
	state  *state
	useful int
}

func (m *machine) Apply(e consensus.Entry) error {
	h := &m.world.history
	m.state, m.useful = h.after(m.state, e), len(e.Data)
	if bytes.HasPrefix(e.Data, []byte("junk")) {
		m.useful = 0
	}
	if m.keeper.face == nil {
		m.world.checkApplied(m.keeper, m.state)
	}
	if h.epochMs > 0 && e.Stamp/h.epochMs > m.state.parent.stamp/h.epochMs {
		m.keeper.Compact(e.Index, m.state.hash[:])
	}
	return nil
}

func (m *machine) Restore(index uint64, snapshot []byte) error {
	var hash [sha256.Size]byte
	copy(hash[:], snapshot)
	restored := m.world.history.states[hash]
	if restored == nil || restored.index != index {
		return fmt.Errorf("no keeper ever had the state %x at entry %d", hash, index)
	}
	if m.keeper.face == nil {
		m.world.checkRestored(m.keeper, m.state, restored)
	}
	m.state = restored
	return nil
}

func (m *machine) Prepare(context.Context, uint64, []byte) error {
	m.world.note("snapshot transferred", m.keeper)
	return m.keeper.refusal
}

func (m *machine) Members() consensus.Members { return m.state.order.Members }

func (m *machine) Useful() int { return m.useful }
