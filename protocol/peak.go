package protocol

import "kestrelgrid.example/assay/committee"

// The record cannot tell hosts that a flood keeps out from hosts that have left, so the weight of both fades. A cartel's
// share of the slots then grows. So as a class's weight falls below its peak, as large a part of each committee is idle:
// those slots vote and are paid, but cover no sample. journal/idle-slots.md has the reasons.

// IdleSlots returns how many slots of a first committee are idle, if some weight is left of a peak.
func IdleSlots(weight, peak uint64) uint32 {
	if weight >= peak {
		return 0
	}
	return uint32(committee.Slots - MulDiv(committee.Slots, weight, peak))
}
