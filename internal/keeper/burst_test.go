package keeper

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestARefillPausesOnlyWhileManyClaimsWait(t *testing.T) {
	const claims, workMs = 10 * leastBurstClaims, 1000
	for _, c := range []struct {
		name   string
		phase  pb.Phase
		now    int64
		counts *pb.Counts
		want   bool
	}{
		{"early in the work", pb.Phase_PHASE_WORK, workMs / 2, &pb.Counts{Claims: claims}, false},
		{"just before the seal", pb.Phase_PHASE_WORK, workMs - 1, &pb.Counts{Claims: claims}, true},
		{"a small epoch", pb.Phase_PHASE_VALIDATION, workMs, &pb.Counts{Claims: leastBurstClaims - 1}, false},
		{"many undecided", pb.Phase_PHASE_VALIDATION, workMs, &pb.Counts{Claims: claims, Accepted: claims - leastBurstClaims}, true},
		{"few undecided", pb.Phase_PHASE_VALIDATION, workMs, &pb.Counts{Claims: claims, Accepted: claims - leastBurstClaims, Rejected: 1}, false},
		{"before the settlement", pb.Phase_PHASE_ESCALATION, workMs, &pb.Counts{Claims: claims, Accepted: claims}, true},
	} {
		if got := isBurst(&pb.Epoch{Phase: c.phase, SealAt: workMs, Counts: c.counts}, c.now); got != c.want {
			t.Errorf("%s: got %t", c.name, got)
		}
	}
}
