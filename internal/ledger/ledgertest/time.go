package ledgertest

import (
	"kestrelgrid.example/assay/internal/ledger"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Heartbeat returns a keeper's word that it served hosts in a span of time.
func Heartbeat(since, until int64) *pb.Command {
	return &pb.Command{Kind: &pb.Command_Heartbeat{Heartbeat: &pb.Heartbeat{Since: since, Until: until}}}
}

// Beat has every keeper say that it has served hosts since the last outage.
func (n *Net) Beat() {
	n.tb.Helper()
	for _, k := range n.Open().Roster().GetKeepers() {
		if n.Now > max(n.servingSince, n.Open().Heard(k.GetId())) {
			n.LogAs(k.GetId(), Heartbeat(n.servingSince, n.Now))
		}
	}
}

// Outage lets time pass in which no keeper serves. The record learns of it a millisecond after its end.
func (n *Net) Outage(ms int64) {
	n.tb.Helper()
	n.Beat()
	n.servingSince = n.Now + ms
	n.Now = n.servingSince + 1
	n.Beat()
}

// NextTick returns the time to which Tick would go. There is none while the network is held.
func (n *Net) NextTick() (stamp int64, wanted bool) {
	view := n.Open()
	needed, wanted := view.NextTick()
	if view.Phase() == pb.Phase_PHASE_WAITING {
		return max(n.Now, needed), wanted
	}
	stamp = view.Now() + ledger.TickMs(view.Summary().GetParams())
	if wanted {
		stamp = min(stamp, needed)
	}
	if due, awaited := n.awaited(); awaited {
		stamp = min(stamp, due)
	}
	return max(n.Now, stamp), true
}

// awaited returns the next time that the epoch's clock must reach, if there is one.
func (n *Net) awaited() (due int64, found bool) {
	served := n.Open().Summary().GetServedUntil()
	due = n.Open().NextDue(served)
	return due, due > served
}

// Tick lets a little time pass.
func (n *Net) Tick() {
	n.tb.Helper()
	if stamp, wanted := n.NextTick(); wanted {
		n.GoTo(stamp)
	}
}

// GoTo moves record time in one step. Keepers send their heartbeats if a window is then due to close.
func (n *Net) GoTo(stamp int64) {
	n.tb.Helper()
	n.Now = stamp
	if due, awaited := n.awaited(); awaited && due <= stamp {
		n.Beat()
		return
	}
	n.Log()
}
