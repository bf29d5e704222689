package explain

import (
	"math"
	"strings"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAWeightAboveAllThatAHostHasScoredIsNoLoss(t *testing.T) {
	t.Parallel()
	epoch := &pb.Epoch{Params: &pb.Params{Puzzle: "sha256-chain", RewardPerUnit: 10}, Rules: 3}
	scored := func(pace, weight, excused uint64) *pb.HostRecord {
		p := &pb.Payout{Pace: pace, Weight: weight, ExcusedWeight: excused, Earned: 10 * pace, Reward: 10 * pace}
		return &pb.HostRecord{Claim: &pb.ClaimRecord{Score: pace, OpenedAt: 1}, Seat: &pb.Seat{Weight: weight}, Payout: p}
	}
	imported := scored(1000, 590, 1410)
	if cause, lost := shortfall(epoch, imported, math.MaxUint64); lost > 0 {
		t.Errorf("a host with imported weight %s, and lost %d", cause, lost)
	}
	if said := strings.Join(Settlement(epoch, imported), " "); strings.Contains(said, "would have earned") {
		t.Error(said)
	}
	var r Recent
	for _, host := range []*pb.HostRecord{scored(1000, 3000, 0), scored(1000, 2600, 0)} {
		if r.add(epoch, host); len(r.Losses) > 0 {
			t.Fatalf("a steady host with a high founding weight lost %v", r.Losses)
		}
	}
	if r.add(epoch, scored(600, 2280, 0)); len(r.Losses) != 1 || r.Losses[0].Amount != 4000 || r.Losses[0].Cause != causeLowScore {
		t.Errorf("a fall from 1000 to 600 lost %v", r.Losses)
	}
}
