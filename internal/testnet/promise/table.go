package promise

import (
	"kestrelgrid.example/assay/internal/testnet/history"
	"kestrelgrid.example/assay/internal/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// checkNextTable works out which rule must have made the next table, and what that owes each honest host.
func checkNextTable(r *run, rec *record, result *Result) {
	rule := rec.summary.GetTableRule()
	otherUnits, known := r.inOtherUnits(rec)
	due, staying := rec.dueRule(otherUnits)
	if known && rec.summary.GetRules() >= protocol.Version2 && rule != due {
		result.broken(rec.Number, "the next table was made by %v, where %v was due", rule, due)
	}
	for key, h := range rec.hosts {
		role, payout := r.roles[key], h.GetPayout()
		if role == nil || role.Cheats(rec.Number) {
			continue
		}
		weight, score, next := h.GetSeat().GetWeight(), rec.pace(h), payout.GetNextWeight()
		switch {
		case !payout.GetLeft():
			if !weightIsDue(rule, weight, score, next) {
				result.broken(rec.Number, "honest %s was punished: %v made weight %d from weight %d and score %d",
					role.GetName(), rule, next, weight, score)
			}
		case role.BehaviourIn(rec.Number) != scenario.Leave:
			result.broken(rec.Number, "honest %s was punished: it is said to have left, and did not", role.GetName())
		case next > 0 && staying > 0: // the table is never empty
			result.broken(rec.Number, "%s left, and still has weight %d", role.GetName(), next)
		}
	}
}

// inOtherUnits reports whether an epoch's weights cannot be compared with its scores.
// That is not known if an epoch which it depends on was not seen.
func (r *run) inOtherUnits(rec *record) (other, known bool) {
	now := rec.summary.GetParams()
	for number := rec.Number - 1; number > 0; number-- {
		earlier := r.records[number-1]
		switch then := earlier.summary.GetParams(); {
		case earlier.unusable != nil:
			return false, false
		case earlier.summary.GetTableRule() == pb.TableRule_TABLE_RULE_BLEND_SHARES:
			return true, true
		case earlier.summary.GetTableRule() == pb.TableRule_TABLE_RULE_SCORES:
			sameWork := then.GetPuzzle() == now.GetPuzzle() && then.GetCost() == now.GetCost()
			return !sameWork || then.GetWorkMs() != now.GetWorkMs(), true
		}
	}
	return true, true
}

// dueRule returns the rule that the epoch's outcomes call for, and the weight that stays in the table.
func (rec *record) dueRule(otherUnits bool) (rule pb.TableRule, staying uint64) {
	var backed, scores uint64
	for _, h := range rec.hosts {
		if p := h.GetPayout(); p.GetLeft() || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
			continue
		}
		weight, score := h.GetSeat().GetWeight(), rec.pace(h)
		staying += weight
		scores += score
		if otherUnits && score > 0 {
			backed += weight
		} else {
			backed += min(score, weight)
		}
	}
	switch {
	case scores == 0:
		return pb.TableRule_TABLE_RULE_STANDS, staying
	case 10*backed >= 9*staying:
		return pb.TableRule_TABLE_RULE_SCORES, staying
	case otherUnits:
		return pb.TableRule_TABLE_RULE_BLEND_SHARES, staying
	}
	return pb.TableRule_TABLE_RULE_BLEND, staying
}

// pace returns a host's accepted score, scaled down if outages lengthened the work phase.
func (rec *record) pace(h *pb.HostRecord) uint64 {
	if !history.Accepted(h.GetClaim()) {
		return 0
	}
	usualMs := rec.summary.GetParams().GetWorkMs()
	workedMs := max(rec.summary.GetSealAt()-rec.summary.GetWorkAt(), usualMs)
	return max(h.GetClaim().GetScore()*uint64(usualMs)/uint64(workedMs), 1)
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
