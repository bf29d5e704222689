package court

import (
	"cmp"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// due says what the slots of one committee answer for.
type due uint8

const (
	// nothingDue is for a committee that never sat, or had a claim that was spoilt or given up.
	nothingDue due = iota
	voteDue
	// voteWelcome is for a second committee that was called late, or turned out not to be needed. Only the slots that were done are owed.
	voteWelcome
	// honestyDue is for a false claim: no vote is owed, but a valid one may be an offence.
	honestyDue
)

// dues returns what is due of each claim's committee, by round. It has nil for a round with no votes to look at.
func (s *View) dues() (dues [2][]due) {
	dues[0] = make([]due, len(s.claims))
	if s.counts().GetCalled() > 0 {
		dues[1] = make([]due, len(s.claims))
	}
	for i := range dues {
		for claim := range dues[i] {
			dues[i][claim] = s.dueOf(uint32(claim), uint32(i+1))
		}
	}
	return dues
}

// dueOf returns what is due of a claim's committee. For a second one, the claim must be closed.
func (s *View) dueOf(claim, round uint32) due {
	known := s.status(claim)
	sat := round == protocol.FirstRound && s.hasCommittee(claim) || round == protocol.SecondRound && known.second != nil
	switch {
	case !sat, known.givenUp, known.spoilt:
		return nothingDue
	case known.ruledFalse:
		return honestyDue
	case round == protocol.FirstRound:
		return voteDue
	case protocol.OwesSecondRound(s.Epoch, known.second.calledAt, cmp.Or(known.acceptance, known.resolution, known.verdict)):
		return voteDue
	}
	return voteWelcome
}

// assessVotes counts a validator's slots of one round, and finds the lowest false claim that it backed.
func (s *View) assessVotes(p *Conduct, round *vote.Round, places []committee.Place, dues []due) {
	for _, place := range places {
		if dues[place.Claim] == nothingDue {
			continue
		}
		votes, listed := s.panel(place.Claim, round.Number)
		checks, isValid := round.Checks(place.Slot, listed), votes.record(round.Position(place.Slot)) == protocol.SlotValid
		switch {
		case checks.Empty():
		case dues[place.Claim] != honestyDue && (isValid || s.paidLate(round.Number, place)):
			p.SlotsOwed++
			p.SlotsDone++
		case dues[place.Claim] == voteDue:
			p.SlotsOwed++
		case isValid && checks.Has(int(s.status(place.Claim).wrongSample)): // guard: backed-false-claim
			if !s.burnsBonds(place.Claim) {
				p.WrongVotes++
			} else if !p.Backed || place.Claim < p.BackedClaim {
				p.Backed, p.BackedClaim = true, place.Claim
			}
		}
	}
}
