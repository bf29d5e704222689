package protocol

import pb "kestrelgrid.example/assay/proto/assay/v1"

// noticeDivisor is the part of the validation window that must be left at a call, for its slots to be owed.
const noticeDivisor = 4

// LastOwedCall returns the last stamp at which a call makes a second committee's slots owed.
// The notice is that of the sealed settings, so no later order makes a slot owed after the fact.
func LastOwedCall(e *pb.Epoch) int64 {
	return e.GetDeadline() - e.GetParams().GetValidationMs()/noticeDivisor
}

// OwesSecondRound reports whether a second committee's slots are owed even if they did not vote: it was
// called in time, and the fact that accepted its claim came only after the second deadline.
func OwesSecondRound(e *pb.Epoch, calledAt int64, accepting *pb.Fact) bool {
	return calledAt <= LastOwedCall(e) && e.GetSecondDeadline() != 0 && accepting.GetStamp() > e.GetSecondDeadline()
}
