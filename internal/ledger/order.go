package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// orderExpired reports whether an order signed or carried out in one epoch is too old in another.
func orderExpired(then, now uint64) bool { return now-then > protocol.OrderEpochs }

func (s *state) planOrder(o *pb.Order) (change, error) {
	byOperator, err := s.checkOrderer(o)
	if err != nil {
		return nil, err
	}
	// This comes before the ID: a reader that finds the order's own transfers carried out then finds its ID too.
	short, refusal := s.checkTransfers(o, byOperator)
	refusal = cmp.Or(refusal, s.checkRoster(o.GetRoster()))
	epoch, content, past := s.number(), protocol.OrderContentHash(o), s.ordersByID.get(o.GetId())
	switch stale := s.needRecent("order", o.GetEpoch()); {
	case past != nil && !bytes.Equal(past.GetContentHash(), content):
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "a different order was carried out under the ID %q in epoch %d", o.GetId(), past.GetEpoch())
	case len(past.GetShort()) > 0 && !o.GetSkipShort():
		// Without skip_short, success means that every row was carried out.
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the order %q left short rows out in epoch %d; repeat it with skip_short to learn which", o.GetId(), past.GetEpoch())
	case past != nil:
		return nil, nil
	case stale != nil:
		return nil, stale
	case len(o.GetReplacesParams()) > 0 && !bytes.Equal(o.GetReplacesParams(), protocol.ParamsHash(s.nextParams)):
		return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the settings have changed since this order was made from them; make it again")
	case s.lacksModule(o):
		return nil, pb.Refuse(pb.Reason_REASON_NOT_FOUND, "the order changes the puzzle to %s, so it must bring that module", o.GetParams().GetPuzzle())
	case refusal != nil:
		return nil, refusal
	}
	done := &pb.PastOrder{Id: o.GetId(), ContentHash: content, Epoch: epoch, Short: short}
	return func(l *Ledger) { l.carryOut(o, done) }, nil
}

func (l *Ledger) carryOut(o *pb.Order, past *pb.PastOrder) {
	l.orders = append(l.orders, past)
	l.ordersByID.add(o.GetId(), past) // guard: remember-order
	l.transfer(o.GetId(), o.GetTransfers(), past.GetShort())
	if o.PaymentsKey != nil {
		l.paymentsKey = o.GetPaymentsKey()
	}
	if o.GetParams() != nil { // guard: order-params
		l.setNextParams(o)
	}
	if o.HoldEpoch != nil {
		l.hold(o.GetHoldEpoch())
	}
	if o.GetAtOnce() {
		l.applyAtOnce(o.GetParams())
	}
	if o.GetRoster() != nil {
		l.setRoster(o.GetRoster())
	}
}

func (l *Ledger) setRoster(next *pb.Roster) {
	sameKeepers := next.GetGeneration() == l.roster.GetGeneration()
	l.roster = next
	if sameKeepers {
		return // only the operator's key is replaced
	}
	// Shares of two generations do not combine, so any signing starts again.
	l.signing = signing{}
	l.restartDisputes()
	l.revise()
}

// transfer carries out all transfers but the short ones.
func (l *Ledger) transfer(order string, transfers []*pb.Transfer, short []uint32) {
	l.bank.transferring.Lock()
	defer l.bank.transferring.Unlock()
	for i, t := range transfers {
		if _, leftOut := slices.BinarySearch(short, uint32(i)); leftOut {
			continue
		}
		a := l.bank.open(t.GetHost())
		a.change(func(h *holding) {
			h.name = cmp.Or(h.name, t.GetName())
			h.earnings -= min(h.earnings, t.GetDebit())
		})
		l.bookTransfer(a, t, order)
		if t.GetName() != "" {
			l.bank.byName.add(t.GetName(), a)
		}
		l.totals.credited += t.GetCredit()
		l.totals.debited += t.GetDebit()
	}
}

// checkTransfers refuses an order if any of its transfers would fail, taken in order. It returns those that skip_short leaves out.
func (s *state) checkTransfers(o *pb.Order, mayName bool) (short []uint32, _ error) {
	drafts, named, room := map[protocol.Key]holding{}, map[string]bool{}, s.totals.room()
	for i, t := range o.GetTransfers() {
		key, name := protocol.Key(t.GetHost()), t.GetName()
		h, drafted := drafts[key]
		if !drafted {
			h = s.bank.of(t.GetHost()).read()
		}
		switch renames := name != "" && name != h.name; {
		case o.GetSkipShort() && t.GetDebit()-min(t.GetDebit(), t.GetCredit()) > h.balance:
			short = append(short, uint32(i))
			continue
		case renames && h.name == "" && !mayName:
			return nil, wrongKey("the payments key cannot name an account")
		case renames && h.name != "":
			return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is named %q, not %q", key, h.name, name)
		case renames && (named[name] || s.bank.byName.get(name) != nil):
			return nil, pb.Refuse(pb.Reason_REASON_CONFLICT, "the name %q belongs to another key", name)
		case t.GetCredit() > room:
			return nil, pb.Refuse(pb.Reason_REASON_LIMIT, "all accounts together may not hold more than %d", uint64(maxSupply))
		case t.GetDebit() > h.balance+t.GetCredit():
			return nil, pb.Refuse(pb.Reason_REASON_UNFUNDED, "key %x has %d free, so %d cannot be debited", key, h.balance+t.GetCredit(), t.GetDebit())
		case renames:
			h.name, named[name] = name, true
		}
		h.balance, room = h.balance+t.GetCredit()-t.GetDebit(), room-t.GetCredit()+t.GetDebit()
		drafts[key] = h
	}
	return short, nil
}

// checkRoster refuses new keepers whose shares would not make the same seeds.
func (s *state) checkRoster(r *pb.Roster) error {
	switch majority := protocol.Majority(len(r.GetKeepers())); {
	case r == nil:
	case !protocol.Extends(r.GetSuccessions(), s.roster.GetSuccessions()):
		return wrongKey("the roster is signed by a key that is no longer the operator's")
	case len(r.GetSuccessions()) > len(s.roster.GetSuccessions()):
		return s.checkSuccession(r)
	case r.GetGeneration() != s.roster.GetGeneration()+1:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the next roster is generation %d, not %d", s.roster.GetGeneration()+1, r.GetGeneration())
	case len(r.GetCommits()) != majority:
		return malformed("the seed shares of %d keepers need a threshold of %d, not %d", len(r.GetKeepers()), majority, len(r.GetCommits()))
	case !bytes.Equal(beacon.Group{Commits: r.GetCommits()}.Key(), beacon.Group{Commits: s.roster.GetCommits()}.Key()):
		return malformed("the roster's shares are of another group key")
	}
	return nil
}
