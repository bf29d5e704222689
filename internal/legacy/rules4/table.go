package rules4

import (
	"cmp"
	"math/bits"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

const (
	// A key with no pace leaves the table once its weight is under the minimum score divided by this.
	floorDivisor = 16
	// When weights in unknown units are scaled, the keys that have a pace stand for at least this part of them.
	leastShareDivisor = 128
	// The keys that put a floor under that scale hold at least this part of the table.
	floorShareDivisor = 12
)

func stays(p *pb.Payout) bool {
	return p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED && !p.GetLeft()
}

// weigh gives each member its weight in this epoch's units and its next weight. It returns the next table's origin.
func (l *Ledger) weigh() *pb.TableOrigin {
	e, was := l.summary, l.tableUnits()
	for _, p := range l.payouts {
		e.TotalPace += p.GetPace()
	}
	e.PacesCapped = l.rules() >= protocol.Version4 && was.GetPuzzle() != l.params().GetPuzzle() && l.tableCarriesOn()
	origin := &pb.TableOrigin{Params: l.params()}
	convert, rule := l.conversion(was)
	if rule == pb.TableRule_TABLE_RULE_STANDS {
		origin.Params = was
	}
	onlyStood, empty := e.GetCarriedEpochs() > 0, true
	floor := max(l.params().GetMinScore()/floorDivisor, 1)
	if rule == pb.TableRule_TABLE_RULE_BLEND_SHARES {
		floor = 1 // those who have a pace chose the scale, so it must not decide who else stays
	}
	for i, p := range l.payouts {
		p.Weight = convert(l.snapshot.members[i].weight)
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
		if a := l.snapshot.members[i].account; a.claim != absent && l.voting.status(uint32(a.claim)).spoilt {
			pace = min(l.paceOf(&a.holding), p.GetWeight())
		}
		if pace == 0 && l.closedOut() {
			pace = carried // it may have had no time to open its claim
		}
		switch next := nextWeight(carried, countedPace(e, pace, p.GetWeight())); {
		case rule == pb.TableRule_TABLE_RULE_STANDS:
			p.NextWeight = carried
		case pace > 0 || next >= floor:
			p.NextWeight = max(next, 1)
		}
		empty = empty && p.GetNextWeight() == 0
	}
	e.TableRule = rule
	if empty {
		e.TableRule, origin.CarriedEpochs = pb.TableRule_TABLE_RULE_STANDS, e.GetCarriedEpochs()+1
		for _, p := range l.payouts {
			p.NextWeight = p.GetWeight()
		}
	}
	return origin
}

// tableUnits returns the settings under which the table's weights were measured, or nil if that is not known.
func (s *Epoch) tableUnits() *pb.Params {
	if s.rules() >= protocol.Version4 {
		return OriginOf(s.before).GetParams()
	}
	return s.before.GetTableOrigin().GetParams()
}

// OriginOf returns where the weights of a checkpoint of any version come from, in the terms of today's rules. It may be nil.
func OriginOf(c *pb.Checkpoint) *pb.TableOrigin {
	switch {
	case c.GetVersion() >= protocol.Version3:
		return c.GetTableOrigin()
	case c.GetVersion() == protocol.Version1 && c.GetTotals().GetRewarded() > 0:
		// Rules 1 kept no origin, but their weights were scores once any claim had been paid.
		return &pb.TableOrigin{Params: c.GetParams()}
	}
	return &pb.TableOrigin{Params: c.GetTableOrigin().GetParams()}
}

// tableCarriesOn reports whether the keys that have weight can make up the next table and give it a scale, with no newcomer.
func (s *Epoch) tableCarriesOn() bool {
	var staying uint64
	scored := false
	for i, p := range s.payouts {
		if weight := s.snapshot.members[i].weight; weight > 0 && stays(p) {
			staying, scored = staying+weight, scored || p.GetPace() > 0
		}
	}
	return scored && staying > s.table.Total()/2 && s.summary.GetCarriedEpochs() == 0
}

// conversion returns the function that turns a weight into this epoch's units, given the settings that it is in.
// If there is no way to tell yet, weights stay as they are, and the rule says that they stand.
func (s *Epoch) conversion(was *pb.Params) (convert func(weight uint64) uint64, rule pb.TableRule) {
	now := s.params()
	// With this bound, no weight's reward and no table's total overflows.
	most := min(puzzle.MaxScore, committee.MaxTotal/2/uint64(len(s.payouts)))
	bounded := func(weight, converted uint64) uint64 { return max(min(converted, most), min(weight, 1)) }
	switch {
	case was.GetPuzzle() == now.GetPuzzle():
		return func(weight uint64) uint64 { return bounded(weight, inUnitsOf(now, was, weight)) }, pb.TableRule_TABLE_RULE_BLEND
	case s.summary.GetTotalPace() == 0:
		return func(weight uint64) uint64 { return weight }, pb.TableRule_TABLE_RULE_STANDS
	}
	var pace, paced uint64
	for i, p := range s.payouts {
		// A newcomer whose pace counts in full must raise the scale, or a cartel would move its work to new keys.
		if weight := s.snapshot.members[i].weight; p.GetPace() > 0 && (weight > 0 || !s.summary.GetPacesCapped()) {
			pace, paced = pace+p.GetPace(), paced+weight
		}
	}
	paced = max(paced, s.table.Total()/leastShareDivisor, 1)
	// A cartel that alone gets through could otherwise claim so little that rounding takes the others' weights.
	leastTotal := now.GetMinScore() * uint64(s.table.Len())
	floor, limit := s.scaleBounds()
	return func(weight uint64) uint64 {
		byPace := protocol.MulDiv(weight, pace, paced)
		if limit.weight > 0 {
			byPace = min(byPace, protocol.MulDiv(weight, limit.pace, limit.weight))
		}
		if floor.weight > 0 {
			byPace = max(byPace, fourFifthsOf(weight, floor))
		}
		return bounded(weight, max(byPace, protocol.MulDiv(weight, leastTotal, s.table.Total())))
	}, pb.TableRule_TABLE_RULE_BLEND_SHARES
}

// inUnitsOf converts a weight that was measured under other settings of the same puzzle.
func inUnitsOf(now, was *pb.Params, weight uint64) uint64 {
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
func (s *Epoch) scaleBounds() (floor, limit showing) {
	var all []showing
	var total uint64
	for i, p := range s.payouts {
		if weight := s.snapshot.members[i].weight; s.summary.GetPacesCapped() && weight > 0 && p.GetPace() > 0 {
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
	if half, least := s.table.Total()/2, s.table.Total()/floorShareDivisor; total >= half+least {
		floor = firstOver(min(half+(total-half)/3, total-least))
	}
	return floor, firstOver(protocol.MulDiv(total, 2, 3))
}

// fourFifthsOf returns four fifths of a weight at a showing. The fifth leaves the mean alone where machines merely differ.
func fourFifthsOf(weight uint64, at showing) uint64 {
	return protocol.MulDiv(protocol.MulDiv(weight, at.pace, at.weight), 4, 5)
}
