package court

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// Cover is what keepers need to know of a claim to choose the samples that they run.
type Cover struct {
	// Final is set once the claim needs nothing more from keepers. The other fields are then empty.
	Final bool
	// OpenedAt is 0 while it is unopened. The fields below are then empty.
	OpenedAt int64
	// Uncovered includes Disputed. Awaited holds the disputed samples on which the keeper has not ruled.
	Uncovered, Disputed, Awaited vote.Samples
	// Wanted holds the other uncovered samples on which the keeper's word would count.
	Wanted vote.Samples
	// Valid and Invalid count its first committee's votes, and ToCome those that may still come.
	Valid, Invalid, ToCome int
	// Called is set once it is before its second committee, and Callable while it can be put there.
	Called, Callable bool
	// Contested is set if keepers have contradicted each other on a disputed sample.
	Contested bool
	// Overdue is set once the second deadline has passed, so that keepers may give it up. GaveUp is set once this one has.
	Overdue, GaveUp bool
}

// Cover returns the cover of a sealed claim, as one keeper needs it.
func (s *View) Cover(claim uint32, keeper uint64) Cover {
	known, openedAt := s.status(claim), s.claims[claim].openedAt.Load()
	if known.final() || openedAt == 0 {
		return Cover{Final: known.final()}
	}
	t := s.tally(claim, protocol.FirstRound)
	if !s.hasCommittee(claim) {
		t.toCome = 0
	}
	uncovered := s.uncovered(claim, known)
	wanted := uncovered.Without(known.disputed)
	if vouched, _ := known.vouched(keeper); !vouched.Empty() {
		// A change of keepers may have moved some into its stripe.
		wanted = wanted.Without(vouched.Without(s.stripe(claim, keeper)))
	}
	return Cover{
		OpenedAt: openedAt, Uncovered: uncovered, Disputed: known.disputed, Awaited: known.awaited(keeper), Wanted: wanted,
		// A keeper that is left alone must say it again.
		GaveUp: slices.Contains(known.givenUpBy, keeper) && len(s.Roster.GetKeepers()) > 1,
		Valid:  t.valid, Invalid: t.invalid, ToCome: t.toCome, Called: known.second != nil,
		Callable:  known.second == nil && s.rounds[1] != nil && !s.votingClosed(protocol.SecondRound) && !s.claims[claim].small,
		Contested: known.contested(), Overdue: s.PastSecondDeadline,
	}
}

// Glance is what can be known of a claim at next to no cost. Its Cover changes only with this, or with the epoch's phase and keepers.
type Glance struct {
	Revision Revision
	Opened   bool
	// Votes counts the slots of its first committee that have voted.
	Votes uint8
}

// Revision changes with each ruling, call and fact of a claim.
type Revision struct{ of *status }

// Glance returns that of a sealed claim.
func (c *Court) Glance(claim uint32) Glance {
	return Glance{Revision{c.statuses[claim].Load()}, c.IsOpened(claim), uint8(bitSet(c.cast[claim][:]).len())}
}

// SecondReach returns the samples that a called claim's second committee can cover, if only those vote who have done so before.
func (s *View) SecondReach(claim uint32) vote.Samples {
	round, by := s.rounds[1], s.coveringOf(claim)
	var room [committee.SecondSlots]uint32
	var valid vote.Positions
	for slot, row := range round.AppendCommittee(room[:0], s.table, int(claim)) {
		position := uint(round.Position(uint16(slot)))
		valid[position/64] |= s.present.bit(row) << (position % 64)
	}
	for i := range valid {
		valid[i] &= by.Word(i)
	}
	return vote.Covered(valid[:], vote.All(), by.spot)
}

// Opened returns an opened claim's brief and outputs. The outputs are secret until the epoch is settled.
func (s *View) Opened(claim uint32) (vote.Brief, *vote.Outputs) {
	return s.brief(claim, vote.All()), s.outputs.of(claim)
}
