package court

import "kestrelgrid.example/assay/vote"

// Judgement is all that a settlement needs of a court.
type Judgement struct {
	// Ends is by claim, and Conduct by row of the weight table.
	Ends    []End
	Conduct []Conduct
}

// End is how a claim has ended.
type End uint8

// The ends of a claim. None is 0.
const (
	Accepted End = iota + 1
	False
	// Mistaken is for a claim that is false in a sample which carries no bond.
	Mistaken
	// Spoilt is for a claim that is right, but has a sample on which the module failed.
	Spoilt
	GivenUp
	// Withheld is for a claim that its own host kept from being checked.
	Withheld
)

// Conduct is what a validator did with its slots.
type Conduct struct {
	SlotsOwed, SlotsDone uint64
	// Backed is set if it voted valid over a wrong sample that is bonded. BackedClaim is then the lowest such claim.
	Backed      bool
	BackedClaim uint32
	// WrongVotes counts its slots that voted valid over one that is not bonded.
	WrongVotes uint64
}

// AwaitsVotes reports whether a late vote is still waited for. All claims must be closed.
func (s *View) AwaitsVotes() bool {
	return !s.PastSecondDeadline && !s.Epoch.GetDutiesExcused() && !s.allVotesAreIn()
}

// Judgement returns how each claim has ended, and what each validator did. All claims must be closed.
func (s *View) Judgement() Judgement {
	j := Judgement{Ends: make([]End, len(s.claims)), Conduct: make([]Conduct, s.table.Len())}
	rounds := s.rounds[:1]
	if s.counts().GetCalled() > 0 {
		rounds = s.rounds[:]
	}
	for claim := range uint32(len(j.Ends)) {
		j.Ends[claim] = s.endOf(claim)
		for _, round := range rounds {
			if s.status(claim).ruledFalse && s.dueOf(claim, round.Number) == honestyDue {
				s.addWrongVotes(j.Conduct, claim, round)
			}
		}
	}
	for _, round := range rounds {
		s.addDuties(j.Conduct, round)
	}
	if s.Epoch.GetDutiesExcused() {
		for row := range j.Conduct {
			j.Conduct[row].SlotsOwed = j.Conduct[row].SlotsDone
		}
	}
	return j
}

func (s *View) endOf(claim uint32) End {
	switch known := s.status(claim); {
	case known.ruledFalse && !s.burnsBonds(claim):
		return Mistaken
	case known.ruledFalse:
		return False
	case known.accepted:
		return Accepted
	case known.spoilt:
		return Spoilt
	case known.hasFailedSample && !s.openedInTime(claim):
		return Withheld // or a fake would add zeros, and open too late to be checked
	case s.IsOpened(claim):
		return GivenUp
	}
	return Withheld
}

// burnsBonds reports whether a false claim's wrong sample is bonded.
func (s *View) burnsBonds(claim uint32) bool {
	return vote.Bonded(s.ClassOf(claim)).Has(int(s.status(claim).wrongSample))
}
