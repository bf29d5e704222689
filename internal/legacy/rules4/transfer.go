package rules4

import (
	"cmp"
	"slices"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// transfer carries out all transfers but the short ones.
func (l *Ledger) transfer(o *pb.Order, short []uint32) {
	if len(o.GetTransfers()) > 0 {
		l.transfers = append(l.transfers, o)
	}
	for i, t := range o.GetTransfers() {
		if _, leftOut := slices.BinarySearch(short, uint32(i)); leftOut {
			continue
		}
		if l.bank.of(t.GetHost()) == nil {
			l.cutOff(openedSubject(t.GetHost()))
		}
		a := l.bank.open(t.GetHost())
		a.change(func(h *holding) {
			h.name = cmp.Or(h.name, t.GetName())
			h.earnings = earningsAfter(h.earnings, o, t)
		})
		l.bookTransfer(a, t, o.GetId())
		if t.GetName() != "" {
			l.bank.byName[t.GetName()] = a
		}
		l.totals.credited += t.GetCredit()
		l.totals.debited += t.GetDebit()
	}
}

// checkTransfers refuses an order if any of its transfers would fail, taken in order. It returns those that are left out.
func (s *Epoch) checkTransfers(o *pb.Order, mayName bool) (short []uint32, _ error) {
	drafts, named, room := map[protocol.Key]holding{}, map[string]bool{}, s.totals.room()
	for i, t := range o.GetTransfers() {
		key, name := protocol.Key(t.GetHost()), t.GetName()
		h, drafted := drafts[key]
		if !drafted {
			h = s.bank.of(t.GetHost()).read()
		}
		free, what := debitable(h, o)
		covered := t.GetDebit()-min(t.GetDebit(), t.GetCredit()) <= free
		_, leftOut := slices.BinarySearch(o.GetLeaveOut(), uint32(i))
		if a := s.bank.of(t.GetHost()); o.GetNamesMachines() && !leftOut && (covered || !o.GetSkipShort()) {
			if err := checkNamesMachine(t, a.message(a.read())); err != nil {
				return nil, err
			}
		}
		switch renames := name != "" && name != h.name; {
		case leftOut || o.GetSkipShort() && !covered:
			short = append(short, uint32(i))
			continue
		case renames && h.name == "" && !mayName:
			return nil, wrongKey("the payments key cannot name an account")
		case renames && h.name != "":
			return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is named %q, not %q", key, h.name, name)
		case renames && (named[name] || s.bank.byName[name] != nil):
			return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the name %q belongs to another key", name)
		case t.GetCredit() > room:
			return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "all accounts together may not hold more than %d", uint64(maxSupply))
		case !covered:
			return nil, pb.Refuse(pb.Reason_REASON_UNFUNDED, "key %x has %d %s, so %d cannot be debited", key, free+t.GetCredit(), what, t.GetDebit())
		case renames:
			h.name, named[name] = name, true
		}
		h.balance, room = h.balance+t.GetCredit()-t.GetDebit(), room-t.GetCredit()+t.GetDebit()
		h.earnings = earningsAfter(h.earnings, o, t)
		drafts[key] = h
	}
	return short, nil
}
