package ledger

import (
	"cmp"
	"fmt"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/vote"
)

// membersAWorker is how many members make a piece of work worth handing to another core.
const membersAWorker = 256

func (l *Ledger) readyToSettle() bool {
	return l.phase() == pb.Phase_PHASE_ESCALATION && l.allClosed() && l.hostsHadTheirTime() // guard: all-closed
}

// hostsHadTheirTime reports whether no late vote is waited for any more.
func (l *Ledger) hostsHadTheirTime() bool {
	return l.clock.pastSecondDeadline || l.summary.GetDutiesExcused() || l.allVotesAreIn()
}

// settle pays and punishes, fixes the next weight table, and opens the next epoch. It returns the settled one.
func (l *Ledger) settle() (Record, error) {
	members := l.snapshot.members
	l.payouts = make([]*pb.Payout, len(members))
	dues := l.dues()
	inParallel(len(members), membersAWorker, func(from, to int) {
		var places []committee.Place
		for i := from; i < to; i++ {
			l.payouts[i] = l.assess(members[i].account, dues, &places)
		}
	})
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
	l.addFact(&pb.Fact{Outcome: pb.Outcome_OUTCOME_SETTLED, Digest: digest})
	l.summary.SettledAt = l.now
	l.enter(pb.Phase_PHASE_SETTLED)
	l.after = l.checkpoint(accounts, origin)
	settled := &View{l.state}
	if err := l.openEpoch(settled.after); err != nil {
		return nil, fmt.Errorf("settling epoch %d: %w", settled.Number(), err)
	}
	return settled, nil
}

// keeps reports whether an account goes into the next epoch. Those with nothing left are forgotten, so that throwaway identities do not pile up.
func (s *state) keeps(next *pb.Account) bool {
	return next.GetBalance()|next.GetBond()|next.GetWeight() != 0 || protocol.Known(next.GetWeightedEpoch(), s.number()+1) ||
		protocol.Tied(next) || protocol.IsMarkedHost(next)
}

// due says what the slots of one committee answer for.
type due uint8

const (
	// nothingDue is for a committee that never sat, or had a claim that was spoilt or given up.
	nothingDue due = iota
	voteDue
	// voteWelcome is for a second committee that was called late, or turned out not to be needed. Only the slots that were done are owed.
	voteWelcome
	// honestyDue is for a false claim: no vote is owed, but a valid one may be an offence.
	honestyDue
)

// dues returns what is due of each claim's committee, by round. It has nil for a round with no votes to look at.
func (s *state) dues() (dues [2][]due) {
	dues[0] = make([]due, len(s.voting.claims))
	if s.counts().GetCalled() > 0 {
		dues[1] = make([]due, len(s.voting.claims))
	}
	for i := range dues {
		for claim := range dues[i] {
			dues[i][claim] = s.dueOf(uint32(claim), uint32(i+1))
		}
	}
	return dues
}

// dueOf returns what is due of a claim's committee. For a second one, the claim must be closed.
func (s *state) dueOf(claim, round uint32) due {
	known := s.voting.status(claim)
	sat := round == protocol.FirstRound && s.hasCommittee(claim) || round == protocol.SecondRound && known.second != nil
	switch {
	case !sat, known.givenUp, known.spoilt:
		return nothingDue
	case known.ruledFalse:
		return honestyDue
	case round == protocol.FirstRound:
		return voteDue
	case protocol.OwesSecondRound(s.summary, known.second.calledAt, cmp.Or(known.acceptance, known.resolution, known.verdict)):
		return voteDue
	}
	return voteWelcome
}

// assess returns a member's duties, offence and pace. places is room to work in.
func (s *state) assess(a *account, dues [2][]due, places *[]committee.Place) *pb.Payout {
	h := a.read()
	p := &pb.Payout{Left: h.leaving}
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
	case known.ruledFalse: // guard: bad-claim
		p.Offence = pb.Offence_OFFENCE_BAD_CLAIM
	case known.accepted: // guard: accepted-claim
		p.Pace = s.paceOf(&h)
	}
	return p
}

// assessVotes counts a validator's slots of one round, and finds the lowest false claim that it backed.
func (s *state) assessVotes(p *pb.Payout, round *vote.Round, places []committee.Place, dues []due) {
	for _, place := range places {
		if dues[place.Claim] == nothingDue {
			continue
		}
		votes, listed := s.voting.panel(place.Claim, round.Number)
		checks, isValid := round.Checks(place.Slot, listed), votes.has(round.Position(place.Slot), valid)
		switch {
		case checks.Empty():
		case dues[place.Claim] != honestyDue && (isValid || s.paidLate(round.Number, place)):
			p.SlotsOwed++
			p.SlotsDone++
		case dues[place.Claim] == voteDue:
			p.SlotsOwed++
		case isValid && checks.Has(int(s.voting.status(place.Claim).wrongSample)): // guard: backed-false-claim
			if p.GetOffence() == pb.Offence_OFFENCE_UNSPECIFIED || place.Claim < p.GetOffenceClaim() {
				p.Offence, p.OffenceClaim = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, place.Claim
			}
		}
	}
}
