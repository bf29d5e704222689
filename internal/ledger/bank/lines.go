package bank

import (
	"cmp"
	"iter"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// What an account holds changes in only three places: move, MoveAtSettlement and the
// ledger's pay. The first two book a line. The lines of pay follow from its payout, so a
// settlement makes none and an archive stores none.

// move changes an account's free balance by a line's amount, and books the line.
// The caller gives its kind and amount, and any order and other account.
func (w *Writer) move(a *Account, line *pb.Line) {
	if line.GetAmount() == 0 {
		return
	}
	a.Change(func(h *Holding) {
		h.Balance += uint64(line.GetAmount())
		h.lines = append(h.lines, w.completeLine(line, a.Message(*h)))
	})
	w.booked.add(line)
}

// MoveAtSettlement is move for an account of the next checkpoint. Every payout must have been made.
func (w *Writer) MoveAtSettlement(next *pb.Account, line *pb.Line) {
	if line.GetAmount() == 0 {
		return
	}
	if w.settlementLines == nil {
		w.settlementLines = map[protocol.Key][]*pb.Line{}
	}
	next.Balance += uint64(line.GetAmount())
	line.AtSettlement = true
	key := protocol.Key(next.GetKey())
	w.settlementLines[key] = append(w.settlementLines[key], w.completeLine(line, next))
}

// completeLine fills in the time, if it has none, and the account as the line leaves it.
func (v *View) completeLine(line *pb.Line, after *pb.Account) *pb.Line {
	line.Epoch, line.Stamp = v.number(), cmp.Or(line.GetStamp(), v.Now)
	line.Host, line.Name, line.Total = after.GetKey(), after.GetName(), protocol.Total(after)
	return line
}

// BookOpeningFunds gives each account of a genesis its first line. The books of an upgraded epoch 1 are no genesis, as they follow an entry.
func (w *Writer) BookOpeningFunds() {
	if w.number() > 1 || w.Before.GetIndex() > 0 {
		return
	}
	for _, a := range w.all {
		founded := a.Message(a.Read())
		if held := protocol.Total(founded); held > 0 {
			line := w.completeLine(&pb.Line{Kind: pb.LineKind_LINE_KIND_OPENING, Amount: int64(held)}, founded)
			a.Change(func(h *Holding) { h.lines = []*pb.Line{line} })
			w.booked.add(line)
		}
	}
}

// bookTransfer credits and then debits an account, as an order says.
func (w *Writer) bookTransfer(a *Account, t *pb.Transfer, order string) {
	w.move(a, &pb.Line{Kind: pb.LineKind_LINE_KIND_CREDIT, Amount: int64(t.GetCredit()), Order: order})
	w.move(a, &pb.Line{Kind: pb.LineKind_LINE_KIND_DEBIT, Amount: -int64(t.GetDebit()), Order: order})
}

func (v *View) bookedOf(a *Account) []*pb.Line {
	if a == nil {
		return nil
	}
	return slices.Concat(a.Read().lines, v.settlementLines[a.Key])
}

// Booked yields the booked lines of a settled epoch, one account's at a time, in order of key.
func (v *View) Booked() iter.Seq[[]*pb.Line] {
	return func(yield func([]*pb.Line) bool) {
		for _, a := range v.all {
			if lines := v.bookedOf(a); len(lines) > 0 && !yield(lines) {
				return
			}
		}
	}
}

// BookedFor returns a key's account, if any, and the lines that were booked on it before and after its payout. They must not be changed.
func (v *View) BookedFor(key protocol.Key) (a *Account, before, after []*pb.Line) {
	v.RLock()
	defer v.RUnlock()
	a = v.Of(key[:])
	return a, v.then(a).Read().lines, v.settlementLines[key]
}
