package rules2

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// review draws every conclusion that a claim's state now allows. It runs after
// anything that could change one, so each is written the moment it is certain.
func (l *Ledger) review(c *claim) {
	l.reviewDisputes(c)
	if c.verdict == nil {
		l.judge(c)
	}
	if c.verdict != nil && !c.closed() {
		l.resolve(c)
	}
	if !c.closed() && c.rerunAt == 0 && c.cleared() && (c.verdict != nil || l.epoch.clock.pastMidpoint) {
		l.escalate(c)
	}
}

func (l *Ledger) reviewAll() {
	for _, c := range l.epoch.sealed {
		l.review(c)
	}
}

func (l *Ledger) reviewDisputes(c *claim) {
	if c.disputed {
		l.epoch.disputed--
	}
	c.disputed = slices.ContainsFunc(c.disputes, c.waits)
	if c.disputed {
		l.epoch.disputed++
	}
}

// judge writes the claim's verdict, if that is certain.
func (l *Ledger) judge(c *claim) {
	e := l.epoch
	t := e.tally(c, protocol.FirstRound)
	mayBeFalse := t.toCome > 0 || !c.cleared()
	switch {
	case !c.panels[0].sits():
		if e.clock.pastMidpoint {
			l.conclude(c, pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_UNOPENED)
		}
	case t.saysValid() && c.cleared():
		l.conclude(c, pb.Outcome_OUTCOME_PASSED, pb.Basis_BASIS_COMMITTEE)
	case t.saysInvalid() && c.ruledFalse:
		l.conclude(c, pb.Outcome_OUTCOME_FAILED, pb.Basis_BASIS_COMMITTEE)
	case t.maySayValid() && !c.ruledFalse, t.maySayInvalid() && mayBeFalse:
		// More votes or rulings can still decide it.
	case e.votingClosed(protocol.FirstRound):
		l.conclude(c, pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLINE)
	default:
		l.conclude(c, pb.Outcome_OUTCOME_UNDECIDED, pb.Basis_BASIS_DEADLOCK)
	}
}

// resolve writes an undecided claim's resolution, if that is certain.
func (l *Ledger) resolve(c *claim) {
	switch e := l.epoch; {
	case c.ruledFalse:
		l.conclude(c, pb.Outcome_OUTCOME_REJECTED, pb.Basis_BASIS_RULING)
	case !c.opened() && e.clock.pastAbandon:
		l.conclude(c, pb.Outcome_OUTCOME_ABANDONED, pb.Basis_BASIS_UNOPENED)
	case !c.cleared():
	case e.tally(c, protocol.SecondRound).saysValid():
		l.conclude(c, pb.Outcome_OUTCOME_UPHELD, pb.Basis_BASIS_SECOND_COMMITTEE)
	case c.allClean:
		l.conclude(c, pb.Outcome_OUTCOME_UPHELD, pb.Basis_BASIS_RERUN)
	}
}

// escalate starts on a claim's resolution. For a claim that is slow to get its
// verdict this comes before the deadline, so that the resolution can follow at once.
func (l *Ledger) escalate(c *claim) {
	e := l.epoch
	c.rerunAt = l.now + e.windows.validationMs/headStartDivisor
	e.clock.escalated = append(e.clock.escalated, c)
	if e.draws[1] != nil && !e.skipSecond && !e.votingClosed(protocol.SecondRound) {
		c.panels[1].slots = int32(e.params().GetEscalationSlots())
		c.calledAt = l.now
		e.counts().Called++
	}
}

// tooManyUndone reports whether over a third of first-committee slots are
// silent. False claims are left out: their backers would vote on those alone.
func (e *Epoch) tooManyUndone() bool {
	var slots, voted int
	for _, c := range e.sealed {
		if p := c.panels[0]; p.sits() && !c.ruledFalse {
			slots, voted = slots+committee.Slots, voted+int(p.valid+p.invalid)
		}
	}
	return 3*(slots-voted) > slots
}

// conclude publishes a verdict or a resolution.
func (l *Ledger) conclude(c *claim, outcome pb.Outcome, basis pb.Basis) {
	e := l.epoch
	fact, round := &c.resolution, uint32(protocol.SecondRound)
	if protocol.IsVerdict(outcome) {
		fact, round = &c.verdict, protocol.FirstRound
		if c.index < e.snapshot.GetKnownClaims() {
			e.counts().KnownVerdicts++
		}
	}
	t := e.tally(c, round)
	*fact = l.publish(&pb.Fact{
		Outcome: outcome, Basis: basis, Host: c.host[:], Claim: c.index, Score: c.score,
		ValidSlots: uint32(t.valid), InvalidSlots: uint32(t.invalid), Digest: e.snapshot.GetId(),
	})
	*countOf(e.counts(), outcome)++
	if c.closed() {
		e.open--
	}
}

func countOf(counts *pb.Counts, outcome pb.Outcome) *uint32 {
	return [...]*uint32{
		pb.Outcome_OUTCOME_PASSED: &counts.Passed, pb.Outcome_OUTCOME_FAILED: &counts.Failed,
		pb.Outcome_OUTCOME_UNDECIDED: &counts.Undecided, pb.Outcome_OUTCOME_UPHELD: &counts.Upheld,
		pb.Outcome_OUTCOME_REJECTED: &counts.Rejected, pb.Outcome_OUTCOME_ABANDONED: &counts.Abandoned,
	}[outcome]
}
