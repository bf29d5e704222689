package promise

import (
	"maps"
	"math"
	"slices"

	"kestrelgrid.example/assay/internal/lab/history"
	"kestrelgrid.example/assay/internal/lab/testnet/scenario"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// Weights in unknown units are scaled as if the hosts that scored held at least their total over this.
	leastShareDivisor = 128
	// A host with no score is dropped once its weight is under the least score over this.
	dustDivisor = 16
	// A weight at the floor of the scale is rounded down twice: by under 0.8, and then by at most 0.8. Any other is rounded once.
	lostAtFloor = 1.6
)

// checkNextTable works out the weight that each honest host is owed.
func checkNextTable(r *run, rec *record, result *Result) {
	if rec.stands() {
		checkTableStands(r, rec, result)
		return
	}
	scale, known := r.scaleOf(rec)
	lost := 1.0
	if scale == rec.scaleFloor() {
		lost = lostAtFloor
	}
	if capped := rec.summary.GetPacesCapped(); capped != rec.capsPaces() {
		result.broken(rec.Number, "paces_capped is %v", capped)
	}
	for key, h := range rec.hosts {
		role, payout := r.roles[key], h.GetPayout()
		if role == nil || role.Cheats(rec.Number) {
			continue
		}
		weight, pace, next := payout.GetWeight(), rec.pace(h), payout.GetNextWeight()
		if spoilt(h.GetClaim()) {
			pace = min(rec.paceOf(h.GetClaim()), weight)
		}
		due := rec.nextWeight(weight, pace)
		switch scaled := scale * float64(h.GetSeat().GetWeight()); {
		case payout.GetLeft() && role.BehaviourIn(rec.Number) != scenario.Leave:
			result.broken(rec.Number, "honest %s was punished: it is said to have left, and did not", role.GetName())
		case payout.GetLeft() && next > 0:
			result.broken(rec.Number, "%s left, and still has weight %d", role.GetName(), next)
		case known && (float64(weight) > scaled+1 || float64(weight) < scaled-lost):
			result.broken(rec.Number, "the weight %d of %s counts as %d, and not as %.0f", h.GetSeat().GetWeight(), role.GetName(), weight, scaled)
		case !payout.GetLeft() && next != due:
			result.broken(rec.Number, "honest %s was punished: weight %d and pace %d made weight %d, and not %d", role.GetName(), weight, pace, next, due)
		}
	}
}

// nextWeight returns the weight that a host which stays is due.
func (rec *record) nextWeight(weight, pace uint64) uint64 {
	if rec.summary.GetCarriedEpochs() > 0 {
		weight = 0 // the table stood only because it would have been empty
	}
	next := (4*weight + pace) / 5
	if rec.summary.GetPacesCapped() {
		next = (4*weight + min(pace, 11*weight/10)) / 5
	}
	least := max(rec.summary.GetParams().GetMinScore()/dustDivisor, 1)
	if rec.summary.GetTableRule() == pb.TableRule_TABLE_RULE_BLEND_SHARES {
		least = 1
	}
	if pace == 0 && next < least {
		return 0
	}
	return max(next, 1)
}

func (rec *record) stands() bool {
	return rec.summary.GetTableRule() == pb.TableRule_TABLE_RULE_STANDS
}

// checkTableStands requires that nobody who stays has a score, and that no honest host's weight moves.
func checkTableStands(r *run, rec *record, result *Result) {
	for key, h := range rec.hosts {
		role, payout := r.roles[key], h.GetPayout()
		if role == nil || role.Cheats(rec.Number) || payout.GetLeft() {
			continue
		}
		if rec.pace(h) > 0 || payout.GetNextWeight() != payout.GetWeight() {
			result.broken(rec.Number, "honest %s was punished: the table stands, and weight %d and pace %d made weight %d",
				role.GetName(), payout.GetWeight(), rec.pace(h), payout.GetNextWeight())
		}
	}
}

// scaleOf returns what an epoch's weights are multiplied by before they meet its scores.
// That is not known after an epoch that was not seen, or that had no score.
func (r *run) scaleOf(rec *record) (scale float64, known bool) {
	if rec.Number == 1 {
		return rec.firstScale(), true
	}
	before := r.records[rec.Number-2]
	if before.unusable != nil || before.stands() || before.summary.GetTotalPace() == 0 {
		return 0, false
	}
	then, now := before.summary.GetParams(), rec.summary.GetParams()
	if then.GetPuzzle() != now.GetPuzzle() {
		return rec.firstScale(), true
	}
	return float64(then.GetCost()) / float64(now.GetCost()) * float64(now.GetWorkMs()) / float64(then.GetWorkMs()), true
}

// capsPaces reports whether the epoch scales the weights, and the hosts that stay can make up the table with no newcomer.
func (rec *record) capsPaces() bool {
	var staying, pace uint64
	for _, h := range rec.hosts {
		if p := h.GetPayout(); h.GetSeat() != nil && !p.GetLeft() && p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED {
			staying, pace = staying+h.GetSeat().GetWeight(), pace+rec.pace(h)
		}
	}
	return rec.summary.GetVersion() >= protocol.Version4 && rec.summary.GetTableRule() == pb.TableRule_TABLE_RULE_BLEND_SHARES &&
		rec.summary.GetCarriedEpochs() == 0 && pace > 0 && 2*staying > rec.table.Total()
}

// firstScale returns the pace over the weight of the hosts that scored, or
// what makes the mean weight the least score if that is more.
func (rec *record) firstScale() float64 {
	pace, scored := rec.scoring()
	if pace == 0 {
		return 1
	}
	least := float64(rec.summary.GetParams().GetMinScore()) * float64(rec.table.Len()) / float64(rec.table.Total())
	return max(min(float64(pace)/float64(max(scored, rec.table.Total()/leastShareDivisor, 1)), rec.scaleOver(2*scored/3)), least, rec.scaleFloor())
}

// scoring returns the pace and the weight of the hosts that set the first scale.
func (rec *record) scoring() (pace, scored uint64) {
	for _, h := range rec.hosts {
		if own := rec.pace(h); own > 0 && (h.GetSeat() != nil || !rec.summary.GetPacesCapped()) {
			pace, scored = pace+own, scored+h.GetSeat().GetWeight()
		}
	}
	return pace, scored
}

// scaleFloor returns the first scale that half of the weight cannot lower, or 0 if there is none.
func (rec *record) scaleFloor() float64 {
	_, scored := rec.scoring()
	half, twelfth := rec.table.Total()/2, rec.table.Total()/12
	if scored < half+twelfth {
		return 0
	}
	if floor := rec.scaleOver(min((2*half+scored)/3, scored-twelfth)); !math.IsInf(floor, 1) {
		return floor * 4 / 5
	}
	return 0
}

// scaleOver returns the pace for each weight that over so much of the weight that scored do not exceed, or infinity.
func (rec *record) scaleOver(mark uint64) float64 {
	weightAt := map[float64]uint64{}
	for _, h := range rec.hosts {
		if weight := h.GetSeat().GetWeight(); rec.summary.GetPacesCapped() && weight > 0 && rec.pace(h) > 0 {
			weightAt[float64(rec.pace(h))/float64(weight)] += weight
		}
	}
	var soFar uint64
	for _, scale := range slices.Sorted(maps.Keys(weightAt)) {
		if soFar += weightAt[scale]; soFar > mark {
			return scale
		}
	}
	return math.Inf(1)
}

// pace returns a blameless host's accepted score, scaled down if outages lengthened the work phase.
func (rec *record) pace(h *pb.HostRecord) uint64 {
	if !history.Accepted(h.GetClaim()) || h.GetPayout().GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
		return 0
	}
	return rec.paceOf(h.GetClaim())
}

func spoilt(c *pb.ClaimRecord) bool {
	return c.GetResolution().GetBasis() == pb.Basis_BASIS_FAILED_UNIT
}

func (rec *record) paceOf(c *pb.ClaimRecord) uint64 {
	usualMs := rec.summary.GetParams().GetWorkMs()
	workedMs := max(rec.summary.GetSealAt()-rec.summary.GetWorkAt()-c.GetUnusedOvertimeMs(), usualMs)
	return max(c.GetScore()*uint64(usualMs)/uint64(workedMs), 1)
}
