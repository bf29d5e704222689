package ledger

import (
	"fmt"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/ledger/court"
	"kestrelgrid.example/assay/internal/support/parallel"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// membersAWorker is how many members make a piece of work worth handing to another core.
const membersAWorker = 256

func (l *Ledger) readyToSettle() bool {
	return l.phase() == pb.Phase_PHASE_ESCALATION && l.courtView().AllClosed() && !l.courtView().AwaitsVotes() // guard: all-closed
}

// settle pays and punishes, fixes the next weight table, and opens the next epoch. It returns the settled one.
func (l *Ledger) settle() (Record, error) {
	members := l.snapshot.members
	l.payouts = make([]*pb.Payout, len(members))
	l.judgement = l.courtView().Judgement()
	parallel.Runs(len(members), membersAWorker, func(from, to int) {
		for i := from; i < to; i++ {
			l.payouts[i] = l.assess(members[i].Account)
		}
	})
	classes := l.weighClasses()
	books := l.bankWriter()
	var digest []byte
	accounts := make([]*pb.Account, 0, len(l.bank.All()))
	for _, a := range l.bank.Sorted() {
		next := a.Message(a.Read())
		class := classes[next.GetClass()]
		if a.Position != bank.Absent {
			class.excuse(l.payouts[a.Position], a)
			l.pay(class.summary, a, next, l.payouts[a.Position])
			digest = protocol.ChainPayout(digest, a.Key[:], l.payouts[a.Position])
		} else if h := a.Read(); h.Leaving && !h.KeepsAllowance() {
			next.Allowance = 0
		}
		l.settleAbsence(a, next, class)
		books.CarryForward(a, next)
		if l.keeps(next) || l.inShadow() {
			accounts = append(accounts, next)
		}
	}
	books.SweepMachines(accounts)
	l.endShadow(accounts)
	l.addFact(&pb.Fact{Outcome: pb.Outcome_OUTCOME_SETTLED, Digest: digest})
	l.summary.SettledAt = l.now
	l.enter(pb.Phase_PHASE_SETTLED)
	l.after = l.checkpoint(accounts, func(class string) *pb.TableOrigin { return classes[class].nextOrigin() })
	l.chooseRules(l.after)
	settled := &View{state: l.state}
	if err := l.openEpoch(settled.after); err != nil {
		return nil, fmt.Errorf("settling epoch %d: %w", settled.Number(), err)
	}
	if settled.hasRules7() {
		settled.commitToWeights(l.table)
	}
	return settled, nil
}

// keeps reports whether an account goes into the next epoch. Those with nothing left are forgotten, so that throwaway identities do not pile up.
func (s *state) keeps(next *pb.Account) bool {
	return next.GetBalance()|next.GetBond()|next.GetWeight() != 0 || protocol.Known(next.GetWeightedEpoch(), s.number()+1) ||
		protocol.Tied(next) || protocol.IsMarkedHost(next) || next.GetPayee().GetFrozen() || next.GetPayee().GetClosed() || next.GetBan() != nil ||
		next.GetPayee().GetAddress() != "" && s.hasRules6() // a payment that bounces must find its address
}

// endOf returns how a member's claim has ended, or 0 if it has none.
func (s *state) endOf(a *bank.Account) court.End {
	if a.Claim == bank.Absent {
		return 0
	}
	return s.judgement.Ends[a.Claim]
}

// assess returns a member's duties, offence and pace.
func (s *state) assess(a *bank.Account) *pb.Payout {
	var conduct court.Conduct
	if a.Row != bank.Absent {
		conduct = s.judgement.Conduct[a.Row]
	}
	h := a.Read()
	p := &pb.Payout{Left: h.Leaving, Banned: s.bankView().BannedNext(a), SlotsOwed: conduct.SlotsOwed, SlotsDone: conduct.SlotsDone, WrongVotes: conduct.WrongVotes}
	p.Forgiven = p.GetWrongVotes() > 0 && protocol.ForgivesWrongVotes(s.summary, a.MisledEpoch)
	if p.GetWrongVotes() > 0 && !p.GetForgiven() {
		p.SlotsDone, p.SlotsOwed = 0, max(p.GetSlotsOwed(), 1)
	}
	isFalse, isAccepted := s.endOf(a) == court.False, s.endOf(a) == court.Accepted
	switch {
	case conduct.Backed:
		p.Offence, p.OffenceClaim = pb.Offence_OFFENCE_BACKED_FALSE_CLAIM, conduct.BackedClaim
	case a.Claim == bank.Absent:
	case isFalse && s.paramsOf(h.Class).GetTrial():
	case isFalse: // guard: bad-claim
		p.Offence = pb.Offence_OFFENCE_BAD_CLAIM
	case isAccepted: // guard: accepted-claim
		p.Pace = s.paceOf(&h)
	}
	return p
}
