package court

import (
	"cmp"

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

// addDuties counts each validator's slots of a round. It goes by claim, since a validator's slots are on claims far apart.
func (s *View) addDuties(conduct []Conduct, round *vote.Round) {
	const claimsAWorker = 1024
	each := round.Size() / 64
	done, missed := make([]uint64, len(s.claims)*each), make([]uint64, len(s.claims)*each)
	parallel.Runs(len(s.claims), claimsAWorker, func(from, to int) {
		for claim := from; claim < to; claim++ {
			s.markDuties(done[claim*each:][:each], missed[claim*each:][:each], uint32(claim), round)
		}
	})
	byRow := [][]uint64{done, missed}
	parallel.Runs(len(byRow), 1, func(i, _ int) { byRow[i] = round.Held(s.table, byRow[i]) })
	for row := range conduct {
		conduct[row].SlotsDone += byRow[0][row]
		conduct[row].SlotsOwed += byRow[0][row] + byRow[1][row]
	}
}

// markDuties marks the positions of a committee that are owed, as either done or missed.
func (s *View) markDuties(done, missed []uint64, claim uint32, round *vote.Round) {
	due := s.dueOf(claim, round.Number)
	if due != voteDue && due != voteWelcome {
		return
	}
	votes, listed := s.panel(claim, round.Number)
	asked, valid, late := round.Checking(listed), votes.validWords(&everyPosition), s.paidLate(claim, round)
	for i := range done {
		done[i] = asked[i] & (valid[i] | late[i])
		if due == voteDue {
			missed[i] = asked[i] &^ done[i]
		}
	}
}

// addWrongVotes notes who voted valid over a false claim's wrong sample in a round.
func (s *View) addWrongVotes(conduct []Conduct, claim uint32, round *vote.Round) {
	votes, listed := s.panel(claim, round.Number)
	valid, wrong := votes.validWords(&everyPosition), round.Checking(listed.Within(vote.Only(int(s.status(claim).wrongSample))))
	for i := range wrong {
		wrong[i] &= valid[i]
	}
	if wrong == (vote.Positions{}) {
		return
	}
	for slot, row := range round.Committee(s.table, int(claim)) {
		c := &conduct[row]
		if wrong.Has(round.Position(uint16(slot))) { // guard: backed-false-claim
			if !s.burnsBonds(claim) {
				c.WrongVotes++
			} else if !c.Backed || claim < c.BackedClaim {
				c.Backed, c.BackedClaim = true, claim
			}
		}
	}
}
