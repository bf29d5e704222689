package ledger

import (
	"slices"

	"kestrelgrid.example/assay/internal/ledger/bank"
	"kestrelgrid.example/assay/internal/support/shallow"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
	"kestrelgrid.example/assay/puzzle"
)

// endShadow goes live if the list is whole. It takes the accounts of the next checkpoint, and leaves their weights in the table alone:
// an absent host would only make slots silent, so its weight is excused, as if it were leased.
func (l *Ledger) endShadow(accounts []*pb.Account) {
	rows := l.shadow.GetRows()
	if len(rows) == 0 || len(rows) < int(l.shadow.GetLength()) { // guard: whole-list
		return
	}
	nextOf := func(row *pb.ImportRow) *pb.Account {
		at, _ := slices.BinarySearchFunc(accounts, row.GetHost(), bank.StoredByKey)
		return accounts[at]
	}
	scales := map[string]showing{}
	for _, row := range rows {
		next := nextOf(row)
		l.fitNextClasses(next)
		if class, pace := next.GetClass(), l.weighedPace(next); pace > 0 && row.GetWeight() > 0 {
			scales[class] = showing{scales[class].pace + pace, scales[class].weight + row.GetWeight()}
		}
	}
	for _, row := range rows {
		next := nextOf(row)
		l.importBalance(next, row.GetBalance())
		l.importWeight(next, row.GetWeight(), scales[next.GetClass()])
	}
	was := l.settings()
	l.shadow = shallow.Copy(l.shadow)
	l.shadow.Rows, l.shadow.LiveEpoch = nil, l.number()+1
	l.notifyOfSettings("", was)
}

// weighedPace returns an account's pace in this epoch, if that has left it with weight.
func (s *state) weighedPace(next *pb.Account) uint64 {
	if a := s.bank.Of(next.GetKey()); a.Position != bank.Absent && next.GetWeight() > 0 {
		return s.payouts[a.Position].GetPace()
	}
	return 0
}

// importBalance gives an account its opening funds, and locks the bond of its weight as a genesis does.
func (l *Ledger) importBalance(next *pb.Account, balance uint64) {
	l.bankWriter().MoveAtSettlement(next, &pb.Line{Kind: pb.LineKind_LINE_KIND_OPENING, Amount: int64(balance)})
	l.bank.Totals.Credited.Add(balance)
	if len(next.GetOwner()) > 0 {
		next.Allowance = max(next.GetAllowance(), balance) // or its first settlement would sweep all
	}
	if next.GetWeight() > 0 {
		next.Bond = min(balance, protocol.Bond(l.nextParamsOf(next.GetClass()), next.GetWeight()))
		next.Balance -= next.GetBond()
	}
}

// importWeight excuses what an account lacks of its old weight. scale has the pace and the old weight of those in its class that have both.
func (l *Ledger) importWeight(next *pb.Account, old uint64, scale showing) {
	if old == 0 || next.GetNonce() > 0 || l.bankView().BannedNext(l.bank.Of(next.GetKey())) || !l.hasWeightsNext(next.GetClass()) {
		return
	}
	worth := uint64(1) // with no scale, it only marks the place that its first pace takes
	if scale.pace > 0 {
		worth = max(protocol.MulDiv(old, scale.pace, scale.weight), 1)
	}
	worth = min(worth, puzzle.MaxScore)
	lacking := worth - min(worth, next.GetWeight())
	awaited := l.weighedPace(next) == 0
	if awaited {
		next.WeightedEpoch = l.number() + 1
	}
	next.Absence = protocol.EditAbsence(next.GetAbsence(), func(a *pb.Absence) {
		a.ExcusedWeight = max(a.GetExcusedWeight(), lacking)
		a.Unscaled = a.GetUnscaled() || scale.pace == 0 && a.GetExcusedWeight() > 0
		if awaited { // guard: await-absent
			a.AwaitedUntil = l.number() + protocol.AwaitedEpochs
		}
	})
}
