package ledger

import (
	"kestrelgrid.example/assay/internal/ledger/bank"
)

// bankView returns the bank as of this entry.
func (s *state) bankView() *bank.View { return &bank.View{State: &s.bank, Moment: s.bankMoment()} }

// bankMoment is apart from bankView so that bankView is inlined, and its result can stay on the stack.
func (s *state) bankMoment() bank.Moment {
	return bank.Moment{
		Network: s.network, FirstOperator: s.firstOperator, Index: s.index, Now: s.now,
		Epoch: s.summary, Before: s.before, Roster: s.roster, InShadow: s.inShadow(),
	}
}

func (l *Ledger) bankWriter() *bank.Writer { return &bank.Writer{View: *l.bankView()} }

// inBank makes a bank's change one of the ledger's.
func inBank(planned bank.Change, err error) (change, error) {
	if planned == nil {
		return nil, err
	}
	return func(l *Ledger) {
		w := l.bankWriter()
		w.CarryOutRest = l.carryOut
		planned(w)
	}, err
}
