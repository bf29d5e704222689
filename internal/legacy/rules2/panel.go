package rules2

import (
	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
)

// choiceValid is a ballot's choice for a claim whose samples are all right. Choice n accuses sample n-1.
const choiceValid = 0

// panel counts the votes of one committee of one claim. It has no slots until it sits.
type panel struct{ slots, valid, invalid int32 }

func (p *panel) sits() bool { return p.slots > 0 }

// cast gives a vote to all the slots of a duty.
func (p *panel) cast(d *duty, choice uint64) {
	if choice == choiceValid {
		d.vote, p.valid = protocol.SlotValid, p.valid+int32(d.slots)
	} else {
		d.vote, p.invalid = byte(choice), p.invalid+int32(d.slots)
	}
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
	if !p.sits() {
		return tally{quorum: committee.Quorum(committee.Slots)}
	}
	t := tally{valid: int(p.valid), invalid: int(p.invalid), quorum: committee.Quorum(int(p.slots))}
	if !closed {
		t.toCome = int(p.slots - p.valid - p.invalid)
	}
	return t
}

func (t tally) saysValid() bool     { return t.valid >= t.quorum }
func (t tally) saysInvalid() bool   { return t.invalid >= t.quorum }
func (t tally) maySayValid() bool   { return t.valid+t.toCome >= t.quorum }
func (t tally) maySayInvalid() bool { return t.invalid+t.toCome >= t.quorum }
