package ledger

import (
	"slices"

	"kestrelgrid.example/assay/committee"
	pb "kestrelgrid.example/assay/proto/assay/v1"
	"kestrelgrid.example/assay/protocol"
)

// Each class keeps the highest total weight that it has had. protocol/peak.go says what for.

func checkPeakReset(o *pb.Order) error {
	if o.GetResetPeak() == protocol.MainClass {
		return nil
	}
	return protocol.CheckClassName(o.GetResetPeak())
}

// resetPeak has the open epoch's weights stand for a class's peak, from the next epoch on.
func (l *Ledger) resetPeak(class string) {
	if !slices.Contains(l.resetPeaks, class) && l.paramsOf(class) != nil {
		l.resetPeaks = append(slices.Clip(l.resetPeaks), class)
	}
}

// ResetPeaks returns the classes whose peak the next settlement resets.
func (v *View) ResetPeaks() []string { return v.resetPeaks }

// idleSlotsOf returns a class's in the open epoch. Leased weight is not missing, as the operator knows where it is.
// Paused weight is, or a cartel would pause its keys and work on under others.
func (s *state) idleSlotsOf(class string) uint32 {
	peak := s.tableOrigin(class).GetPeakWeight()
	_, _, weight := s.table.Class(class)
	for _, a := range s.before.GetAccounts() {
		if weight >= peak {
			break
		}
		if absence := a.GetAbsence(); a.GetClass() == class && absence.GetLeasedUntil() >= s.before.GetEpoch() {
			weight += min(absence.GetExcusedWeight(), peak-weight)
		}
	}
	return protocol.IdleSlots(weight, peak)
}

// nextPeakWeight returns the class's peak in the units of its next table, once every member has its next weight.
func (s *classSettlement) nextPeakWeight() uint64 {
	if !s.epoch.hasRules7() || !s.leavesWeight {
		return 0
	}
	var converted, next uint64
	for _, p := range s.payouts {
		converted, next = converted+p.GetWeight(), next+p.GetNextWeight()
	}
	peak := s.epoch.tableOrigin(s.name).GetPeakWeight()
	switch {
	case slices.Contains(s.epoch.resetPeaks, s.name) || s.unscaled:
		peak = converted
	case s.totalWeight > 0:
		peak = protocol.MulDiv(max(peak, s.totalWeight), converted, s.totalWeight)
	}
	return min(max(peak, next), committee.MaxTotal)
}
