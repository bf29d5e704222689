package promise

import (
	"cmp"
	"math"
	"math/bits"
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
	mostWeight  = 1 << 40
)

// checkNextTable works out the weight that each host is owed.
func checkNextTable(r *run, rec *record, result *Result) {
	for key, h := range rec.hosts {
		if b := r.roles[key].BehaviourIn(rec.Number); h.GetPayout().GetLeft() && b != scenario.Leave && b != scenario.Move && b != history.MayLeave {
			result.broken(rec.Number, "%s was punished: it is said to have left, and did not", r.label(h.GetKey()))
		}
	}
	if rec.stands() {
		checkTableStands(r, rec, result)
		return
	}
	if capped := rec.summary.GetPacesCapped(); capped != rec.capsPaces() {
		result.broken(rec.Number, "paces_capped is %v", capped)
	}
	var convert func(uint64) uint64
	if was, known := r.unitsOf(rec); known {
		convert = rec.conversion(was)
		if sameUnits := was.GetPuzzle() == rec.summary.GetParams().GetPuzzle(); rec.log != nil && sameUnits == rec.blendsShares() {
			result.broken(rec.Number, "the table was made by %v, from weights measured on %q", rec.summary.GetTableRule(), was.GetPuzzle())
		}
	}
	endsWeights := r.endsWeights(rec)
	for _, h := range rec.hosts {
		name, payout := r.label(h.GetKey()), h.GetPayout()
		weight, pace, next := payout.GetWeight(), rec.pace(h), payout.GetNextWeight()
		if spoilt(h.GetClaim()) {
			pace = min(rec.paceOf(h.GetClaim()), weight)
		}
		if pace == 0 && rec.closedOut() {
			pace = weight
		}
		due := rec.nextWeight(weight, pace)
		if endsWeights {
			due = 0
		}
		switch {
		case (payout.GetLeft() || payout.GetBanned()) && next > 0:
			result.broken(rec.Number, "%s left or is banned, and still has weight %d", name, next)
		case convert != nil && weight != convert(h.GetSeat().GetWeight()):
			result.broken(rec.Number, "the weight %d of %s counts as %d, and not as %d", h.GetSeat().GetWeight(), name, weight, convert(h.GetSeat().GetWeight()))
		case stays(payout) && next != due:
			result.broken(rec.Number, "%s was punished or favoured: weight %d and pace %d made weight %d, and not %d", name, weight, pace, next, due)
		}
	}
}

func stays(p *pb.Payout) bool {
	return !p.GetLeft() && !p.GetBanned() && p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED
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
	if rec.blendsShares() {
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

func (rec *record) blendsShares() bool {
	return rec.summary.GetTableRule() == pb.TableRule_TABLE_RULE_BLEND_SHARES
}

// checkTableStands requires that nobody who stays has a score, and that no such host's weight moves.
func checkTableStands(r *run, rec *record, result *Result) {
	endsWeights := r.endsWeights(rec)
	for _, h := range rec.hosts {
		payout := h.GetPayout()
		due := payout.GetWeight()
		if endsWeights {
			due = 0
		}
		if stays(payout) && (rec.pace(h) > 0 || payout.GetNextWeight() != due) {
			result.broken(rec.Number, "%s was punished: the table stands, and weight %d and pace %d made weight %d",
				r.label(h.GetKey()), payout.GetWeight(), rec.pace(h), payout.GetNextWeight())
		}
	}
}

// unitsOf returns the settings under which an epoch's weights were measured, which a genesis lacks.
// Without the log they are not known after an epoch that was not seen, or that had no score.
func (r *run) unitsOf(rec *record) (was *pb.Params, known bool) {
	if rows, _ := rec.seats(); rows == 0 {
		return rec.summary.GetParams(), true
	}
	if rec.Number == 1 {
		return nil, true
	}
	if before := r.records[rec.Number-2].classes[rec.class]; before != nil && !before.stands() && before.summary.GetTotalPace() > 0 {
		return before.summary.GetParams(), true
	}
	if rec.log == nil {
		return nil, false
	}
	return rec.log.Before.GetTableOrigin().GetParams(), true
}

// capsPaces reports whether the epoch scales the weights, and the hosts that stay can make up the table with no newcomer.
func (rec *record) capsPaces() bool {
	var staying, pace uint64
	for _, h := range rec.hosts {
		if h.GetSeat() != nil && stays(h.GetPayout()) {
			staying, pace = staying+h.GetSeat().GetWeight(), pace+rec.pace(h)
		}
	}
	_, total := rec.seats()
	return rec.summary.GetVersion() >= protocol.Version4 && rec.blendsShares() &&
		rec.summary.GetCarriedEpochs() == 0 && pace > 0 && 2*staying > total
}

// ratio is a fraction.
type ratio struct{ over, under uint64 }

// of rounds down, and gives the largest number if the result does not fit.
func (r ratio) of(n uint64) uint64 {
	high, low := bits.Mul64(n, r.over)
	if high >= r.under {
		return math.MaxUint64
	}
	quotient, _ := bits.Div64(high, low, r.under)
	return quotient
}

func (r ratio) compare(other ratio) int {
	high, low := bits.Mul64(r.over, other.under)
	otherHigh, otherLow := bits.Mul64(other.over, r.under)
	return cmp.Or(cmp.Compare(high, otherHigh), cmp.Compare(low, otherLow))
}

// conversion returns what turns a weight of the table into the units of the epoch's scores.
func (rec *record) conversion(was *pb.Params) func(uint64) uint64 {
	now := rec.summary.GetParams()
	bounded := func(old, converted uint64) uint64 { return max(min(converted, mostWeight), min(old, 1)) }
	if was.GetPuzzle() == now.GetPuzzle() {
		cost, length := ratio{uint64(was.GetCost()), uint64(now.GetCost())}, ratio{uint64(now.GetWorkMs()), uint64(was.GetWorkMs())}
		return func(w uint64) uint64 { return bounded(w, length.of(cost.of(w))) }
	}
	scale, floor := rec.firstScale()
	rows, total := rec.seats()
	toLeastMean := ratio{now.GetMinScore() * rows, total}
	return func(w uint64) uint64 {
		return bounded(w, max(scale.of(w), ratio{4, 5}.of(floor.of(w)), toLeastMean.of(w)))
	}
}

// firstScale returns the pace for each weight of the hosts that scored, and that which half of the weight cannot lower.
func (rec *record) firstScale() (scale, floor ratio) {
	var scorers []ratio
	var pace, scored uint64
	capped := rec.summary.GetPacesCapped()
	_, total := rec.seats()
	for _, h := range rec.hosts {
		if own := (ratio{rec.pace(h), h.GetSeat().GetWeight()}); own.over > 0 && (own.under > 0 || !capped) {
			scorers = append(scorers, own)
			pace, scored = pace+own.over, scored+own.under
		}
	}
	scale, floor = ratio{pace, max(scored, total/leastShareDivisor, 1)}, ratio{0, 1}
	if !capped {
		return scale, floor
	}
	slices.SortFunc(scorers, ratio.compare)
	if most, found := firstOver(scorers, 2*scored/3); found && most.compare(scale) < 0 {
		scale = most
	}
	if half, twelfth := total/2, total/12; scored >= half+twelfth {
		floor, _ = firstOver(scorers, min((2*half+scored)/3, scored-twelfth))
	}
	return scale, floor
}

// firstOver returns the scorer at which the weight so far is over a mark, or else a ratio of 0.
func firstOver(scorers []ratio, mark uint64) (scorer ratio, found bool) {
	var soFar uint64
	for _, s := range scorers {
		soFar += s.under
		if soFar > mark {
			return s, true
		}
	}
	return ratio{0, 1}, false
}
