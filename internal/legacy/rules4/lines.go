package rules4

import (
	"cmp"
	"iter"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// What an account holds changes in only three places: move, moveAtSettlement and
// pay. The first two book a line. The lines of pay follow from its payout, so a
// settlement makes none and an archive stores none.

// move changes an account's free balance by a line's amount, and books the line.
// The caller gives its kind and amount, and any order and other account.
func (l *Ledger) move(a *account, line *pb.Line) {
	if line.GetAmount() == 0 {
		return
	}
	a.change(func(h *holding) {
		h.balance += uint64(line.GetAmount())
		h.lines = append(h.lines, l.completeLine(line, a.message(*h)))
	})
}

// moveAtSettlement is move for an account of the next checkpoint. Every payout must have been made.
func (l *Ledger) moveAtSettlement(next *pb.Account, line *pb.Line) {
	if line.GetAmount() == 0 {
		return
	}
	if l.settlementLines == nil {
		l.settlementLines = map[protocol.Key][]*pb.Line{}
	}
	next.Balance += uint64(line.GetAmount())
	line.AtSettlement = true
	key := protocol.Key(next.GetKey())
	l.settlementLines[key] = append(l.settlementLines[key], l.completeLine(line, next))
}

// completeLine fills in the time, if it has none, and the account as the line leaves it.
func (s *Epoch) completeLine(line *pb.Line, after *pb.Account) *pb.Line {
	line.Epoch, line.Stamp = s.Number(), cmp.Or(line.GetStamp(), s.now)
	line.Host, line.Name, line.Total = after.GetKey(), after.GetName(), protocol.Total(after)
	return line
}

// bookOpeningFunds gives each account of a genesis its first line.
func (l *Ledger) bookOpeningFunds() {
	if l.Number() > 1 {
		return
	}
	for _, a := range l.bank.all {
		founded := a.message(a.read())
		if held := protocol.Total(founded); held > 0 {
			line := l.completeLine(&pb.Line{Kind: pb.LineKind_LINE_KIND_OPENING, Amount: int64(held)}, founded)
			a.change(func(h *holding) { h.lines = []*pb.Line{line} })
		}
	}
}

// bookTransfer credits and then debits an account, as an order says.
func (l *Ledger) bookTransfer(a *account, t *pb.Transfer, order string) {
	l.move(a, &pb.Line{Kind: pb.LineKind_LINE_KIND_CREDIT, Amount: int64(t.GetCredit()), Order: order})
	l.move(a, &pb.Line{Kind: pb.LineKind_LINE_KIND_DEBIT, Amount: -int64(t.GetDebit()), Order: order})
}

func (s *Epoch) bookedOf(a *account) []*pb.Line {
	if a == nil {
		return nil
	}
	return slices.Concat(a.read().lines, s.settlementLines[a.key])
}

// Booked yields the booked lines of a settled epoch, one account's at a time, in order of key.
func (s *Epoch) Booked() iter.Seq[[]*pb.Line] {
	return func(yield func([]*pb.Line) bool) {
		for _, a := range s.bank.all {
			if lines := s.bookedOf(a); len(lines) > 0 && !yield(lines) {
				return
			}
		}
	}
}

// BookedFor returns the lines that an account has had booked, oldest first.
func (s *Epoch) BookedFor(key protocol.Key) []*pb.Line { return s.bookedOf(s.bank.byKey[key]) }
