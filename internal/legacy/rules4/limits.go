package rules4

import pb "kestrelgrid.example/assay/proto/assay/v1"

const (
	// maxRaises is how often a host may post its claim in each quarter of a work phase.
	maxRaises = 8
	// maxVotes is the most votes in one ballot, and maxTransfers the most transfers in one order.
	maxVotes     = 4096
	maxTransfers = 10_000
	// maxMachines is the most machines that one owner adopts.
	maxMachines = 4096
	// OrderEpochs is how long a signed order stays valid, and how long rules 1 to 3 kept its ID.
	OrderEpochs = 1440
	// recentEpochs is how long after its last accepted claim a host counts as known.
	recentEpochs = 4
	// noticeDivisor is the part of the validation window that must be left at a call, for its slots to be owed.
	noticeDivisor = 4
)

// isKnown reports whether a host had a claim accepted in one of the recentEpochs before an epoch.
func isKnown(weightedEpoch, epoch uint64) bool {
	return weightedEpoch > 0 && epoch-weightedEpoch < recentEpochs
}

// lastOwedCall returns the last stamp at which a call makes a second committee's slots owed.
func lastOwedCall(e *pb.Epoch) int64 {
	return e.GetDeadline() - e.GetParams().GetValidationMs()/noticeDivisor
}
