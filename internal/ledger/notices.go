package ledger

import (
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Notices tell readers of the feed what the rules have done to bans, leases and settings. They are not hashed, and decide nothing.

// Notices returns the epoch's in order of time. Some may be of later entries than the View's.
func (v *View) Notices() []*pb.Notice { return v.bank.notices.all() }

// notify adds none under earlier rules, since a keeper of version 6 may have stored the same epoch without it.
func (l *Ledger) notify(orderID string, n *pb.Notice) {
	if l.hasRules7() {
		n.Epoch, n.Stamp, n.Order = l.number(), l.now, orderID
		l.bank.notices.add(n)
	}
}

func banNotice(a *account, ban *pb.Ban) *pb.Notice {
	n := &pb.Notice{Host: a.key[:], Name: a.read().name, Kind: &pb.Notice_Unban{Unban: true}}
	if ban != nil {
		n.Kind = &pb.Notice_Ban{Ban: ban}
	}
	return n
}

func leaseNotice(a *account, until uint64) *pb.Notice {
	return &pb.Notice{Host: a.key[:], Name: a.read().name, Kind: &pb.Notice_LeasedUntil{LeasedUntil: until}}
}

// notifyOfEndings tells of a ban that the settlement ends, and of a lease that it cuts short. It takes the account of the next checkpoint too.
func (l *Ledger) notifyOfEndings(a *account, next *pb.Account) {
	h := a.holding.Load()
	if h.ban != nil && next.GetBan() == nil {
		l.notify("", banNotice(a, nil))
	}
	if protocol.Leased(h.absence, l.number()+1) && !protocol.Leased(next.GetAbsence(), l.number()+1) {
		l.notify("", leaseNotice(a, l.number()))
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
