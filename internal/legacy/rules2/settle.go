package rules2

import (
	"fmt"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func (l *Ledger) readyToSettle() bool {
	e := l.epoch
	return e.Phase() == pb.Phase_PHASE_ESCALATION && e.open == 0 && e.disputed == 0 && l.now >= e.graceUntil
}

// settle pays and punishes, fixes the next weight table, and opens the next epoch.
func (l *Ledger) settle() error {
	e := l.epoch
	for _, m := range e.members {
		m.payout = &pb.Payout{Left: e.leaving[m.key]}
	}
	for _, m := range e.seats {
		e.creditDuties(m)
	}
	for _, c := range e.sealed {
		e.punishBackers(c)
	}
	for _, m := range e.members {
		m.payout.Offence, m.payout.OffenceClaim = m.finalOffence(l.rules), m.offenceClaim
	}
	table := e.planTable(l.rules)
	if l.rules >= protocol.Version2 {
		e.summary.TableRule, e.summary.StayingWeight, e.summary.BackedWeight = table.rule, table.staying, table.backed
	}
	var payouts []byte
	for _, m := range e.members {
		l.pay(m, table)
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
func (m *member) finalOffence(rules uint32) pb.Offence {
	switch {
	case m.offence != pb.Offence_OFFENCE_UNSPECIFIED || m.claim == nil:
		return m.offence
	case !m.claim.opened() && rules >= protocol.Version2:
		// Absence is no offence.
	case !protocol.Accepted(m.claim.outcome()):
		return pb.Offence_OFFENCE_BAD_CLAIM
	case m.claim.ruledFalse:
		return pb.Offence_OFFENCE_FORFEIT
	}
	return pb.Offence_OFFENCE_UNSPECIFIED
}

func (m *member) blameless() bool { return m.payout.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED }

// score returns what a member's claim is worth: 0 unless it was accepted and the member is blameless.
func (m *member) score() uint64 {
	if m.claim == nil || !m.blameless() || !protocol.Accepted(m.claim.outcome()) {
		return 0
	}
	return m.claim.score
}
