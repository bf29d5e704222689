package rules2

import (
	"bytes"

	"kestrelgrid.example/assay/beacon"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

func checkOrderShape(o *pb.Order) error {
	if err := protocol.CheckName(o.GetId()); err != nil {
		return malformed("the order's ID: %v", err)
	}
	if n := len(o.GetTransfers()); n > protocol.MaxTransfers {
		return pb.Refuse(pb.Reason_REASON_LIMIT, "an order holds at most %d transfers, not %d; split it", protocol.MaxTransfers, n)
	}
	for _, t := range o.GetTransfers() {
		if err := checkIdentity(t.GetHost(), t.GetName()); err != nil {
			return err
		}
	}
	if o.GetRoster() != nil {
		if err := protocol.CheckKeepers(o.GetRoster().GetKeepers()); err != nil {
			return err
		}
	}
	if o.GetParams() != nil {
		return protocol.CheckParams(o.GetParams())
	}
	if o.GetAtOnce() {
		return malformed("at_once needs params")
	}
	return nil
}

// orderExpired reports whether an order signed or carried out in one epoch is too old in another.
func orderExpired(then, now uint64) bool { return now-then > protocol.OrderEpochs }

func (l *Ledger) runOrder(o *pb.Order) Result {
	epoch, content := l.epoch.Number(), protocol.OrderContentHash(o)
	past := l.ordersByID[o.GetId()]
	switch {
	case past != nil && bytes.Equal(past.GetContentHash(), content):
		return Result{}
	case past != nil:
		return Result{Err: pb.Refuse(pb.Reason_REASON_CONFLICT, "a different order was carried out under the ID %q in epoch %d", o.GetId(), past.GetEpoch())}
	case o.GetEpoch() > epoch:
		return Result{Err: l.needEpoch(o.GetEpoch())}
	case orderExpired(o.GetEpoch(), epoch):
		return Result{Err: pb.Refuse(pb.Reason_REASON_TOO_LATE, "the order was signed over %d epochs ago", protocol.OrderEpochs)}
	case len(o.GetReplacesParams()) > 0 && !bytes.Equal(o.GetReplacesParams(), protocol.ParamsHash(l.nextParams)):
		return Result{Err: pb.Refuse(pb.Reason_REASON_CONFLICT, "the settings have changed since this order was made from them; make it again")}
	}
	if err := l.checkTransfers(o.GetTransfers()); err != nil {
		return Result{Err: err}
	}
	if err := l.checkRoster(o.GetRoster()); err != nil {
		return Result{Err: err}
	}
	l.carryOut(o, &pb.PastOrder{Id: o.GetId(), ContentHash: content, Epoch: epoch})
	return Result{Changes: true}
}

func (l *Ledger) carryOut(o *pb.Order, past *pb.PastOrder) {
	l.orders, l.ordersByID[o.GetId()] = append(l.orders, past), past
	for _, t := range o.GetTransfers() {
		a := l.bank.open(protocol.Key(t.GetHost()), t.GetName())
		a.balance = a.balance + t.GetCredit() - t.GetDebit()
		l.bank.credited += t.GetCredit()
		l.bank.debited += t.GetDebit()
	}
	if o.GetParams() != nil {
		l.nextParams = o.GetParams()
	}
	if o.GetAtOnce() {
		l.applyAtOnce(o.GetParams())
	}
	if o.GetRoster() != nil {
		// Shares of two generations do not combine, so any signing starts again.
		l.roster, l.epoch.signing = o.GetRoster(), signing{}
		l.askNewKeepers()
		l.revise()
	}
	if o.HoldEpoch != nil {
		l.hold(o.GetHoldEpoch())
	}
}

// checkTransfers refuses a list of which any would fail, taken in order.
func (l *Ledger) checkTransfers(transfers []*pb.Transfer) error {
	b := l.bank
	drafts, named, room := map[protocol.Key]account{}, map[string]bool{}, l.room()
	for _, t := range transfers {
		key, name := protocol.Key(t.GetHost()), t.GetName()
		a, drafted := drafts[key]
		if stored := b.byKey[key]; !drafted && stored != nil {
			a = *stored
		}
		switch renames := name != "" && name != a.name; {
		case renames && a.name != "":
			return pb.Refuse(pb.Reason_REASON_CONFLICT, "key %x is named %q, not %q", key, a.name, name)
		case renames && (named[name] || b.byName[name] != nil):
			return pb.Refuse(pb.Reason_REASON_CONFLICT, "the name %q belongs to another key", name)
		case t.GetCredit() > room:
			return pb.Refuse(pb.Reason_REASON_LIMIT, "all accounts together may not hold more than %d", uint64(maxSupply))
		case t.GetDebit() > a.balance+t.GetCredit():
			return pb.Refuse(pb.Reason_REASON_UNFUNDED, "key %x has %d free, so %d cannot be debited", key, a.balance+t.GetCredit(), t.GetDebit())
		case renames:
			a.name, named[name] = name, true
		}
		a.balance, room = a.balance+t.GetCredit()-t.GetDebit(), room-t.GetCredit()
		if l.rules >= protocol.Version2 {
			room += t.GetDebit()
		}
		drafts[key] = a
	}
	return nil
}

// checkRoster refuses new keepers whose shares would not make the same seeds.
func (l *Ledger) checkRoster(r *pb.Roster) error {
	if r == nil {
		return nil
	}
	switch majority := protocol.Majority(len(r.GetKeepers())); {
	case r.GetGeneration() != l.roster.GetGeneration()+1:
		return pb.Refuse(pb.Reason_REASON_CONFLICT, "the next roster is generation %d, not %d", l.roster.GetGeneration()+1, r.GetGeneration())
	case len(r.GetCommits()) != majority:
		return malformed("the seed shares of %d keepers need a threshold of %d, not %d", len(r.GetKeepers()), majority, len(r.GetCommits()))
	case !bytes.Equal(beacon.Group{Commits: r.GetCommits()}.Key(), beacon.Group{Commits: l.roster.GetCommits()}.Key()):
		return malformed("the roster's shares are of another group key")
	}
	return nil
}
