package ledger

import (
	"fmt"
	"math/bits"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (e *Epoch) readyToSettle() bool {
	return e.Phase() == pb.Phase_PHASE_ESCALATION && e.open == 0 && e.disputed == 0
}

// settle pays and punishes, fixes the next weight table, and opens the next epoch.
func (l *Ledger) settle() error {
	e := l.epoch
	for _, m := range e.members {
		m.payout = new(pb.Payout)
	}
	for _, m := range e.seats {
		e.creditDuties(m)
	}
	for _, c := range e.sealed {
		e.punishBackers(c)
	}
	for _, m := range e.members {
		m.payout.Offence, m.payout.OffenceClaim = m.finalOffence(), m.offenceClaim
	}
	weigh := e.nextWeights()
	var payouts []byte
	for _, m := range e.members {
		l.pay(m, weigh(m))
		payouts = protocol.ChainPayout(payouts, m.key[:], m.payout)
	}
	if err := l.bank.audit(); err != nil {
		return fmt.Errorf("settling epoch %d: %w", e.Number(), err)
	}
	l.publish(&pb.Fact{Outcome: pb.Outcome_OUTCOME_SETTLED, Digest: payouts})
	e.summary.SettledAt = l.now
	l.enter(pb.Phase_PHASE_SETTLED)
	e.after = l.checkpoint()
	return l.openEpoch(e.after)
}

// creditDuties counts a validator's first-round slots, done and owed.
func (e *Epoch) creditDuties(m *member) {
	for _, d := range e.duties(m, protocol.FirstRound) {
		if d.vote != protocol.SlotSilent {
			m.payout.SlotsDone += uint64(d.slots)
			m.payout.SlotsOwed += uint64(d.slots)
		} else if e.sealed[d.claim].panels[0].sits() && !e.summary.GetDutiesExcused() {
			m.payout.SlotsOwed += uint64(d.slots)
		}
	}
}

// punishBackers punishes those who voted a false claim valid.
func (e *Epoch) punishBackers(c *claim) {
	for i, p := range c.panels {
		if !c.ruledFalse || p.valid == 0 {
			continue
		}
		for voter, vote := range e.slotVotes(c, uint32(i+1)) {
			if vote == protocol.SlotValid {
				voter.punish(pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, c)
			}
		}
	}
}

// finalOffence returns what a member is punished for: its votes before its claim, as they cost more.
func (m *member) finalOffence() pb.Offence {
	switch {
	case m.offence != pb.Offence_OFFENCE_UNSPECIFIED || m.claim == nil:
		return m.offence
	case !protocol.Accepted(m.claim.outcome()):
		return pb.Offence_OFFENCE_BAD_CLAIM
	case m.claim.ruledFalse:
		return pb.Offence_OFFENCE_FORFEIT
	}
	return pb.Offence_OFFENCE_UNSPECIFIED
}

func (m *member) blameless() bool { return m.payout.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED }

// earns reports whether a member's claim becomes weight and reward.
func (m *member) earns() bool { return m.claim != nil && m.blameless() }

// nextWeights returns the rule that gives each member its next weight. The
// table is never empty: with no accepted claim the old one stands, less the
// offenders unless nobody else is in it.
func (e *Epoch) nextWeights() func(*member) uint64 {
	if slices.ContainsFunc(e.members, (*member).earns) {
		return func(m *member) uint64 {
			if m.earns() {
				return m.claim.score
			}
			return 0
		}
	}
	anyBlameless := slices.ContainsFunc(e.seats, (*member).blameless)
	return func(m *member) uint64 {
		if m.row < 0 || anyBlameless && !m.blameless() {
			return 0
		}
		return e.table.Seat(m.row).Weight
	}
}

func (l *Ledger) pay(m *member, weight uint64) {
	a, p, params := l.bank.byKey[m.key], m.payout, l.epoch.params()
	var claimBond uint64
	if m.claim != nil {
		p.Fee = params.GetFee()
		claimBond, a.staked = a.staked-p.Fee, 0
	}
	if !m.blameless() {
		p.Burnt = claimBond
	}
	// The bond behind the weight that it voted with answers for its votes.
	if m.offence != pb.Offence_OFFENCE_UNSPECIFIED {
		p.Burnt, a.bond = p.Burnt+a.bond, 0
	}
	if m.earns() || weight == 0 {
		a.balance, a.bond = a.balance+a.bond, 0
	}
	if m.earns() {
		p.Reward = min(prorate(m.claim.score*params.GetRewardPerUnit(), p.GetSlotsDone(), p.GetSlotsOwed()), l.bank.room())
		a.balance, a.bond = a.balance+p.Reward, claimBond
	}
	a.weight = weight
	p.NextWeight, p.Balance, p.Bond = weight, a.balance, a.bond
	l.bank.fees += p.GetFee()
	l.bank.burnt += p.GetBurnt()
	l.bank.rewarded += p.GetReward()
}

// prorate returns amount times done over owed, rounded down, or all of it if nothing was owed.
func prorate(amount, done, owed uint64) uint64 {
	if owed == 0 {
		return amount
	}
	high, low := bits.Mul64(amount, done)
	share, _ := bits.Div64(high, low, owed)
	return share
}
