package ledger

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"kestrelgrid.example/assay/internal/legacy/rules4"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Nothing here is hashed or decides anything. It is what readers of the books are shown.

// BookedSoFar returns the open epoch's lines in order of time, without their indexes. Some may be of later entries than the View's.
func (v *View) BookedSoFar() []*pb.Line { return v.bank.booked.all() }

// Orders returns the epoch's orders as they were carried out. Some may be of later entries, unless the View is exact.
func (v *View) Orders() []*pb.OrderSummary {
	if v.pastBank != nil {
		return v.bank.orders.all()[:v.ordersListed]
	}
	return v.bank.orders.all()
}

// Figures returns the epoch's figures, which while it is open are only its books after the View's entry.
func (v *View) Figures() *pb.Figures {
	if v.after == nil {
		return &pb.Figures{Books: &pb.Books{Epoch: v.number(), Stamp: v.now, Totals: v.totals.message()}}
	}
	figures := SettledFigures(v.summary, v.after)
	// Figures are stored, and every release must store the same ones.
	if v.hasRules7() {
		figures.VerdictTimes = v.verdictTimes()
	}
	return figures
}

// verdictTimes returns nil if there is no verdict. Facts are in order of time.
func (v *View) verdictTimes() *pb.VerdictTimes {
	verdicts := slices.DeleteFunc(slices.Clone(v.facts), func(f *pb.Fact) bool { return !protocol.IsVerdict(f.GetOutcome()) })
	if len(verdicts) == 0 {
		return nil
	}
	within := func(percent int) int64 {
		return verdicts[(len(verdicts)*percent+99)/100-1].GetStamp() - v.summary.GetSealedAt()
	}
	return &pb.VerdictTimes{MedianMs: within(50), P99Ms: within(99)}
}

// SettledFigures returns the figures of an epoch of any rules, given the checkpoint that it ended in.
func SettledFigures(epoch *pb.Epoch, after *pb.Checkpoint) *pb.Figures {
	f := &pb.Figures{
		Books:    &pb.Books{Epoch: epoch.GetNumber(), Settled: true, Stamp: epoch.GetSettledAt(), Totals: totalsOf(after.GetTotals()).message()},
		Accepted: epoch.GetCounts().GetPassed() + epoch.GetCounts().GetUpheld(), Accounts: uint64(len(after.GetAccounts())),
	}
	for _, class := range protocol.Classes(epoch) {
		f.Classes = append(f.Classes, classFigures(class, protocol.InClass(epoch, class).GetTotalPace(), after.GetAccounts()))
	}
	return f
}

func classFigures(class string, work uint64, accounts []*pb.Account) *pb.ClassFigures {
	const ten = 10
	f := &pb.ClassFigures{Name: class, Work: work}
	var weights []uint64
	for _, a := range accounts {
		if a.GetWeight() > 0 && a.GetClass() == class {
			weights = append(weights, a.GetWeight())
			f.Weight += a.GetWeight()
		}
	}
	slices.Sort(weights)
	var sum uint64
	for _, weight := range slices.Backward(weights) {
		sum += weight
		f.Hosts++
		f.Heaviest = max(f.Heaviest, weight)
		if f.Hosts <= ten {
			f.HeaviestTen = sum
		}
		if sum > f.Weight/2 {
			f.HostsWithHalf = cmp.Or(f.HostsWithHalf, f.Hosts)
		}
	}
	return f
}

// Summarize describes an order that was carried out at a time.
func Summarize(o *pb.Order, past *pb.PastOrder, stamp int64) *pb.OrderSummary {
	s := &pb.OrderSummary{Epoch: past.GetEpoch(), Stamp: stamp, Order: &pb.Order{Id: past.GetId()}, LeftOut: uint32(len(past.GetShort()))}
	copyBriefly(s.Order, o)
	s.Order.Signature, s.LongLists = nil, dropLongLists(s.Order.ProtoReflect())
	var credited, debited protocol.Sum
	for i, t := range o.GetTransfers() {
		if _, leftOut := slices.BinarySearch(past.GetShort(), uint32(i)); !leftOut {
			s.Transfers++
			credited.Add(t.GetCredit())
			debited.Add(t.GetDebit())
		}
	}
	s.CreditedHigh, s.Credited = credited.High, credited.Low
	s.DebitedHigh, s.Debited = debited.High, debited.Low
	return s
}

// bulky are the fields that a summary leaves out, of an order and of the messages in it.
var bulky = []protoreflect.Name{"transfers", "leave_out", "module", "modules", "recall", "dealing"}

func copyBriefly(to, from proto.Message) {
	from.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case slices.Contains(bulky, field.Name()):
		case field.Message() != nil && !field.IsList():
			copyBriefly(to.ProtoReflect().Mutable(field).Message().Interface(), value.Message().Interface())
		default:
			to.ProtoReflect().Set(field, value)
		}
		return true
	})
}

// dropLongLists returns the names of the lists that it clears.
func dropLongLists(m protoreflect.Message) (names []string) {
	const longest = 16
	fields := m.Descriptor().Fields()
	for i := range fields.Len() {
		if field := fields.Get(i); field.IsList() && m.Get(field).List().Len() > longest {
			m.Clear(field)
			names = append(names, string(field.Name()))
		}
	}
	return names
}

// listRestarted gives readers the accounts, lines and orders that a restarted epoch got under earlier rules.
func (l *Ledger) listRestarted(r *rules4.Restart) {
	for _, a := range l.bank.all {
		if _, stored := slices.BinarySearchFunc(l.before.GetAccounts(), a.key[:], storedByKey); !stored {
			l.bank.opened.add(a)
		}
	}
	byTime := func(a, b *pb.Line) int { return cmp.Compare(a.GetStamp(), b.GetStamp()) }
	l.bank.booked.add(slices.SortedStableFunc(slices.Values(r.Lines), byTime)...)
	for _, done := range r.Orders {
		l.bank.orders.add(Summarize(done.Order, l.lastOrderUnder(done.Order.GetId()).PastOrder, done.Stamp))
	}
}
