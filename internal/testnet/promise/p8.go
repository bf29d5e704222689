package promise

import (
	"kestrelgrid.example/assay/internal/testnet/history"
	"kestrelgrid.example/assay/internal/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// fakeFactor is the least overstatement that P8 promises to catch.
const fakeFactor = 1.1

// rightOutcomes checks P8 against the work that each host really did: no claim
// overstated by a tenth or more is accepted, and no claim that was worked for
// is failed, rejected or ruled false. A host that cheats in nothing gets the weight
// that the epoch's table rule owes it.
func rightOutcomes(r *run, result *Result) {
	expected := false
	for rec := range r.settled(result) {
		for _, role := range r.Roles {
			// A fake may have no funds, and then no claim of its is sealed.
			b := role.BehaviourIn(rec.Number)
			expected = expected || b != scenario.Offline && b != scenario.CannotClaim && b != scenario.Fake
		}
		checkHonestWeights(r, rec, result)
		for _, h := range rec.claims {
			role, c := r.roles[string(h.GetKey())], h.GetClaim()
			if role == nil {
				result.unproven("epoch %d has a claim by %s, which left no history", rec.Number, r.label(h.GetKey()))
				continue
			}
			result.Checked++
			outcome := history.Closing(c).GetOutcome()
			condemned := c.GetRuledFalse() || outcome == pb.Outcome_OUTCOME_FAILED || outcome == pb.Outcome_OUTCOME_REJECTED
			switch {
			case role.Works(rec.Number) && condemned:
				result.broken(rec.Number, "the honest claim of %s has %v (ruled false: %t)", role.GetName(), outcome, c.GetRuledFalse())
			case isFake(role, rec.Number) && history.Accepted(c):
				result.broken(rec.Number, "the fake claim of %s has %v", role.GetName(), outcome)
			}
		}
	}
	if expected && result.Checked == 0 {
		result.unproven("hosts were to claim, and no claim was sealed")
	}
}

func checkHonestWeights(r *run, rec *record, result *Result) {
	rule := rec.summary.GetTableRule()
	for key, h := range rec.hosts {
		role, payout := r.roles[key], h.GetPayout()
		if role == nil || role.Cheats(rec.Number) || payout.GetLeft() {
			continue
		}
		var score uint64
		if history.Accepted(h.GetClaim()) {
			score = pace(rec.summary, h.GetClaim().GetScore())
		}
		if weight := h.GetSeat().GetWeight(); !weightIsDue(rule, weight, score, payout.GetNextWeight()) {
			result.broken(rec.Number, "honest %s was punished: %v made weight %d from weight %d and score %d",
				role.GetName(), rule, payout.GetNextWeight(), weight, score)
		}
	}
}

// pace scales a score from a work phase that outages lengthened to one of the usual length.
func pace(e *pb.Epoch, score uint64) uint64 {
	workedMs := max(e.GetSealAt()-e.GetWorkAt(), e.GetParams().GetWorkMs())
	return max(score*uint64(e.GetParams().GetWorkMs())/uint64(workedMs), 1)
}

// weightIsDue reports whether a table rule gives a blameless host the next weight.
func weightIsDue(rule pb.TableRule, weight, score, next uint64) bool {
	switch rule {
	case pb.TableRule_TABLE_RULE_STANDS:
		return next == weight && score == 0
	case pb.TableRule_TABLE_RULE_BLEND:
		return next == max((4*weight+score)/5, min(score, 1))
	case pb.TableRule_TABLE_RULE_BLEND_SHARES:
		// Weights may be scaled up first, and never down.
		return next >= max(4*weight/5, min(score, 1))
	case pb.TableRule_TABLE_RULE_SCORES:
		return next == score
	}
	// Rules 1 name no rule, and let the table stand if no claim is accepted.
	return next == score || score == 0
}

func isFake(role *history.Role, epoch uint64) bool {
	b := role.BehaviourIn(epoch)
	return b == scenario.Fake || b == scenario.Inflate && role.GetFactor() >= fakeFactor
}
