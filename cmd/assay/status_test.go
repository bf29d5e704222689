package main

import (
	"strings"
	"testing"

	pb "kestrelgrid.example/assay/proto/assay/v1"
)

func statusText(t *testing.T, status *pb.NetworkStatus) string {
	t.Helper()
	var out strings.Builder
	if err := printStatus(&out, status); err != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestStatusShowsAnEpochThatIsNotDueAndATableCarriedOver(t *testing.T) {
	waiting := &pb.Epoch{Number: 9, Phase: pb.Phase_PHASE_WAITING, DueAt: 100_000, CarriedEpochs: 2}
	out := statusText(t, &pb.NetworkStatus{Epoch: waiting, Now: 10_000})
	if !strings.Contains(out, "waiting, 1m30s until it is due") || !strings.Contains(out, "over since epoch 7") {
		t.Errorf("got %s", out)
	}
}
