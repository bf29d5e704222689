package court

import (
	"cmp"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/support/parallel"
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

// marks says what came of the duties of 64 positions. One with neither bit answers for nothing, and one with both voted valid over a wrong sample.
type marks struct{ done, missed uint64 }

// roundMarks has the marks of all committees of a round, in order of claim and position. A validator's slots
// are on claims far apart, and each costs one look here, where the claim's own votes are three pointers away.
type roundMarks struct {
	round *vote.Round
	words []marks
}

func (s *View) marksOf(round *vote.Round) roundMarks {
	const claimsAWorker = 1024
	each := round.Size() / 64
	words := make([]marks, len(s.claims)*each)
	parallel.Runs(len(s.claims), claimsAWorker, func(from, to int) {
		for claim := from; claim < to; claim++ {
			s.markDuties(words[claim*each:][:each], uint32(claim), round)
		}
	})
	return roundMarks{round, words}
}

// markDuties fills in the marks of one committee.
func (s *View) markDuties(words []marks, claim uint32, round *vote.Round) {
	due := s.dueOf(claim, round.Number)
	if due == nothingDue {
		return
	}
	votes, listed := s.panel(claim, round.Number)
	valid := votes.validWords(&everyPosition)
	if due == honestyDue {
		overWrong := round.Checking(listed.Within(vote.Only(int(s.status(claim).wrongSample))))
		for i := range words {
			words[i] = marks{overWrong[i] & valid[i], overWrong[i] & valid[i]}
		}
		return
	}
	asked, late := round.Checking(listed), s.paidLate(claim, round)
	for i := range words {
		words[i].done = asked[i] & (valid[i] | late[i])
		if due == voteDue {
			words[i].missed = asked[i] &^ words[i].done
		}
	}
}

// assessVotes counts some of a validator's slots, and finds the lowest false claim that it backed.
func (s *View) assessVotes(c *Conduct, all roundMarks, places []committee.Place) {
	var allDone, allMissed uint64
	for _, place := range places {
		at := uint(place.Claim)*uint(all.round.Size()) + uint(all.round.Position(place.Slot))
		word := all.words[at/64]
		done, missed := word.done>>(at%64)&1, word.missed>>(at%64)&1
		if done&missed == 0 {
			allDone, allMissed = allDone+done, allMissed+missed
			continue
		}
		s.noteWrongVote(c, place.Claim)
	}
	c.SlotsDone += allDone
	c.SlotsOwed += allDone + allMissed
}

// noteWrongVote takes a valid vote over a false claim's wrong sample.
func (s *View) noteWrongVote(c *Conduct, claim uint32) {
	switch {
	case !s.burnsBonds(claim):
		c.WrongVotes++
	case !c.Backed || claim < c.BackedClaim: // guard: backed-false-claim
		c.Backed, c.BackedClaim = true, claim
	}
}
