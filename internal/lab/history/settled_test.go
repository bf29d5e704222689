package history_test

import (
	"testing"

	"kestrelgrid.example/assay/internal/lab/history"
	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func TestOneMillisecondLengthensAnEpoch(t *testing.T) {
	for _, late := range [][3]int64{{}, {1, 0, 0}, {0, 1, 0}, {0, 0, 1}} {
		e := &pb.Epoch{
			Params: &pb.Params{WorkMs: 100, ValidationMs: 100, EscalationMs: 100},
			SealAt: 100 + late[0], SeedAt: 110, Deadline: 210 + late[1], SecondDeadline: 260 + late[2],
		}
		if got := history.Lengthened(e); got != (late != [3]int64{}) {
			t.Errorf("with its seal and deadlines %v ms late, it gives %v", late, got)
		}
	}
}
