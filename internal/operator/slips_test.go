package operator

import (
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestAnEpochsPayHeedsPoolsAndLeases(t *testing.T) {
	open := &pb.Epoch{
		Params:  &pb.Params{MinScore: 10, RewardPerUnit: 7},
		Classes: []*pb.ClassEpoch{{Name: "gpu", Params: &pb.Params{MinScore: 10, RewardPerUnit: 7, RewardPool: 500}}},
	}
	for want, hosts := range map[float64][]*pb.Account{
		770:  {{Weight: 100}, {Weight: 1}},
		2100: {{Weight: 100, Absence: &pb.Absence{ExcusedWeight: 200}}},
		140:  {{Class: "gpu", Weight: 20}},
		500:  {{Class: "gpu", Weight: 1000}, {Class: "gpu", Weight: 3000}},
		1200: {{Class: "gpu", Weight: 1000}, {Weight: 100}},
	} {
		if got := payOfAnEpoch(open, hosts); got != want {
			t.Errorf("%v earn %v, not %v", hosts, got, want)
		}
	}
}
