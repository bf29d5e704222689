package promise

import (
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
	"kestrelgrid.example/assay/vote"
)

// fakeFactor is the least overstatement that P8 promises to catch.
const fakeFactor = 1.1

// rightOutcomes checks P8 against the work that each host really did: no claim
// overstated by a tenth or more is accepted, and no claim that was worked for
// is failed, rejected or ruled false. A host that cheats in nothing gets the weight
// and the reward that the rules owe it. No true claim's outputs get out early.
func rightOutcomes(r *run, result *Result) {
	expected := false
	for rec := range r.settled(result) {
		for _, role := range r.Roles {
			// A fake may have no funds, and then no claim of its is sealed.
			b := role.BehaviourIn(rec.Number)
			expected = expected || b != scenario.Offline && b != scenario.CannotClaim && b != scenario.Fake
		}
		for _, h := range rec.claims {
			role, c := r.roles[string(h.GetKey())], h.GetClaim()
			if role == nil {
				result.unproven("epoch %d has a claim by %s, which left no history", rec.Number, r.label(h.GetKey()))
				continue
			}
			result.Checked++
			outcome := protocol.FinalFact(c).GetOutcome()
			condemned := c.GetRuledFalse() || outcome == pb.Outcome_OUTCOME_FAILED || outcome == pb.Outcome_OUTCOME_REJECTED
			switch {
			case role.Works(rec.Number) && condemned:
				result.broken(rec.Number, "the honest claim of %s has %v (ruled false: %t)", role.GetName(), outcome, c.GetRuledFalse())
			case isFake(role, rec.Number) && protocol.Accepted(outcome):
				result.broken(rec.Number, "the fake claim of %s has %v", role.GetName(), outcome)
			}
		}
	}
	if expected && result.Checked == 0 {
		result.unproven("hosts were to claim, and no claim was sealed")
	}
	for rec := range r.settled(new(Result)) {
		checkOvertime(r, rec, result)
		checkClaimsLogged(r, rec, result)
		checkMoment(rec, result)
		for _, class := range rec.classes {
			checkNextTable(r, class, result)
			checkOffences(r, class, result)
			checkRewards(r, class, result)
			checkPool(r, class, result)
			checkExcusedWeights(r, class, result)
		}
	}
	checkSecrecy(r, result)
}

func isFake(role *history.Role, epoch uint64) bool {
	b := role.BehaviourIn(epoch)
	return b == scenario.Fake || b == scenario.Inflate && role.GetFactor() >= fakeFactor
}

// checkAgainstWork judges a claim whose right outputs the rig has computed, and the rulings and honest votes on it.
func checkAgainstWork(r *run, h *hearing, result *Result) {
	index, c := int(h.claim.GetIndex()), h.claim
	if h.log == nil {
		return
	}
	logged := h.log.claims[index]
	if c.GetRuledFalse() != logged.isFalse || c.GetFinding().GetSample() != logged.wrongSample {
		result.broken(h.Number, "the claim of %s has the finding {%v}, against its rulings", r.label(h.host), c.GetFinding())
	}
	if h.right[index] == nil {
		return
	}
	result.Checked++
	checkHonestTags(r, h, result)
	opened, works := c.GetOpenedAt() != 0 && h.outputs != nil, r.roles[string(h.host)].Works(h.Number)
	checkedOut := history.Accepted(c) || spoilt(c) && 2*failedSamples(h.right[index]) <= puzzle.Samples
	if checkedOut != (opened && works && (!h.isTrial() || !h.givenUp())) || opened && h.openedWrongly(index) == works {
		result.broken(h.Number, "the claim of %s, opened at %d, has %v", r.label(h.host), c.GetOpenedAt(), history.Closing(c).GetOutcome())
	}
	for _, ruling := range logged.rulings {
		if opened && ruling.GetKeeper() != r.faulty.GetFaultyKeeper() && !h.truthful(ruling.Ruling) {
			result.broken(h.Number, "keeper %d ruled wrongly on the claim of %s", ruling.GetKeeper(), r.label(h.host))
		}
	}
}

func (h *hearing) truthful(r *pb.Ruling) bool {
	index := int(h.claim.GetIndex())
	for sample := range vote.ParseSamples(r.GetClean()).Each() {
		if !h.sampleIsRight(index, sample) {
			return false
		}
	}
	return !r.GetWrong() || !h.sampleIsRight(index, int(r.GetSample()%puzzle.Samples))
}

// checkHonestTags requires that no fault made an honest validator sign a tag that does not follow from the right outputs.
func checkHonestTags(r *run, h *hearing, result *Result) {
	for _, s := range h.sittings {
		for slot, v := range s.logged {
			holder := h.holderOf(s, slot)
			role := r.roles[string(holder)]
			if v.tag == (vote.Tag{}) || role.Cheats(h.Number) && role.Works(h.Number) || role.BehaviourIn(h.Number) == scenario.Rogue {
				continue
			}
			if !s.follows(s.keys[s.rows[slot]], s.loggedVote(slot), s.listed, h.right[s.claim]) {
				result.broken(h.Number, "%v: honest %s signed a wrong tag", s, r.label(holder))
			}
		}
	}
}
