package ledger

import (
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Notices tell readers of the feed what the rules have done to bans, leases and settings. They are not hashed, and decide nothing.

// notice is a message, or one lease of an order. An epoch can have very many of those, so they share all but their own fields.
type notice struct {
	*pb.Notice
	leased *account
	name   string
	until  uint64
}

func (n notice) message() *pb.Notice {
	if n.leased == nil {
		return n.Notice
	}
	return &pb.Notice{
		Epoch: n.GetEpoch(), Stamp: n.GetStamp(), Order: n.GetOrder(),
		Host: n.leased.key[:], Name: n.name, Kind: &pb.Notice_LeasedUntil{LeasedUntil: n.until},
	}
}

// Notices yields the epoch's in order of time, from a place on. Some may be of later entries than the View's.
func (v *View) Notices(from int) iter.Seq[*pb.Notice] {
	return func(yield func(*pb.Notice) bool) {
		for _, n := range v.bank.notices.all()[from:] {
			if !yield(n.message()) {
				return
			}
		}
	}
}

// NoticeCount returns how many the epoch has so far.
func (v *View) NoticeCount() int { return len(v.bank.notices.all()) }

func (s *state) dated(orderID string, n *pb.Notice) *pb.Notice {
	n.Epoch, n.Stamp, n.Order = s.number(), s.now, orderID
	return n
}

// addNotice adds none under earlier rules, since a keeper of version 6 may have stored the same epoch without it.
func (l *Ledger) addNotice(n notice) {
	if l.hasRules7() {
		l.bank.notices.add(n)
	}
}

func (l *Ledger) notify(orderID string, n *pb.Notice) {
	l.addNotice(notice{Notice: l.dated(orderID, n)})
}

// leaseNotifier returns what tells of each lease of an order.
func (l *Ledger) leaseNotifier(orderID string) func(host *account, until uint64) {
	shared := l.dated(orderID, new(pb.Notice))
	return func(host *account, until uint64) { l.addNotice(notice{shared, host, host.read().name, until}) }
}

func banNotice(a *account, ban *pb.Ban) *pb.Notice {
	n := &pb.Notice{Host: a.key[:], Name: a.read().name, Kind: &pb.Notice_Unban{Unban: true}}
	if ban != nil {
		n.Kind = &pb.Notice_Ban{Ban: ban}
	}
	return n
}

// notifyOfEndings tells of a ban that the settlement ends, and of a lease that it cuts short. It takes the account of the next checkpoint too.
func (l *Ledger) notifyOfEndings(a *account, next *pb.Account) {
	h := a.holding.Load()
	if h.ban != nil && next.GetBan() == nil {
		l.notify("", banNotice(a, nil))
	}
	if protocol.Leased(h.absence, l.number()+1) && !protocol.Leased(next.GetAbsence(), l.number()+1) {
		l.leaseNotifier("")(a, l.number())
	}
}

// settings are those of each class in the open and the next epoch.
type settings struct{ open, next map[string]*pb.Params }

func (s *state) settings() settings {
	all := settings{map[string]*pb.Params{}, map[string]*pb.Params{protocol.MainClass: s.nextParams}}
	for _, class := range protocol.Classes(s.summary) {
		all.open[class] = s.paramsOf(class)
	}
	for _, class := range s.nextClasses {
		all.next[class.GetName()] = class.GetParams()
	}
	return all
}

// notifyOfSettings tells of each class whose settings an order has changed. One on the main class can change the timetables of all.
func (l *Ledger) notifyOfSettings(orderID string, was settings) {
	now := l.settings()
	tell := func(epoch uint64, was, now map[string]*pb.Params) {
		classes := slices.AppendSeq(slices.Collect(maps.Keys(was)), maps.Keys(now))
		slices.Sort(classes)
		for _, class := range slices.Compact(classes) {
			if !proto.Equal(was[class], now[class]) {
				l.notify(orderID, &pb.Notice{Kind: &pb.Notice_Settings{Settings: &pb.ClassSettings{Class: class, FromEpoch: epoch, Params: now[class]}}})
			}
		}
	}
	tell(l.number(), was.open, now.open)
	tell(l.number()+1, was.next, now.next)
}
