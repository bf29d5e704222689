package promise

import (
	"fmt"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// twoThirdsRule has nothing to check but that the epochs were seen. The rest is in checkFactsEarned.
func twoThirdsRule(r *run, result *Result) {
	for range r.settled(result) {
		result.Checked++
	}
}

// checkFactsEarned checks P3 on one claim: each fact's tally is the one that the receipts
// give for its moment, and its outcome has the slots, the cover or the ruling that it needs.
func checkFactsEarned(r *run, h *hearing, result *Result) {
	c := h.claim
	for _, place := range []struct {
		fact  *pb.Fact
		round int
		fits  bool
	}{
		{c.GetAcceptance(), protocol.FirstRound, c.GetAcceptance().GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED},
		{c.GetVerdict(), protocol.FirstRound, protocol.IsVerdict(c.GetVerdict().GetOutcome())},
		{c.GetResolution(), protocol.SecondRound, kindOf(c.GetResolution()) == resolution},
	} {
		fact := place.fact
		if fact == nil {
			continue
		}
		result.Checked++
		fault := "acceptance, verdict and resolution are mixed up"
		if place.fits {
			fault = h.unearned(place.round, fact)
		}
		if fault != "" {
			result.broken(h.Number, "the claim of %s has %v on %v with %d slots valid and %d invalid, but %s",
				r.label(h.host), fact.GetOutcome(), fact.GetBasis(), fact.GetValidSlots(), fact.GetInvalidSlots(), fault)
		}
	}
}

// unearned says what a fact lacks, if anything. It gives the tally of the round's committee.
func (h *hearing) unearned(round int, fact *pb.Fact) string {
	var least, most tally
	if round <= len(h.sittings) {
		sure, possible := h.marksAt(h.sittings[round-1], fact.GetStamp())
		least, most = tallyOf(sure[:]), tallyOf(possible[:])
	}
	told := tally{valid: int(fact.GetValidSlots()), invalid: int(fact.GetInvalidSlots())}
	if !least.within(told) || !told.within(most) {
		return fmt.Sprintf("the receipts give %d to %d and %d to %d", least.valid, most.valid, least.invalid, most.invalid)
	}
	if needs, has := h.requirement(fact, told); !has {
		return "it needs " + needs
	}
	return ""
}

func overTwoThirds(slots int) bool { return 3*slots > 2*committee.Slots }

// requirement returns what an outcome must rest on, and whether it does.
func (h *hearing) requirement(fact *pb.Fact, told tally) (needs string, has bool) {
	c, outcome := h.claim, fact.GetOutcome()
	switch {
	case fact.GetBasis() == pb.Basis_BASIS_FAILED_UNIT:
		_, bare := h.uncoveredAt(fact.GetStamp())
		return "a failed sample, every sample covered and no acceptance",
			h.openedAFailedUnit(c) && !bare && !c.GetRuledFalse() && !protocol.Accepted(outcome)
	case fact.GetBasis() == pb.Basis_BASIS_SMALL_CLASS:
		return "to be undecided in a small class", outcome == pb.Outcome_OUTCOME_UNDECIDED && h.sittings[0].rows == nil
	case outcome == pb.Outcome_OUTCOME_PASSED && !overTwoThirds(told.valid):
		return "over two thirds valid", false
	case protocol.Accepted(outcome) && c.GetRuledFalse():
		return "not to be ruled false", false
	case protocol.Accepted(outcome) && h.outputs != nil && h.openedAFailedUnit(c):
		return "no failed sample", false
	case protocol.Accepted(outcome) && h.givenUp():
		return "not to be given up", false
	case protocol.Accepted(outcome):
		sample, found := h.uncoveredAt(fact.GetStamp())
		return fmt.Sprintf("every sample covered, and sample %d is not", sample), !found
	case outcome == pb.Outcome_OUTCOME_FAILED:
		return "over two thirds invalid and a ruling that it is false", overTwoThirds(told.invalid) && c.GetRuledFalse()
	case outcome == pb.Outcome_OUTCOME_UNDECIDED:
		acceptedBefore := c.GetAcceptance() != nil && c.GetAcceptance().GetSeq() < fact.GetSeq()
		return "too few valid slots or a sample that is not covered", !overTwoThirds(told.valid) || !acceptedBefore
	case outcome == pb.Outcome_OUTCOME_REJECTED:
		return "a ruling that it is false", c.GetRuledFalse()
	case outcome == pb.Outcome_OUTCOME_ABANDONED:
		return "to be unopened or given up", c.GetOpenedAt() == 0 || h.givenUp()
	}
	return "", true
}

// openedAFailedUnit goes by what the claimant sent. If the history lacks that, any claim under a module may have.
func (rec *record) openedAFailedUnit(c *pb.ClaimRecord) bool {
	outputs := rec.opened[c.GetIndex()]
	return (outputs == nil || failedSamples(outputs) > 0) && puzzle.IsModule(rec.summary.GetParams().GetPuzzle())
}

// failedSamples counts the outputs that a module gives for a unit on which it fails.
func failedSamples(outputs []byte) (failed int) {
	for output := range slices.Chunk(outputs, puzzle.ShortSize) {
		if [puzzle.ShortSize]byte(output) == [puzzle.ShortSize]byte{} {
			failed++
		}
	}
	return failed
}

// givenUp reports whether the claim was left undecided for good.
func (h *hearing) givenUp() bool {
	// The rules give up a claim with a failed sample, or of a trial, that is not covered in time.
	ended := h.claim.GetResolution()
	byRules := (h.openedAFailedUnit(h.claim) || h.isTrial()) && ended.GetOutcome() == pb.Outcome_OUTCOME_ABANDONED &&
		ended.GetBasis() == pb.Basis_BASIS_RULING && ended.GetStamp() >= h.summary.GetSecondDeadline()
	byUpgrade := h.closedOut() && ended.GetOutcome() == pb.Outcome_OUTCOME_ABANDONED && ended.GetStamp() >= h.summary.GetClosedOutAt()
	return byRules || byUpgrade || h.keepersGaveUp()
}

// tally counts slots.
type tally struct{ valid, invalid int }

func (t tally) within(limit tally) bool { return t.valid <= limit.valid && t.invalid <= limit.invalid }

func tallyOf(marks []byte) (t tally) {
	for _, mark := range marks {
		switch mark {
		case protocol.SlotValid:
			t.valid++
		case protocol.SlotInvalid:
			t.invalid++
		}
	}
	return t
}

// marksAt returns the votes that were surely in at a stamp, and those that may have been. They differ by
// votes with that very stamp and, without the log, by votes on the record whose receipt never arrived.
func (h *hearing) marksAt(s *sitting, stamp int64) (sure, possible [committee.SecondSlots]byte) {
	copy(possible[:], s.marks)
	place := func(slot int, mark byte, countedAt int64) {
		// A vote that comes before the opening is marked when that arrives.
		markedAt := max(countedAt, h.claim.GetOpenedAt())
		sure[slot], possible[slot] = protocol.SlotSilent, protocol.SlotSilent
		if markedAt < stamp {
			sure[slot] = mark
		}
		if markedAt <= stamp {
			possible[slot] = mark
		}
	}
	for slot, v := range s.logged {
		place(slot, v.mark, v.stamp)
	}
	for i := range s.votes {
		if v := &s.votes[i]; v.counted() && v.holder {
			place(int(v.Slot), v.due, v.stamp)
		}
	}
	return sure, possible
}
