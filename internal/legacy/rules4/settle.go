package rules4

import (
	"fmt"
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

func (s *Epoch) readyToSettle() bool {
	return s.Phase() == pb.Phase_PHASE_ESCALATION && s.allClosed() && s.hostsHadTheirTime()
}

func (s *Epoch) hostsHadTheirTime() bool {
	return s.now >= max(s.clock.graceUntil, s.clock.wordUntil) && !s.awaitsSecondRound()
}

// awaitsSecondRound reports whether validators may owe second-round votes, and still have time for them.
func (s *Epoch) awaitsSecondRound() bool {
	first := s.clock.firstCallAt
	return s.rules() >= protocol.Version4 && first != 0 && first <= lastOwedCall(s.summary) &&
		!s.clock.pastSecondDeadline && !s.summary.GetDutiesExcused()
}

// settle pays and punishes, fixes the next weight table, and opens the next epoch unless later rules do. It returns the settled one.
func (l *Ledger) settle() (Record, error) {
	members := l.snapshot.members
	l.payouts = make([]*pb.Payout, len(members))
	dues := l.dues()
	var places []committee.Place
	for i, m := range members {
		l.payouts[i] = l.assess(m.account, dues, &places)
	}
	origin := l.weigh()
	var digest []byte
	accounts := make([]*pb.Account, 0, len(l.bank.all))
	for _, a := range l.bank.sorted() {
		next := a.message(a.read())
		if a.position != absent {
			l.pay(a, next, l.payouts[a.position])
			digest = protocol.ChainPayout(digest, a.key[:], l.payouts[a.position])
		} else if a.read().leaving {
			next.Allowance = 0
		}
		if l.keeps(next) {
			accounts = append(accounts, next)
		}
	}
	l.sweepMachines(accounts)
	if slices.ContainsFunc(l.bank.all, func(a *account) bool { return a.uncoveredLoss > 0 || len(a.readTies().uncoveredFees) > 0 }) {
		l.cutOff(lossSubject)
	}
	l.addFact(&pb.Fact{Outcome: pb.Outcome_OUTCOME_SETTLED, Digest: digest})
	l.summary.SettledAt = l.now
	l.enter(pb.Phase_PHASE_SETTLED)
	l.after = l.checkpoint(accounts, origin)
	if l.closedOut() {
		l.after.Version = protocol.Version5
		return &l.Epoch, nil
	}
	settled := new(l.Epoch)
	if err := l.openEpoch(settled.after); err != nil {
		return nil, fmt.Errorf("settling epoch %d: %w", settled.Number(), err)
	}
	return settled, nil
}

// keeps reports whether an account goes into the next epoch. Those with nothing left are forgotten, so that throwaway identities do not pile up.
func (s *Epoch) keeps(next *pb.Account) bool {
	return next.GetBalance()|next.GetBond()|next.GetWeight() != 0 || isKnown(next.GetWeightedEpoch(), s.Number()+1) ||
		protocol.Tied(next) || s.rules() >= protocol.Version4 && protocol.IsMarkedHost(next)
}

// due says what the slots of one committee answer for.
type due uint8

const (
	// nothingDue is for a committee that never sat, was called too late, or had a claim that was spoilt or given up.
	nothingDue due = iota
	voteDue
	// honestyDue is for a false claim: no vote is owed, but a valid one may be an offence.
	honestyDue
)

// dues returns what is due of each claim's committee, by round. It has nil for a round with no votes to look at.
func (s *Epoch) dues() (dues [2][]due) {
	if s.summary.GetInheritedVotes() {
		return dues
	}
	dues[0] = make([]due, len(s.voting.claims))
	if s.counts().GetCalled() > 0 {
		dues[1] = make([]due, len(s.voting.claims))
	}
	lastCall := lastOwedCall(s.summary)
	for index := range uint32(len(s.voting.claims)) {
		known, kind := s.voting.status(index), voteDue
		if known.givenUp || known.spoilt {
			continue
		}
		if known.ruledFalse {
			kind = honestyDue
		}
		if s.hasCommittee(index) {
			dues[0][index] = kind
		}
		if known.second != nil && (known.ruledFalse || known.second.calledAt <= lastCall) {
			dues[1][index] = kind
		}
	}
	return dues
}

// assess returns a member's duties, offence and pace. places is room to work in.
func (s *Epoch) assess(a *account, dues [2][]due, places *[]committee.Place) *pb.Payout {
	h := a.read()
	p := &pb.Payout{Left: h.leaving, BackPay: a.backPay}
	for i, round := range s.voting.rounds {
		if a.row != absent && dues[i] != nil {
			*places = round.Places(s.table.Seat(int(a.row)), (*places)[:0])
			s.assessVotes(p, round, *places, dues[i])
		}
	}
	if s.summary.GetDutiesExcused() {
		p.SlotsOwed = p.GetSlotsDone()
	}
	if a.claim == absent || p.GetOffence() != pb.Offence_OFFENCE_UNSPECIFIED {
		return p
	}
	switch known := s.voting.status(uint32(a.claim)); {
	case known.ruledFalse:
		p.Offence = pb.Offence_OFFENCE_BAD_CLAIM
	case known.accepted:
		p.Pace = s.paceOf(&h)
	}
	return p
}

// assessVotes counts a validator's slots of one round, and finds the lowest false claim that it backed.
func (s *Epoch) assessVotes(p *pb.Payout, round *vote.Round, places []committee.Place, dues []due) {
	for _, place := range places {
		if dues[place.Claim] == nothingDue {
			continue
		}
		votes, listed := s.voting.panel(place.Claim, round.Number)
		checks, isValid := round.Checks(place.Slot, listed), votes.has(round.Position(place.Slot), valid)
		switch {
		case checks.Empty():
		case dues[place.Claim] == voteDue && !isValid && s.excusedAsDelayed(round.Number, place):
		case dues[place.Claim] == voteDue:
			p.SlotsOwed++
			if isValid {
				p.SlotsDone++
			}
		case isValid && checks.Has(int(s.voting.status(place.Claim).wrongSample)):
			if p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED || place.Claim < p.GetOffenceClaim() {
				p.Offence, p.OffenceClaim = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, place.Claim
			}
		}
	}
}
