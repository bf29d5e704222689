package protocol

import (
	"google.golang.org/protobuf/proto"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

// Limits on leases and pauses.
const (
	// MaxLeases is the most leases in one order.
	MaxLeases      = 10_000
	MaxLeaseEpochs = 1 << 16
	MaxPauseEpochs = 48
	// PauseSpacing is how many epochs must pass for each paused one before the next pause.
	PauseSpacing = 10
)

// FirstNotBegun returns the number of the first epoch that has not begun, given the open one.
func FirstNotBegun(open *pb.Epoch) uint64 {
	if open.GetPhase() == pb.Phase_PHASE_WAITING {
		return open.GetNumber()
	}
	return open.GetNumber() + 1
}

// NextPause returns the first epoch in which a host may pause again, after a pause from one epoch up to another.
func NextPause(from, until uint64) uint64 { return from + PauseSpacing*(until-from+1) }

// Leased reports whether a lease covers the open epoch.
func Leased(a *pb.Absence, open uint64) bool { return a != nil && a.GetLeasedUntil() >= open }

// Excused reports whether a lease, a pause or the wait for an imported host covers the open epoch.
func Excused(a *pb.Absence, open uint64) bool {
	return a != nil && max(a.GetLeasedUntil(), a.GetPausedUntil(), a.GetAwaitedUntil()) >= open
}

// PaidWeight returns the weight by which a payout's share for checking is paid.
func PaidWeight(p *pb.Payout) uint64 { return p.GetWeight() + p.GetExcusedWeight() }

// KeptWeight is PaidWeight for an account: its weight, with what faded while it was excused.
func KeptWeight(a *pb.Account) uint64 { return a.GetWeight() + a.GetAbsence().GetExcusedWeight() }

// EditAbsence returns a changed copy of an absence, or nil if that says nothing.
func EditAbsence(a *pb.Absence, edit func(*pb.Absence)) *pb.Absence {
	changed := new(pb.Absence)
	proto.Merge(changed, a)
	edit(changed)
	if proto.Size(changed) == 0 {
		return nil
	}
	return changed
}
