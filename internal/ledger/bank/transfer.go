package bank

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// transfer carries out all transfers but the short ones.
func (w *Writer) transfer(o *pb.Order, short []uint32) {
	w.transferring.Lock()
	defer w.transferring.Unlock()
	for i, t := range o.GetTransfers() {
		if _, leftOut := slices.BinarySearch(short, uint32(i)); leftOut {
			continue
		}
		a := w.Of(t.GetHost())
		if a == nil {
			w.CutOff(openedSubject(t.GetHost()))
			a = w.open(t.GetHost())
			a.Change(func(h *Holding) { h.openedIn = w.Index })
		}
		w.remember(a)
		a.Change(func(h *Holding) {
			h.Name = cmp.Or(h.Name, t.GetName())
			h.payee = w.payeeAfter(h, o, t)
			h.Earnings = earningsAfter(h.Earnings, o, t)
		})
		w.noteDeposit(a, o, t)
		w.bookTransfer(a, t, o.GetId())
		w.holdCredit(a, t.GetCredit())
		if t.GetName() != "" {
			w.byName.add(t.GetName(), a)
		}
		w.Totals.Credited.Add(t.GetCredit())
		w.Totals.Debited.Add(t.GetDebit())
	}
}

// checkTransfers refuses an order if any of its transfers would fail, taken in order. It returns those that are left out.
func (v *View) checkTransfers(o *pb.Order, mayName bool) (short []uint32, _ error) {
	drafts, named, room := map[protocol.Key]Holding{}, map[string]bool{}, v.Totals.room()
	for i, t := range o.GetTransfers() {
		key, name := protocol.Key(t.GetHost()), t.GetName()
		h, drafted := drafts[key]
		if !drafted {
			h = v.Of(t.GetHost()).Read()
		}
		free, what := debitable(h, o, t)
		covered := t.GetDebit()-min(t.GetDebit(), t.GetCredit()) <= free
		_, leftOut := slices.BinarySearch(o.GetLeaveOut(), uint32(i))
		if a := v.Of(t.GetHost()); !leftOut && (covered || !o.GetSkipShort()) {
			if err := cmp.Or(protocol.CheckNamesMachine(t, a.Message(a.Read())), v.checkMarked(o, t)); err != nil {
				return nil, err
			}
		}
		switch renames := name != "" && name != h.Name; {
		case leftOut || o.GetSkipShort() && !covered:
			short = append(short, uint32(i))
			continue
		case renames && h.Name == "" && !mayName:
			return nil, wrongKey("this key may not name an account")
		case renames && h.Name != "":
			return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is named %q, not %q", key, h.Name, name)
		case renames && (named[name] || v.byName.get(name) != nil):
			return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the name %q belongs to another key", name)
		case t.GetCredit() > room:
			return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "all accounts together may not hold more than %d", uint64(MaxSupply))
		case !covered:
			return nil, pb.Refuse(pb.Reason_REASON_UNFUNDED, "key %x has %d %s, so %d cannot be debited", key, free+t.GetCredit(), what, t.GetDebit())
		case renames:
			h.Name, named[name] = name, true
		}
		h.Balance, room = h.Balance+t.GetCredit()-t.GetDebit(), room-t.GetCredit()+t.GetDebit()
		h.payee = v.payeeAfter(&h, o, t)
		h.Earnings = earningsAfter(h.Earnings, o, t)
		drafts[key] = h
	}
	return short, nil
}
