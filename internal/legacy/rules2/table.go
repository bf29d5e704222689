package rules2

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

const (
	// Scores become the weights if they back this many tenths of the weight that stays.
	backedTenths = 9
	// Otherwise weights move one part in this many towards the scores.
	blendParts = 5
	// Weights in other units are first multiplied up to this mean, so that rounding drops nobody.
	leastMeanWeight = 1024
	// Scores in other units stand for at least this part of the weight, or newcomers
	// could never take over a table whose hosts are all gone.
	leastShareDivisor = 128
)

// nextTable is how a settlement turns weights and scores into the next weights.
type nextTable struct {
	epoch *Epoch
	rule  pb.TableRule
	// otherUnits is set if the old weights cannot be compared with this epoch's scores.
	otherUnits bool
	// staying is the weight of validators that neither leave nor lose a bond, and
	// backed the part that their scores support. scores is the sum over all who stay.
	staying, backed, scores uint64
	// In other units, each old weight is multiplied by factor, and all scores together are worth scoresWorth.
	factor, scoresWorth uint64
}

func (m *member) stays() bool { return m.blameless() && !m.payout.GetLeft() }

func (e *Epoch) weightOf(m *member) uint64 {
	if m.row < 0 {
		return 0
	}
	return e.table.Seat(m.row).Weight
}

// workedMs returns how long the work phase was, which outages can make more than its params say.
func (e *Epoch) workedMs() uint64 { return uint64(e.summary.GetSealAt() - e.summary.GetWorkAt()) }

// pace returns what a member would have scored in a work phase of the usual length.
func (e *Epoch) pace(m *member) uint64 {
	return max(protocol.MulDiv(m.score(), uint64(e.params().GetWorkMs()), e.workedMs()), min(m.score(), 1))
}

// planTable chooses the rule for the next table, once offences are known.
func (e *Epoch) planTable(rules uint32) *nextTable {
	origin := e.before.GetTableOrigin()
	t := &nextTable{epoch: e, otherUnits: !sameUnits(origin.GetParams(), e.params())}
	var validators uint64
	for _, m := range e.members {
		if !m.stays() {
			continue
		}
		weight, score := e.weightOf(m), e.pace(m)
		t.staying += weight
		t.scores += score
		validators += min(weight, 1)
		if t.otherUnits && score > 0 {
			score = weight
		}
		t.backed += min(score, weight)
	}
	switch {
	case t.scores == 0:
		t.rule = pb.TableRule_TABLE_RULE_STANDS
	case rules < protocol.Version2 || protocol.MulDiv(t.backed, 10, backedTenths) >= t.staying:
		t.rule = pb.TableRule_TABLE_RULE_SCORES
	case !t.otherUnits:
		t.rule = pb.TableRule_TABLE_RULE_BLEND
	default:
		t.rule = pb.TableRule_TABLE_RULE_BLEND_SHARES
		t.factor = (leastMeanWeight*validators-1)/t.staying + 1
		t.scoresWorth = max(t.backed*t.factor, t.staying*t.factor/leastShareDivisor)
	}
	return t
}

func sameUnits(a, b *pb.Params) bool {
	return a.GetPuzzle() == b.GetPuzzle() && a.GetCost() == b.GetCost() && a.GetWorkMs() == b.GetWorkMs()
}

// weight returns a member's next weight.
func (t *nextTable) weight(m *member) uint64 {
	old, score := t.epoch.weightOf(m), t.epoch.pace(m)
	switch {
	case t.rule == pb.TableRule_TABLE_RULE_STANDS && (m.stays() || t.staying == 0): // the table is never empty
		return old
	case !m.stays():
		return 0
	case t.rule == pb.TableRule_TABLE_RULE_SCORES:
		return score
	case t.rule == pb.TableRule_TABLE_RULE_BLEND_SHARES:
		old, score = old*t.factor, protocol.MulDiv(score, t.scoresWorth, t.scores)
	}
	return max(blend(old, score), min(m.score(), 1))
}

// blend returns (4 * weight + score) / 5, which may not fit 64 bits on the way.
func blend(weight, score uint64) uint64 {
	const kept = blendParts - 1
	return kept*(weight/blendParts) + score/blendParts + (kept*(weight%blendParts)+score%blendParts)/blendParts
}

// nextTableOrigin returns where the weights come from after a settled epoch.
func (e *Epoch) nextTableOrigin() *pb.TableOrigin {
	s, old := e.summary, e.before.GetTableOrigin()
	carried := old.GetCarriedEpochs() + 1
	switch s.GetTableRule() {
	case pb.TableRule_TABLE_RULE_SCORES:
		return &pb.TableOrigin{Params: e.params()}
	case pb.TableRule_TABLE_RULE_BLEND_SHARES:
		// The weights are now in no settings' units, even if the old settings come back.
		return &pb.TableOrigin{CarriedEpochs: carried}
	}
	return &pb.TableOrigin{Params: old.GetParams(), CarriedEpochs: carried}
}
