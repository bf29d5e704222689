package rules2

import (
	"iter"
	"sync"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// duty is a validator's place on one committee. Votes are kept by validator
// and not by claim, so that applying a ballot walks one short list in order
// instead of searching a committee for each vote.
type duty struct {
	claim uint32
	slots uint16
	// vote is in the form that the record keeps.
	vote byte
}

// rota holds a validator's duties of one round in order of claim. They follow
// from the seal, so whichever reader first needs them may draw them.
type rota struct {
	drawn  sync.Once
	duties []duty
}

// duties returns a validator's duties of a round, on committees that sit or not.
func (e *Epoch) duties(m *member, round uint32) []duty {
	r := &m.rotas[round-1]
	r.drawn.Do(func() {
		for _, p := range e.draws[round-1].Places(e.table.Seat(m.row), nil) {
			if last := len(r.duties) - 1; last >= 0 && r.duties[last].claim == p.Claim {
				r.duties[last].slots++
			} else {
				r.duties = append(r.duties, duty{claim: p.Claim, slots: 1})
			}
		}
	})
	return r.duties
}

// dutyCursor looks up one validator's duties, fastest if claims come in order.
type dutyCursor struct {
	epoch *Epoch
	voter *member
	round uint32
	// at is the place in the rota of the duty last found.
	at int
}

// find returns FATE_COUNTED and the duty if the validator has a vote to cast on a claim, or else why it has none.
func (c *dutyCursor) find(claim uint64) (*duty, pb.Fate) {
	if claim >= uint64(len(c.epoch.sealed)) {
		return nil, pb.Fate_FATE_NO_SUCH_CLAIM
	}
	if !c.epoch.sealed[claim].panels[c.round-1].sits() {
		return nil, pb.Fate_FATE_NOT_CALLED
	}
	d := c.seek(uint32(claim))
	switch {
	case d == nil:
		return nil, pb.Fate_FATE_NOT_IN_COMMITTEE
	case d.vote != protocol.SlotSilent:
		return nil, pb.Fate_FATE_DUPLICATE
	}
	return d, pb.Fate_FATE_COUNTED
}

// seek returns the duty on a claim, or nil. The draw spreads duties evenly over
// the claims, so a guess in proportion lands within a cache line or two of it.
func (c *dutyCursor) seek(claim uint32) *duty {
	duties := c.epoch.duties(c.voter, c.round)
	at := c.at + 1
	if at >= len(duties) || duties[at].claim != claim {
		at = walk(duties, int(uint64(claim)*uint64(len(duties))/uint64(len(c.epoch.sealed))), claim)
		if at == len(duties) || duties[at].claim != claim {
			return nil
		}
	}
	c.at = at
	return &duties[at]
}

// walk goes from a guess to the place of the first duty that is not before a claim.
func walk(duties []duty, at int, claim uint32) int {
	for at > 0 && duties[at].claim > claim {
		at--
	}
	for at < len(duties) && duties[at].claim < claim {
		at++
	}
	return at
}

// slotVotes yields the validator and the vote of each slot of a committee that sits.
func (e *Epoch) slotVotes(c *claim, round uint32) iter.Seq2[*member, byte] {
	return func(yield func(*member, byte) bool) {
		if !c.panels[round-1].sits() {
			return
		}
		for _, row := range e.draws[round-1].Committee(e.table, int(c.index)) {
			cursor := dutyCursor{epoch: e, voter: e.seats[row], round: round}
			if !yield(cursor.voter, cursor.seek(c.index).vote) {
				return
			}
		}
	}
}

// votesOn returns a committee's votes as the record keeps them, or nil if it does not sit.
func (e *Epoch) votesOn(c *claim, round uint32) (votes []byte) {
	for _, vote := range e.slotVotes(c, round) {
		votes = append(votes, vote)
	}
	return votes
}
