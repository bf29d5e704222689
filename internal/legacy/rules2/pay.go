package rules2

import (
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// pay carries out a member's settlement, and fills in its payout.
func (l *Ledger) pay(m *member, table *nextTable) {
	a, p := l.bank.byKey[m.key], m.payout
	p.NextWeight = table.weight(m)
	l.settleBonds(a, m, table.rule)
	l.payReward(a, m, table)
	a.weight = p.GetNextWeight()
	p.Balance, p.Bond, p.Unpaid = a.balance, a.bond, a.unpaid
}

// settleBonds takes the fee, burns what an offence costs, and frees all that the next weight does not need.
func (l *Ledger) settleBonds(a *account, m *member, rule pb.TableRule) {
	p := m.payout
	if m.claim != nil {
		p.Fee = l.epoch.params().GetFee()
	}
	claimBond, weightBond := a.staked-p.GetFee(), a.bond
	if !m.blameless() {
		p.Burnt, claimBond = claimBond, 0
	}
	// The bond behind the weight that it voted with answers for its votes.
	if m.offence != pb.Offence_OFFENCE_UNSPECIFIED {
		p.Burnt, weightBond = p.GetBurnt()+weightBond, 0
	}
	switch {
	case p.GetNextWeight() == 0 || p.GetLeft():
		a.bond = 0
	case rule == pb.TableRule_TABLE_RULE_SCORES:
		a.bond = claimBond
	case m.score() > 0:
		a.bond = max(weightBond, claimBond) // a blended weight lies between the two that these cover
	default:
		a.bond = weightBond
	}
	a.balance += claimBond + weightBond - a.bond
	a.staked = 0
	l.bank.fees += p.GetFee()
	l.bank.burnt += p.GetBurnt()
}

// payReward adds the score's reward to the unpaid total, takes off what is due,
// and pays the share of that which the member's duties done have earned.
func (l *Ledger) payReward(a *account, m *member, table *nextTable) {
	if !m.blameless() {
		a.unpaid = 0
		return
	}
	p, rate := m.payout, l.epoch.params().GetRewardPerUnit()
	earned := m.score() * rate
	due := min(a.unpaid+earned, maxSupply)
	a.unpaid = due
	if l.rules >= protocol.Version2 {
		p.Earned = earned
		if !table.paysAtOnce() {
			unpaid := due - earned
			due = min(due-table.keptBack(m, unpaid), table.payable(m, unpaid))
		}
	}
	a.unpaid -= due
	if p.GetLeft() {
		a.unpaid = 0 // or a key could claim and leave in every epoch, and collect it all when pay is at once
	}
	if p.GetSlotsOwed() > 0 {
		due = protocol.MulDiv(due, p.GetSlotsDone(), p.GetSlotsOwed())
	}
	p.Reward = min(due, l.room())
	a.balance += p.GetReward()
	l.bank.rewarded += p.GetReward()
}

// payable returns the most that a member can be paid: what its weight would earn. Where
// that weight is its last score, it gets as much again of what blends have left unpaid.
func (t *nextTable) payable(m *member, unpaid uint64) uint64 {
	served := protocol.MulDiv(t.asScore(m), t.epoch.params().GetRewardPerUnit(), 1)
	if t.otherUnits || t.epoch.summary.GetCarriedEpochs() > 0 || unpaid <= served {
		return served
	}
	return served + min(unpaid-served, served)
}

// keptBack returns how much of what was unpaid must stay so. Behind a weight that is carried
// over it runs down no faster than the weight, which could otherwise abstain for free.
func (t *nextTable) keptBack(m *member, unpaid uint64) uint64 {
	if t.rule == pb.TableRule_TABLE_RULE_SCORES || !m.stays() {
		return 0
	}
	return min(blend(unpaid, 0), protocol.MulDiv(t.weight(m), t.epoch.params().GetRewardPerUnit(), 1))
}

// paysAtOnce reports whether old weights are no measure of what is unpaid, as the
// units or the reward's rate have changed. A table that goes on being carried over
// does not pay so again, or a cartel could keep it carried and never serve.
func (t *nextTable) paysAtOnce() bool {
	origin := t.epoch.before.GetTableOrigin()
	if t.rule == pb.TableRule_TABLE_RULE_SCORES {
		return t.otherUnits || origin.GetParams().GetRewardPerUnit() != t.epoch.params().GetRewardPerUnit()
	}
	return t.otherUnits && origin.GetCarriedEpochs() == 0
}

// asScore returns the score that a member's weight stands for.
func (t *nextTable) asScore(m *member) uint64 {
	e := t.epoch
	weight := protocol.MulDiv(e.weightOf(m), e.workedMs(), uint64(e.params().GetWorkMs()))
	switch {
	case !t.otherUnits:
		return weight
	case t.rule == pb.TableRule_TABLE_RULE_BLEND_SHARES:
		return protocol.MulDiv(weight*t.factor, t.scores, t.scoresWorth)
	}
	return m.score()
}
