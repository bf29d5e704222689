package ledger

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
)

// panel is one committee of one claim, with its votes. A nil panel has no slots.
type panel struct {
	// rows and votes have one item a slot: the validator's table row, and its vote as the record keeps it.
	rows           []uint32
	votes          []byte
	valid, invalid int
}

// seat draws a claim's committee for a round.
func (e *Epoch) seat(c *claim, round uint32) {
	rows := e.draws[round-1].Committee(e.table, int(c.index))
	c.panels[round-1] = &panel{rows: rows, votes: make([]byte, len(rows))}
}

// firstSlot returns the first slot that a validator holds, or -1.
func (p *panel) firstSlot(m *member) int { return slices.Index(p.rows, uint32(m.row)) }

// cast gives a vote to the slot, and to every later one of the same validator.
// It returns how many that is.
func (p *panel) cast(slot int, choice uint64) int {
	vote, tally := byte(choice), &p.invalid
	if choice == protocol.ChoiceValid {
		vote, tally = protocol.SlotValid, &p.valid
	}
	before, row := *tally, p.rows[slot]
	for i := slot; i < len(p.rows); i++ {
		if p.rows[i] == row {
			p.votes[i] = vote
			*tally++
		}
	}
	return *tally - before
}

// tally is a panel's count at one moment.
type tally struct {
	valid, invalid int
	// toCome is how many slots can still vote.
	toCome int
	quorum int
}

// count returns the panel's tally. Once voting is closed, no slot is still to come.
func (p *panel) count(closed bool) tally {
	if p == nil {
		return tally{quorum: committee.Quorum(committee.Slots)}
	}
	t := tally{valid: p.valid, invalid: p.invalid, quorum: committee.Quorum(len(p.rows))}
	if !closed {
		t.toCome = len(p.rows) - p.valid - p.invalid
	}
	return t
}

func (t tally) saysValid() bool     { return t.valid >= t.quorum }
func (t tally) saysInvalid() bool   { return t.invalid >= t.quorum }
func (t tally) maySayValid() bool   { return t.valid+t.toCome >= t.quorum }
func (t tally) maySayInvalid() bool { return t.invalid+t.toCome >= t.quorum }

func (p *panel) record() []byte {
	if p == nil {
		return nil
	}
	return slices.Clone(p.votes)
}
