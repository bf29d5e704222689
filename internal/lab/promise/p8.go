package promise

import (
	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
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
		checkNextTable(r, rec, result)
		checkOffences(r, rec, result)
		checkOvertime(r, rec, result)
		checkRewards(r, rec, result)
	}
	checkSecrecy(r, result)
}

func isFake(role *history.Role, epoch uint64) bool {
	b := role.BehaviourIn(epoch)
	return b == scenario.Fake || b == scenario.Inflate && role.GetFactor() >= fakeFactor
}
