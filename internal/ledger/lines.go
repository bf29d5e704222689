package ledger

import (
	"cmp"
	"iter"
	"slices"

	"google.golang.org/protobuf/proto"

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
	l.bank.booked.add(line)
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
func (s *state) completeLine(line *pb.Line, after *pb.Account) *pb.Line {
	line.Epoch, line.Stamp = s.number(), cmp.Or(line.GetStamp(), s.now)
	line.Host, line.Name, line.Total = after.GetKey(), after.GetName(), protocol.Total(after)
	return line
}

// bookOpeningFunds gives each account of a genesis its first line. The books of an upgraded epoch 1 are no genesis, as they follow an entry.
func (l *Ledger) bookOpeningFunds() {
	if l.number() > 1 || l.before.GetIndex() > 0 {
		return
	}
	for _, a := range l.bank.all {
		founded := a.message(a.read())
		if held := protocol.Total(founded); held > 0 {
			line := l.completeLine(&pb.Line{Kind: pb.LineKind_LINE_KIND_OPENING, Amount: int64(held)}, founded)
			a.change(func(h *holding) { h.lines = []*pb.Line{line} })
			l.bank.booked.add(line)
		}
	}
}

// bookTransfer credits and then debits an account, as an order says.
func (l *Ledger) bookTransfer(a *account, t *pb.Transfer, order string) {
	l.move(a, &pb.Line{Kind: pb.LineKind_LINE_KIND_CREDIT, Amount: int64(t.GetCredit()), Order: order})
	l.move(a, &pb.Line{Kind: pb.LineKind_LINE_KIND_DEBIT, Amount: -int64(t.GetDebit()), Order: order})
}

func (s *state) bookedOf(a *account) []*pb.Line {
	if a == nil {
		return nil
	}
	return slices.Concat(a.read().lines, s.settlementLines[a.key])
}

// Booked yields the booked lines of a settled epoch, one account's at a time, in order of key.
func (v *View) Booked() iter.Seq[[]*pb.Line] {
	return func(yield func([]*pb.Line) bool) {
		for _, a := range v.bank.all {
			if lines := v.bookedOf(a); len(lines) > 0 && !yield(lines) {
				return
			}
		}
	}
}

// Lines returns an account's lines of this epoch so far, oldest first. Later calls return more, never others.
func (v *View) Lines(key protocol.Key) (lines []*pb.Line) {
	v.EachLine(key, func(line *pb.Line) { lines = append(lines, line) })
	return lines
}

// EachLine passes on those of Lines one at a time.
func (v *View) EachLine(key protocol.Key, take func(*pb.Line)) {
	v.bank.transferring.RLock()
	a := v.bank.of(key[:])
	booked := v.then(a).read().lines
	v.bank.transferring.RUnlock()
	var settled *pb.HostRecord
	if a != nil && v.payouts != nil && a.position != absent {
		settled = &pb.HostRecord{Epoch: v.number(), Key: a.key[:], Name: v.Name(a.key[:]), Payout: v.payouts[a.position]}
	}
	joiner := LineJoiner{Take: take}
	joiner.addCopies(booked)
	joiner.addCopies(v.settlementLines[key])
	joiner.End(settled, v.summary)
}

// JoinLines returns all of an account's lines in an epoch, with their indexes, given those that were booked and its record, if it has one.
func JoinLines(booked []*pb.Line, host *pb.HostRecord, epoch *pb.Epoch) (lines []*pb.Line) {
	joiner := LineJoiner{Take: func(line *pb.Line) { lines = append(lines, line) }}
	joiner.addCopies(booked)
	joiner.End(host, epoch)
	return lines
}

// LineJoiner is JoinLines for more lines than should be held at once.
type LineJoiner struct {
	Take func(*pb.Line)

	taken uint32
	// afterPayout has the lines of the settlement.
	afterPayout []*pb.Line
}

// Add takes over the next booked line.
func (j *LineJoiner) Add(line *pb.Line) {
	if line.GetAtSettlement() || len(j.afterPayout) > 0 {
		j.afterPayout = append(j.afterPayout, line)
	} else {
		j.pass(line)
	}
}

func (j *LineJoiner) addCopies(lines []*pb.Line) {
	for _, line := range lines {
		j.Add(proto.CloneOf(line))
	}
}

// End passes on the rest, given the account's record, if it has one.
func (j *LineJoiner) End(host *pb.HostRecord, epoch *pb.Epoch) {
	for _, line := range slices.Concat(protocol.PayoutLines(host, epoch.GetSettledAt()), j.afterPayout) {
		j.pass(line)
	}
}

func (j *LineJoiner) pass(line *pb.Line) {
	line.Index = j.taken // guard: line-index
	j.taken++
	j.Take(line)
}
