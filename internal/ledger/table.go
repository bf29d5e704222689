package ledger

import (
	"cmp"
	"math/bits"
	"slices"

	"kestrelgrid.example/assay/committee"
	"kestrelgrid.example/assay/internal/ledger/court"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// When weights in unknown units are scaled, the keys that have a pace stand for at least this part of them.
	leastShareDivisor = 128
	// The keys that put a floor under that scale hold at least this part of the table.
	floorShareDivisor = 12
)

func stays(p *pb.Payout) bool {
	return p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED && !p.GetLeft() && !p.GetBanned() // guard: banned-weight
}

// weigh gives each member its weight in this epoch's units and its next weight.
func (s *classSettlement) weigh() {
	e, was := s.summary, s.tableUnits
	for _, p := range s.payouts {
		e.TotalPace += p.GetPace()
	}
	e.PacesCapped = was.GetPuzzle() != s.params().GetPuzzle() && s.tableCarriesOn()
	e.PeakPace = protocol.NextPeak(s.params(), e.GetPeakPace(), e.GetTotalPace())
	origin := &pb.TableOrigin{Params: s.params(), PeakPace: e.GetPeakPace()}
	convert, rule := s.conversion(was)
	if rule == pb.TableRule_TABLE_RULE_STANDS {
		origin.Params = was
	}
	onlyStood, empty := e.GetCarriedEpochs() > 0, true
	floor := protocol.LeastWeight(s.params())
	if rule == pb.TableRule_TABLE_RULE_BLEND_SHARES {
		floor = 1 // those who have a pace chose the scale, so it must not decide who else stays
	}
	for i, p := range s.payouts {
		p.Weight = convert(s.members[i].Weight)
		if !stays(p) {
			continue
		}
		e.StayingWeight += p.GetWeight()
		e.BackedWeight += min(p.GetWeight(), p.GetPace())
		carried := p.GetWeight()
		if onlyStood {
			carried = 0
		}
		pace := p.GetPace()
		if a := s.members[i].Account; s.epoch.endOf(a) == court.Spoilt {
			pace = protocol.SpoiltPace(s.epoch.paceOf(a.Held()), p.GetWeight())
		}
		switch next := protocol.NextWeight(carried, protocol.CountedPace(e, pace, p.GetWeight())); {
		case !s.leavesWeight:
		case rule == pb.TableRule_TABLE_RULE_STANDS:
			p.NextWeight = carried
		case pace > 0 || next >= floor:
			p.NextWeight = max(next, 1)
		}
		empty = empty && p.GetNextWeight() == 0
	}
	e.TableRule = rule
	if empty && s.needsTable() {
		e.TableRule, origin.CarriedEpochs = pb.TableRule_TABLE_RULE_STANDS, e.GetCarriedEpochs()+1
		for _, p := range s.payouts {
			if !p.GetBanned() {
				p.NextWeight = p.GetWeight()
			}
		}
	}
	origin.PeakWeight = s.nextPeakWeight()
	s.origin, s.convert = origin, convert
}

// needsTable reports whether the weights stand if none would be left. Among classes, that would keep hosts from moving to another.
func (s *classSettlement) needsTable() bool {
	return s.rows > 0 && s.params().GetSmallBelow() == 0 && len(s.summary.GetClasses()) == 0
}

// tableCarriesOn reports whether the keys that have weight can make up the next table and give it a scale, with no newcomer.
func (s *classSettlement) tableCarriesOn() bool {
	var staying uint64
	scored := false
	for i, p := range s.payouts {
		if weight := s.members[i].Weight; weight > 0 && stays(p) {
			staying, scored = staying+weight, scored || p.GetPace() > 0
		}
	}
	return scored && staying > s.totalWeight/2 && s.summary.GetCarriedEpochs() == 0
}

// conversion returns the function that turns a weight into this epoch's units, given the settings that it is in.
// If there is no way to tell yet, weights stay as they are, and the rule says that they stand.
func (s *classSettlement) conversion(was *pb.Params) (convert func(weight uint64) uint64, rule pb.TableRule) {
	now := s.params()
	// With this bound, no weight's reward and no table's total overflows.
	most := min(puzzle.MaxScore, committee.MaxTotal/2/uint64(max(len(s.epoch.payouts), 1)))
	bounded := func(weight, converted uint64) uint64 { return max(min(converted, most), min(weight, 1)) }
	switch {
	case was.GetPuzzle() == now.GetPuzzle():
		return func(weight uint64) uint64 { return bounded(weight, InUnitsOf(now, was, weight)) }, pb.TableRule_TABLE_RULE_BLEND
	case s.summary.GetTotalPace() == 0 && len(s.summary.GetClasses()) > 0:
		return func(weight uint64) uint64 { return bounded(weight, weight) }, pb.TableRule_TABLE_RULE_STANDS
	case s.summary.GetTotalPace() == 0:
		return func(weight uint64) uint64 { return weight }, pb.TableRule_TABLE_RULE_STANDS
	}
	var pace, paced uint64
	for i, p := range s.payouts {
		// A newcomer whose pace counts in full must raise the scale, or a cartel would move its work to new keys.
		if weight := s.members[i].Weight; p.GetPace() > 0 && (weight > 0 || !s.summary.GetPacesCapped()) {
			pace, paced = pace+p.GetPace(), paced+weight
		}
	}
	paced = max(paced, s.totalWeight/leastShareDivisor, 1)
	// A cartel that alone gets through could otherwise claim so little that rounding takes the others' weights.
	leastTotal := now.GetMinScore() * uint64(s.rows)
	floor, limit := s.scaleBounds()
	return func(weight uint64) uint64 {
		byPace := protocol.MulDiv(weight, pace, paced)
		if limit.weight > 0 {
			byPace = min(byPace, protocol.MulDiv(weight, limit.pace, limit.weight))
		}
		if floor.weight > 0 {
			byPace = max(byPace, fourFifthsOf(weight, floor))
		}
		return bounded(weight, max(byPace, protocol.MulDiv(weight, leastTotal, s.totalWeight)))
	}, pb.TableRule_TABLE_RULE_BLEND_SHARES
}

// InUnitsOf converts a weight that was measured under other settings of the same puzzle.
func InUnitsOf(now, was *pb.Params, weight uint64) uint64 {
	atCost := protocol.MulDiv(weight, uint64(was.GetCost()), uint64(now.GetCost()))
	return protocol.MulDiv(atCost, uint64(now.GetWorkMs()), uint64(was.GetWorkMs()))
}

// showing is a key's pace beside its weight in the table.
type showing struct{ pace, weight uint64 }

// scaleBounds returns two showings that bound the scale, if paces are capped. Either may be zero.
//
// Keys that joined lately have little weight for their pace, and would inflate the mean. So the limit is what two thirds of the scoring weight do not exceed.
// A cartel's token claims would shrink the table, and the next epoch's paces would then make most of it. So the floor is
// a third of the way up what is left once half of the table is taken from below, which no cartel can lower.
// If too little is left there is none, as a small key could raise it at will.
func (s *classSettlement) scaleBounds() (floor, limit showing) {
	var all []showing
	var total uint64
	for i, p := range s.payouts {
		if weight := s.members[i].Weight; s.summary.GetPacesCapped() && weight > 0 && p.GetPace() > 0 {
			all, total = append(all, showing{p.GetPace(), weight}), total+weight
		}
	}
	slices.SortFunc(all, func(a, b showing) int {
		aHigh, aLow := bits.Mul64(a.pace, b.weight)
		bHigh, bLow := bits.Mul64(b.pace, a.weight)
		return cmp.Or(cmp.Compare(aHigh, bHigh), cmp.Compare(aLow, bLow))
	})
	firstOver := func(mark uint64) showing {
		var below uint64
		for _, one := range all {
			if below += one.weight; below > mark {
				return one
			}
		}
		return showing{}
	}
	if half, least := s.totalWeight/2, s.totalWeight/floorShareDivisor; total >= half+least {
		floor = firstOver(min(half+(total-half)/3, total-least))
	}
	return floor, firstOver(protocol.MulDiv(total, 2, 3))
}

// fourFifthsOf returns four fifths of a weight at a showing. The fifth leaves the mean alone where machines merely differ.
func fourFifthsOf(weight uint64, at showing) uint64 {
	return protocol.MulDiv(protocol.MulDiv(weight, at.pace, at.weight), 4, 5)
}

// weighsInOtherUnits reports whether an account's weight may be below what the same work scores in the open epoch.
func (s *state) weighsInOtherUnits(a *pb.Account) bool {
	was, now, weight := s.tableOrigin(a.GetClass()).GetParams(), s.paramsOf(a.GetClass()), protocol.KeptWeight(a)
	return s.hasRules6() && weight > 0 && was != nil && now != nil && (was.GetPuzzle() != now.GetPuzzle() || InUnitsOf(now, was, weight) > weight)
}
