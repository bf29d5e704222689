package bank

import (
	"iter"

	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Notices tell readers of the feed what the rules have done to bans, leases and settings. They are not hashed, and decide nothing.

// notice is a message, or one lease of an order. An epoch can have very many of those, so they share all but their own fields.
type notice struct {
	*pb.Notice
	leased *Account
	name   string
	until  uint64
}

func (n notice) message() *pb.Notice {
	if n.leased == nil {
		return n.Notice
	}
	return &pb.Notice{
		Epoch: n.GetEpoch(), Stamp: n.GetStamp(), Order: n.GetOrder(),
		Host: n.leased.Key[:], Name: n.name, Kind: &pb.Notice_LeasedUntil{LeasedUntil: n.until},
	}
}

// Notices yields the epoch's in order of time, from a place on. Some may be of later entries than the View's.
func (v *View) Notices(from int) iter.Seq[*pb.Notice] {
	return func(yield func(*pb.Notice) bool) {
		for _, n := range v.notices.all()[from:] {
			if !yield(n.message()) {
				return
			}
		}
	}
}

// NoticeCount returns how many the epoch has so far.
func (v *View) NoticeCount() int { return len(v.notices.all()) }

func (v *View) dated(orderID string, n *pb.Notice) *pb.Notice {
	n.Epoch, n.Stamp, n.Order = v.number(), v.Now, orderID
	return n
}

// addNotice adds none under earlier rules, since a keeper of version 6 may have stored the same epoch without it.
func (w *Writer) addNotice(n notice) {
	if w.hasRules7() {
		w.notices.add(n)
	}
}

// Notify adds a notice of what an order has done. The ID is empty for what a settlement has.
func (w *Writer) Notify(orderID string, n *pb.Notice) {
	w.addNotice(notice{Notice: w.dated(orderID, n)})
}

// leaseNotifier returns what tells of each lease of an order.
func (w *Writer) leaseNotifier(orderID string) func(host *Account, until uint64) {
	shared := w.dated(orderID, new(pb.Notice))
	return func(host *Account, until uint64) { w.addNotice(notice{shared, host, host.Read().Name, until}) }
}

func banNotice(a *Account, ban *pb.Ban) *pb.Notice {
	n := &pb.Notice{Host: a.Key[:], Name: a.Read().Name, Kind: &pb.Notice_Unban{Unban: true}}
	if ban != nil {
		n.Kind = &pb.Notice_Ban{Ban: ban}
	}
	return n
}

// notifyOfEndings tells of a ban that the settlement ends, and of a lease that it cuts short. It takes the account of the next checkpoint too.
func (w *Writer) notifyOfEndings(a *Account, next *pb.Account) {
	h := a.holding.Load()
	if h.ban != nil && next.GetBan() == nil {
		w.Notify("", banNotice(a, nil))
	}
	if protocol.Leased(h.Absence, w.number()+1) && !protocol.Leased(next.GetAbsence(), w.number()+1) {
		w.leaseNotifier("")(a, w.number())
	}
}
